package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/eventloop"
)

// lostStandby is a failed standby that may have taken over. Only the members' sessions would show that, and a removal deletes them.
type lostStandby struct {
	link *standbyLink
	// lossTime is when it last answered, and suspicionTime when both it and a gateway were last unreachable, or 0.
	lossTime, suspicionTime eventloop.Time
}

func (r *room) recordStandbyLoss(link *standbyLink) {
	lossTime := link.peer.AnsweredTime
	r.proof.standbyLossTime = max(r.proof.standbyLossTime, lossTime)
	if link.recordedLossTime != lossTime && link.hasReportedPath {
		r.proof.lostStandbys = append(r.proof.lostStandbys, &lostStandby{link: link, lossTime: lossTime})
	}
	link.recordedLossTime = lossTime
}

// updateLostStandbys removes those whose grant has expired unused, and those that have had the time to claim the room since a partition ended.
func (r *room) updateLostStandbys() {
	n, now := r.node, r.node.loop.Now()
	r.proof.lostStandbys = slices.DeleteFunc(r.proof.lostStandbys, func(lost *lostStandby) bool {
		if n.findGatewayLoss() != 0 && !n.isPeerUp(lost.link.Address) {
			lost.suspicionTime = now
		}
		return now.Sub(lost.lossTime) > departureWindow && (now.Sub(lost.suspicionTime) > grantLifetime || lost.isIdle())
	})
}

// isIdle reports whether a client that the standby would have nominated sends its media here, and none has followed it.
func (s *lostStandby) isIdle() bool {
	members := s.link.room.members.ListValues()
	return !slices.ContainsFunc(members, (*member).isWithRival) &&
		slices.ContainsFunc(members, func(m *member) bool { return m.isSendingMedia() && s.link.paths[m.state.Record.ID] != nil })
}

func (s *lostStandby) mayBeRival() bool { return s.suspicionTime != 0 && !s.isIdle() }

// hasUnconfirmedRemoval reports whether an empty room keeps its owner, whose evidence may end the doubt sooner than a later
// owner's. A release within grantLifetime would also discard a request that waits for the standbys.
func (r *room) hasUnconfirmedRemoval() bool {
	return r.hasRemovalWithin(grantLifetime) || r.hasRemovalWithin(roster.Retention) && r.mayHaveRival()
}

func (r *room) hasRemovalWithin(period time.Duration) bool {
	return r.proof.removalTime != 0 && r.node.loop.Now().Sub(r.proof.removalTime) < period
}

func (n *Node) isPeerUp(address string) bool {
	peer := n.monitor.GetPeer(address)
	return peer != nil && peer.IsUp(standbyTimeout)
}
