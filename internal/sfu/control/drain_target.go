package control

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
)

const (
	// maxPostponement leaves a process that must exit the time for its moves, which cost less than a takeover.
	maxPostponement = drainTimeout - abortTimeout - time.Second
	// maxAcknowledgementAge is how recently a client must have acknowledged a packet of a drain's target.
	// A checked path proves less, because it fails only about 3 s after a fault.
	maxAcknowledgementAge = detector.EvidenceLifetime / 2
)

// isMovePostponed reports whether a draining node keeps the room, because it carries the room's media and target might not.
// A node that must exit does so for maxPostponement, and one that keeps running without a limit.
func (r *ownedRoom) isMovePostponed(target *replication.Link) bool {
	n, d := r.node, r.node.drain
	if d == nil || len(d.callbacks) > 0 && n.loop.Now().Sub(d.startTime) >= maxPostponement {
		return false
	}
	hasMedia := !n.mediaPath.IsSilent() && r.media.HasClientKnownTo(target)
	if n.mediaPath.HasFault() || n.isUnserved() || n.store.IsIsolated() || !hasMedia && (len(d.callbacks) > 0 || !r.mayHaveClientOutage()) {
		return false
	}
	return target.Peer.Load.AcknowledgementAge > maxAcknowledgementAge || !n.peers.CanReachAnyClient(target.Address)
}

// isOptionalMovePostponed reports whether a move for capacity waits, because this node carries the room's media and target reaches none of its clients.
func (r *ownedRoom) isOptionalMovePostponed(target *replication.Link) bool {
	n := r.node
	return !n.mediaPath.IsSilent() && !n.mediaPath.HasFault() && r.media.HasClientKnownTo(target) && !n.peers.CanReachAnyClient(target.Address)
}

// mayHaveClientOutage reports whether a member has lost its media on this node, and may return with it.
// The node's last acknowledgement limits that to room.MemberTimeout, since a member with only signalling never times out.
func (r *ownedRoom) mayHaveClientOutage() bool {
	n := r.node
	return n.mediaPath.GetAcknowledgementAge() < room.MemberTimeout && r.media.HasLostClient()
}

// checkClientsOfDrainingOwner obtains the acknowledgement that the owner awaits, on a node with little traffic of its own.
func (w *ownerWatch) checkClientsOfDrainingOwner() {
	if w.peer.Load.IsDraining && w.node.mediaPath.GetAcknowledgementAge() > maxAcknowledgementAge/2 {
		for _, s := range w.rooms.ListValues() {
			s.evidence.CheckClients()
		}
	}
}
