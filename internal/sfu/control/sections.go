package control

import (
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/spread"
	"github.com/curvato/steadycall/protocol"
)

// This file connects the node and its rooms to package spread.

func (n *Node) startSpread() {
	n.spread = &spread.Service{Config: spread.Config{
		Loop: n.loop, Random: n.config.Random, Address: n.self.Address, Send: n.sendOrLoopBack,
		Region: n.self.Region, RelayAddress: n.config.RelayAddress, Store: n.store, Peers: n.peers, GetLimits: n.getSectionLimits,
		GetRoundTrip: n.monitor.GetRoundTrip,
		Prober: spread.NewProber(spread.ProberConfig{
			Loop: n.loop, Logger: n.logger, Workers: n.config.Workers, Send: n.sendOrLoopBack,
			Address: n.self.Address, RelayAddress: n.config.RelayAddress, Incarnation: n.self.Incarnation,
		}),
	}}
}

func (n *Node) getSectionLimits() placement.SectionLimits {
	if size := n.config.SectionSize; size > 0 {
		return placement.SectionLimits{RoomSize: size, SectionSize: size}
	}
	return n.getResources().GetSectionLimits()
}

func (n *Node) sendOrLoopBack(address string, envelope *wire.Envelope) {
	switch {
	case address != n.self.Address:
		n.send(address, envelope)
	case envelope.Locate != nil:
		n.lookups.HandleLocate("", envelope.Locate)
	case envelope.RelayTest != nil:
		n.loop.RunAfter(0, func() { n.spread.Prober.HandleTest(address, envelope.RelayTest) })
	default:
		n.loop.RunAfter(0, func() { n.handleSectionMessage(envelope) })
	}
}

func (n *Node) getHub(name string) *spread.Hub {
	if r := n.rooms.Get(name); r != nil {
		return r.hub
	}
	return nil
}

func (n *Node) handleSectionMessage(envelope *wire.Envelope) {
	if status := envelope.SectionStatus; status != nil {
		if hub := n.getHub(status.Room); hub != nil {
			hub.HandleStatus(status)
		}
		return
	}
	feed := envelope.SectionFeed
	if r := n.rooms.Get(feed.Name); r != nil {
		r.sections.(*spread.Follower).HandleFeed(feed)
	} else if s := n.standbyRooms.Get(feed.Name); s != nil && feed.Roster != nil && len(feed.Roster.Records) == 0 {
		s.emptyFeedTime = n.loop.Now()
	}
}

// handleSectionLocation passes the result of a lookup to the Hub that may have started it.
func (n *Node) handleSectionLocation(location *wire.Location) {
	if name, index := schema.ParseSectionName(location.Room); index != 0 && n.getHub(name) != nil {
		n.getHub(name).HandleLocation(index, location)
	}
}

func (r *ownedRoom) startCoordinator() {
	term := spread.Term{
		Name: r.key.Name, Grant: r.node.newGrant(r.key.Epoch), Logger: r.logger,
		Roster: r.roster, Media: r.media, Standbys: r.standbys, GetCapacity: r.getCapacity,
	}
	if schema.IsSectionName(r.key.Name) {
		r.sections = r.node.spread.NewFollower(term)
	} else {
		r.hub = r.node.spread.NewHub(term)
		r.sections = r.hub
	}
}

// repairPaths moves the section if its move target reaches other sections that this node does not.
func (r *ownedRoom) repairPaths() {
	if target := r.sections.GetRepairTarget(); target != "" && r.mover.MoveForBrokenPath(target) {
		r.logger.Warn("section moves, because only its standby reaches another section", "standby", target)
	}
}

// getCapacity returns the number of members that the node admits to the room, the present ones included.
func (r *ownedRoom) getCapacity() int {
	load := r.getAdmissionLoad()
	load.Capacity = r.node.getResources().GetMemberCapacity().Count
	return r.reservedCount + max(0, load.GetFreeCount())
}

func (h roomHost) AddMember(record *roster.Record, entry *room.Member) room.Media {
	if h.room.hub != nil && record.Section != 0 {
		return h.room.hub.AddMember(record, entry)
	}
	return h.room.media.AddMember(record.ID, entry)
}

func (h roomHost) AdmitMember(request *wire.Attach) room.Admission {
	if refusal := h.room.reservation.refusal; refusal != nil {
		return room.Admission{Refusal: refusal}
	}
	return h.room.hub.AdmitMember(request, h.room.admitMember)
}

func (h roomHost) CheckSections(restriction wire.SectionRestriction, memberIDs []protocol.MemberID) wire.Enforcement {
	if h.room.hub == nil {
		return wire.Enforcement{IsEnforced: true}
	}
	return h.room.hub.CheckRestriction(restriction, memberIDs)
}

func (h roomHost) HandleLeaveAck(record *roster.Record) { h.room.hub.HandleLeaveAck(record) }
