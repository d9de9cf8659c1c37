package detector

import (
	"iter"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A relocation gives a running call to an unreliable peer only as a last resort. But it becomes the first standby of
// the rooms that would fill another peer after this node's failure, since that peer refuses joins to its own rooms meanwhile.

// maxStandbyShare is the share of its capacity above which a first standby passes rooms to an unreliable peer.
const maxStandbyShare = 0.9

// StandbyPeer is a peer that is, or may become, the first standby of one room.
type StandbyPeer struct {
	Load wire.Load
	// IsInOwnersZone means that it can fail together with the owner.
	IsInOwnersZone bool
	// Share is the share of its capacity that it would use after the owner's failure, with that room.
	Share float64
}

// IsOnlyUnreliable reports whether a node with load is degraded for an earlier event, and
// shows no present fault or recurring stall.
func IsOnlyUnreliable(load wire.Load) bool {
	wasUnreliable := load.IsUnreliable
	load.IsUnreliable = false
	return wasUnreliable && !load.IsDegraded() && !load.HasMediaFault && !load.IsStoreUnreachable &&
		load.LongestStallMillis == 0
}

// FindUnreliableSuccessor returns the unreliable one of candidates that should replace first, or the zero value.
func FindUnreliableSuccessor[T any](first StandbyPeer, candidates iter.Seq2[T, StandbyPeer]) (successor T) {
	var none T
	if first.Share <= maxStandbyShare || first.Load.IsDegraded() || first.Load.IsRecovering {
		return none
	}
	isFound := false
	for candidate, peer := range candidates {
		switch losesZone := peer.IsInOwnersZone && !first.IsInOwnersZone; {
		case losesZone || peer.Share > maxStandbyShare:
		case !peer.Load.IsDegraded():
			// A healthy peer has the capacity.
			return none
		case !isFound && IsOnlyUnreliable(peer.Load):
			successor, isFound = candidate, true
		}
	}
	return successor
}
