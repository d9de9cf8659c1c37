package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A rival serves the room beyond a partition, without the store, so this node's writes succeed.
// It is a standby that has taken over and cannot claim, or a superseded owner that has not been told.

// reclaimDelay is how long a client must answer this node's ICE checks, and send it no media, before it counts as the
// rival's. It exceeds the silence after which a path is lost, so a client with an outage never does. It adds to the time for which joins wait.
const reclaimDelay = 6 * time.Second

// isDeparted reports whether the client stopped sending when a lost standby could take over, and has not reported a silence since.
func (s *session) isDeparted() bool {
	return s.isPathAlive && s.unreachableTime != 0 && s.unreachableTime == s.departureTime && s.unreachableTime != s.strandedTime
}

func (m *member) isWithRival() bool {
	return m.session != nil && m.session.isDeparted() && m.session.isOffline
}

// reclaimClients takes the clients back from a rival, if the store answers and all of them reach this node's gateways. Any
// other would be left alone with the rival. They rejoin, since a client never follows a lower epoch.
func (r *room) reclaimClients() {
	n, now := r.node, r.node.loop.Now()
	if r.proof.standbyLossTime == 0 {
		return
	}
	var departed []*member
	sendingCount := 0
	for _, m := range r.members.ListValues() {
		switch {
		case m.isSendingMedia():
			sendingCount++
		case !m.isWithRival():
		case now.Sub(m.session.departureTime) < reclaimDelay || m.attachment == nil && now.Sub(m.refusalTime) > proofLifetime:
			return
		default:
			departed = append(departed, m)
		}
	}
	switch {
	case len(departed) == 0:
	case !r.hasRecentProof():
		r.writeProof()
	case len(departed) < sendingCount:
		for _, m := range departed {
			m.replaceSession("the client has followed a standby that cannot reach the store")
		}
	default:
		// A new epoch also defeats the rival's claim, which would make the clients rejoin again.
		r.logger.Warn("the clients have followed a standby that cannot reach the store; they rejoin", "members", len(departed))
		r.yieldOwnership(roster.Grant{})
		n.handleLocate("", &wire.Locate{Room: r.key.Name, LostEpoch: r.key.Epoch, IsAdmitted: true, HasNoJoin: true, HasLostMedia: true})
	}
}
