package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// lostStandby is a failed standby that may have taken over. Only the members' sessions would show that, and a removal deletes them.
type lostStandby struct {
	link *standbyLink
	// lossTime is when it last answered, and suspicionTime when both it and a gateway were last unreachable, or 0.
	lossTime, suspicionTime eventloop.Time
	// version is the roster version at its loss, which bounds the IDs of the members that it has.
	version uint64
	// hasRemovedClient means that one of those with media has left without asking to, and so may still use it.
	hasRemovedClient bool
}

func (r *room) recordStandbyLoss(link *standbyLink) {
	lossTime := link.peer.AnsweredTime
	r.proof.standbyLossTime = max(r.proof.standbyLossTime, lossTime)
	if link.recordedLossTime != lossTime && link.hasReportedPath {
		r.proof.lostStandbys = append(r.proof.lostStandbys, &lostStandby{
			link: link, lossTime: lossTime, version: r.rosterVersion,
			// The standby may lack a leave from just before its last answer.
			hasRemovedClient: r.proof.clientRemovalTime != 0 && lossTime.Sub(r.proof.clientRemovalTime) < grantLifetime,
		})
	}
	link.recordedLossTime = lossTime
}

// isVoluntary reports whether the member has asked to leave. The client of a replaced one may still run, on another device.
func isVoluntary(leave *roster.Change) bool { return leave.Reason == protocol.LeaveRequested }

// recordLeave takes a committed leave.
func (r *room) recordLeave(leave *roster.Change) {
	if isVoluntary(leave) {
		r.proof.rivals.removeMember(leave.Record.ID)
	}
	if isVoluntary(leave) || leave.Record.IsSignallingOnly {
		return
	}
	r.proof.clientRemovalTime = r.node.loop.Now()
	for _, lost := range r.proof.lostStandbys {
		lost.hasRemovedClient = lost.hasRemovedClient || uint64(leave.Record.ID) <= lost.version
	}
}

// updateLostStandbys removes those whose grant has expired unused, and those that have had the time to claim the room since a partition ended.
func (r *room) updateLostStandbys() {
	n, now := r.node, r.node.loop.Now()
	r.proof.lostStandbys = slices.DeleteFunc(r.proof.lostStandbys, func(lost *lostStandby) bool {
		if n.hasLostGatewayWith(lost.lossTime, n.hasDifferentGateways(lost.link.peer)) && !n.isPeerUp(lost.link.Address) {
			lost.suspicionTime = now
		}
		return now.Sub(lost.lossTime) > departureWindow && (now.Sub(lost.suspicionTime) > grantLifetime || lost.isIdle() || !lost.mayHaveClient())
	})
}

// isIdle reports whether a client that the standby would have nominated sends its media here, and none has followed it.
func (s *lostStandby) isIdle() bool {
	members := s.link.room.members.ListValues()
	return !slices.ContainsFunc(members, (*member).isWithRival) &&
		slices.ContainsFunc(members, func(m *member) bool { return m.isSendingMedia() && s.link.paths[m.state.Record.ID] != nil })
}

func (s *lostStandby) mayHaveClient() bool {
	return s.hasRemovedClient || slices.ContainsFunc(s.link.room.members.ListValues(), func(m *member) bool {
		return uint64(m.state.Record.ID) <= s.version && !m.state.Record.IsSignallingOnly
	})
}

func (s *lostStandby) mayBeRival() bool {
	return s.suspicionTime != 0 && !s.isIdle() && s.mayHaveClient()
}

// hasUnconfirmedRemoval reports whether an empty room keeps its owner, whose evidence may end the doubt sooner than a later
// owner's. A release within grantLifetime would also discard a request that waits for the standbys.
func (r *room) hasUnconfirmedRemoval() bool {
	return r.hasRemovalWithin(grantLifetime) || r.hasRemovalWithin(roster.Retention) && r.mayHaveRival(0)
}

func (r *room) hasRemovalWithin(period time.Duration) bool {
	return r.proof.removalTime != 0 && r.node.loop.Now().Sub(r.proof.removalTime) < period
}

func (n *Node) isPeerUp(address string) bool {
	peer := n.monitor.GetPeer(address)
	return peer != nil && peer.IsUp(standbyTimeout)
}
