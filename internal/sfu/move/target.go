package move

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/section"
)

// One rule decides which node a room may go to: the standby at which the fewest clients lose their media, and only if
// more would lose it here.

const (
	// maxPostponement leaves a process that must exit the time for its moves, which cost less than a takeover.
	maxPostponement = drainTimeout - abortTimeout - time.Second
	// MaxAcknowledgementAge is how recently a client must have acknowledged a packet of a drain's target.
	// A checked path proves less, because it fails only about 3 s after a fault.
	MaxAcknowledgementAge = detector.EvidenceLifetime / 2
)

// chooseTarget returns the standby that m may hand the room to, or nil. The lower rank wins a tie.
func (r *Room) chooseTarget(m *move) (target *replication.Link) {
	var targetCounts section.MoveLosses
	for _, link := range r.listCandidates(m) {
		if counts := r.countLosses(link); counts.StrandedCount <= r.getMaxStrandedCount(m) && (target == nil || counts.IsLess(targetCounts)) {
			target, targetCounts = link, counts
		}
	}
	return target
}

// listCandidates returns the standbys that could take the room, in rank order. An optional move has only the first,
// since its reason was that one's capacity or region.
func (r *Room) listCandidates(m *move) []*replication.Link {
	links := r.Standbys.ListMoveTargets()
	if m.isOptional {
		return links[:min(len(links), 1)]
	}
	return links
}

// chooseCurrentTarget returns the standby that the pending move waits for, or nil. The first standby has
// protectionTimeout to reach the clients, and a standby that has been told to take over stays the target.
func (r *Room) chooseCurrentTarget(age time.Duration) *replication.Link {
	links := r.listCandidates(r.move)
	switch {
	case len(links) == 0:
		return nil
	case slices.Contains(links, r.move.target):
		return r.move.target
	case age < protectionTimeout:
		return links[0]
	}
	if target := r.chooseTarget(r.move); target != nil {
		return target
	}
	return links[0]
}

// isTargetAllowed reports whether the pending move may go to link.
func (r *Room) isTargetAllowed(link *replication.Link) bool {
	return r.countLosses(link).StrandedCount <= r.getMaxStrandedCount(r.move)
}

// countLosses predicts the result of a move to link. A standby that has not shown that clients reach it strands all.
func (r *Room) countLosses(link *replication.Link) section.MoveLosses {
	p, counts := r.planner, r.Media.CountMoveLosses(link)
	// Peers.CanReachAnyClient may read every room, so only a room with media asks.
	hasMedia := !p.MediaPath.IsSilent() && counts.ConnectedCount > 0 || r.mayHaveClientOutage()
	if hasMedia && (p.drain != nil && !p.drain.hasAcknowledgement(link.Peer) || !p.Peers.CanReachAnyClient(link.Address)) {
		counts.StrandedCount = max(1, counts.ConnectedCount)
	}
	return counts
}

// getMaxStrandedCount returns the number of clients whose media m may end, which is fewer than would lose it here.
// It has no limit if the node must exit, or has a fault that may also be why the clients were not told of a standby.
func (r *Room) getMaxStrandedCount(m *move) int {
	p := r.planner
	isCutOff := p.IsUnserved() || p.Store.IsIsolated()
	switch {
	case p.drain != nil && (p.drain.isExitDue() || p.MediaPath.HasFault() || isCutOff), m.trial != nil && isCutOff:
		return math.MaxInt
	case m.trial != nil:
		return max(0, len(m.trial.MemberIDs)-1)
	default:
		return 0
	}
}

// hasAcknowledgement reports whether a client has acknowledged a packet of peer recently, and since the drain started.
func (d *drain) hasAcknowledgement(peer *liveness.Peer) bool {
	return peer.Load.AcknowledgementAge <= min(MaxAcknowledgementAge, peer.AnsweredTime.Sub(d.startTime))
}

// isExitDue reports whether the process must exit, and can postpone no further move.
func (d *drain) isExitDue() bool {
	return len(d.callbacks) > 0 && d.planner.Loop.Now().Sub(d.startTime) >= maxPostponement
}

// mayHaveClientOutage reports whether a member has lost its media on a drained node that keeps running, and may return with it.
// The node's last acknowledgement limits that to room.MemberTimeout, since a member with only signalling never times out.
func (r *Room) mayHaveClientOutage() bool {
	p := r.planner
	return p.drain != nil && len(p.drain.callbacks) == 0 && p.MediaPath.GetAcknowledgementAge() < room.MemberTimeout && r.Media.HasLostClient()
}
