package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/section"
)

// pendingRemoval runs callback once no section can send media to a member that had left at rosterVersion.
type pendingRemoval struct {
	rosterVersion uint64
	startTime     eventloop.Time
	callback      func()
}

// runAfterRemoval calls callback once the staged leaves are committed and no node can send them media.
func (r *ownedRoom) runAfterRemoval(callback func()) {
	confirm := func() { r.runAfterClientsMove(callback) }
	r.standbys.RunAfterRemoval(func() {
		if r.spread == nil || r.isClosed {
			confirm()
			return
		}
		r.spread.removals = append(r.spread.removals, pendingRemoval{r.RosterVersion, r.node.loop.Now(), confirm})
		r.spread.finishRemovals()
	})
}

func (s *spread) finishRemovals() {
	for now := s.room.node.loop.Now(); len(s.removals) > 0; {
		removal := s.removals[0]
		if slices.ContainsFunc(s.ListPeers(), func(peer *section.Peer) bool {
			silence := min(peer.GetSilence(now), now.Sub(removal.startTime))
			return peer.DurableVersion < min(peer.MemberVersion, removal.rosterVersion) && silence < sectionTimeout
		}) {
			return
		}
		s.removals = s.removals[1:]
		removal.callback()
	}
}

// runAfterClientsMove calls callback once a previous owner has nothing left to forward. That owner
// may be cut off, and then serves a removed member for as long as other clients or sections send to it.
func (r *ownedRoom) runAfterClientsMove(callback func()) {
	hasYetToMove := func(m *member) bool { return m.isMediaExpected() && !m.media.IsNominated() }
	switch age := r.node.loop.Now().Sub(r.successionTime); {
	case r.isClosed && !r.IsEmpty():
		// The next owner gets the request again from the gateway.
	case age < scheduler.HandoverOverlap,
		age < recoveryPeriod && slices.ContainsFunc(r.members.ListValues(), hasYetToMove):
		r.node.loop.RunAfter(liveness.TickInterval, func() { r.runAfterClientsMove(callback) })
	default:
		callback()
	}
}
