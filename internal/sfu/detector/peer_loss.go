package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// lateReplyWindow is the period within which most peers must have had a late reply.
	lateReplyWindow = 1500 * time.Millisecond
	// minSharedLossTime keeps the retransmissions after a single burst of loss out of that window.
	minSharedLossTime = 2 * time.Second
)

// PeerLoss finds a node that loses packets to its peers and its clients at once, which no trouble on the clients'
// side explains. A Comparison needs far longer for a moderate rate limit, which drops few checks.
type PeerLoss struct {
	// unrelatedTime is when most peers were last late without a shared loss, as on busy machines, or 0.
	unrelatedTime eventloop.Time
	// lateStartTime is since when most peers have been late, or 0.
	lateStartTime eventloop.Time
}

// AssessNetwork reports whether the node's own network is faulty. isOverloaded means that the node may itself
// cause the delays, for lack of CPU time or of its configured egress.
func (p *PeerLoss) AssessNetwork(now eventloop.Time, loss *SharedLoss, peers []PeerHealth, isOverloaded bool) bool {
	if !areMostPeersLate(peers, now.Add(-lateReplyWindow)) {
		p.lateStartTime = 0
		return false
	}
	if p.lateStartTime == 0 {
		p.lateStartTime = now
	}
	if isOverloaded || !loss.IsRecent(now) && now.Sub(p.lateStartTime) > lateReplyWindow {
		p.unrelatedTime = now
	}
	return now.Sub(p.unrelatedTime) > lossMemory && loss.IsRecent(now) && loss.GetDuration() >= minSharedLossTime
}

// areMostPeersLate reports whether over half of peers have had a late reply after startTime.
func areMostPeersLate(peers []PeerHealth, startTime eventloop.Time) bool {
	lateCount := 0
	for _, peer := range peers {
		if peer.LateTime > startTime {
			lateCount++
		}
	}
	return 2*lateCount > len(peers)
}
