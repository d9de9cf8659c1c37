package move

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
)

const (
	// maxPostponement leaves a process that must exit the time for its moves, which cost less than a takeover.
	maxPostponement = drainTimeout - abortTimeout - time.Second
	// MaxAcknowledgementAge is how recently a client must have acknowledged a packet of a drain's target.
	// A checked path proves less, because it fails only about 3 s after a fault.
	MaxAcknowledgementAge = detector.EvidenceLifetime / 2
)

// isMovePostponed reports whether a draining node keeps the room, because it carries the room's media and target
// might not. A node that must exit does so for maxPostponement, and one that keeps running without a limit.
func (r *Room) isMovePostponed(target *replication.Link) bool {
	p, d := r.planner, r.planner.drain
	if d == nil || d.isExitDue() {
		return false
	}
	hasMedia := !p.MediaPath.IsSilent() && r.Media.HasClientKnownTo(target)
	if p.MediaPath.HasFault() || p.IsUnserved() || p.Store.IsIsolated() ||
		!hasMedia && (len(d.callbacks) > 0 || !r.mayHaveClientOutage()) {
		return false
	}
	return target.Peer.Load.AcknowledgementAge > MaxAcknowledgementAge || !p.Peers.CanReachAnyClient(target.Address)
}

// wouldStrandClient reports whether a move to target would end the media of a client that cannot be told of it, although
// this node can go on forwarding. It cannot if it must exit, or has a fault that may also be why the client was not told.
func (r *Room) wouldStrandClient(target *replication.Link) bool {
	p := r.planner
	isForced := r.move != nil && r.move.trial != nil ||
		p.drain != nil && (p.drain.isExitDue() || p.MediaPath.HasFault() || p.IsUnserved() || p.Store.IsIsolated())
	return !isForced && r.Media.HasClientUnknownTo(target)
}

// isExitDue reports whether the process must exit, and can postpone no further move.
func (d *drain) isExitDue() bool {
	return len(d.callbacks) > 0 && d.planner.Loop.Now().Sub(d.startTime) >= maxPostponement
}

// isOptionalMovePostponed reports whether a move for capacity waits, because this node carries the room's media and
// target reaches none of its clients.
func (r *Room) isOptionalMovePostponed(target *replication.Link) bool {
	p := r.planner
	return !p.MediaPath.IsSilent() && !p.MediaPath.HasFault() && r.Media.HasClientKnownTo(target) &&
		!p.Peers.CanReachAnyClient(target.Address)
}

// mayHaveClientOutage reports whether a member has lost its media on this node, and may return with it.
// The node's last acknowledgement limits that to room.MemberTimeout, since a member with only signalling never times out.
func (r *Room) mayHaveClientOutage() bool {
	p := r.planner
	return p.MediaPath.GetAcknowledgementAge() < room.MemberTimeout && r.Media.HasLostClient()
}
