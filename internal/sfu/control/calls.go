package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/room"
)

// This file connects the node and its rooms to package calls.

func (n *Node) handleSamples(samples []mediaplane.SessionSample) {
	eventloop.VisitInSteps(n.loop, samples, func(sample mediaplane.SessionSample) {
		if m := n.getSessionMember(sample.Key); m != nil {
			m.AddSample(&sample.Sample, sample.IsSilent)
		}
	}, nil)
}

func (n *Node) listRosters() []*room.Room {
	rooms := make([]*room.Room, 0, n.rooms.GetCount())
	for r := range n.rooms.IterateValues() {
		rooms = append(rooms, r.roster)
	}
	return rooms
}

func (n *Node) searchCalls(text string, reply func(wire.AdminReply)) {
	search := calls.NewSearch(text)
	n.rosters.SearchCalls(n.listRosters(), search, func() { reply(wire.AdminReply{Matches: search.ListMatches()}) })
}

// HandleCallEnd copies call to the standbys, and from a further section also to the holders of the room, whose webhook needs it.
func (h roomHost) HandleCallEnd(call *calls.Call) {
	r := h.room
	if r.standbys.AddEndedCall(call); r.hub != nil {
		return
	}
	if r.unsentCalls = append(r.unsentCalls, call); len(r.unsentCalls) == 1 {
		r.node.loop.RunAfter(0, r.sendCallsToHub)
	}
}

func (r *ownedRoom) sendCallsToHub() {
	if directory := r.sections.GetDirectory(); directory != nil {
		hub := &directory.States[0]
		for _, address := range slices.Concat([]string{hub.Owner.Address}, hub.StandbyAddresses) {
			if address != "" && address != r.node.self.Address {
				r.node.send(address, &wire.Envelope{EndedCalls: r.unsentCalls})
			}
		}
	}
	r.unsentCalls = nil
}
