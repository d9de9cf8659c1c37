package control

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// No relocation gives a running call to an unreliable peer. But it becomes the first standby of the rooms
// that would fill another peer after this node's failure, since that peer refuses joins to its own rooms meanwhile.
const (
	// maxStandbyShare is the share of its capacity above which a first standby passes rooms to an unreliable peer.
	maxStandbyShare = 0.9
	// maxReturnShare is the share up to which it gets them back. The difference keeps joins and leaves from causing ICE restarts.
	maxReturnShare = 0.8
)

// isOnlyUnreliable reports whether a node with load is degraded for an earlier event, and shows no present fault or recurring stall.
func isOnlyUnreliable(load wire.Load) bool {
	wasUnreliable := load.IsUnreliable
	load.IsUnreliable = false
	return wasUnreliable && !load.IsDegraded() && !load.HasMediaFault && !load.IsStoreUnreachable && load.LongestStallMillis == 0
}

// getShareAfterFailure returns the share of its capacity that peer would use with addedCount and the rooms that it inherits from this node.
func (s *peerSet) getShareAfterFailure(peer *liveness.Peer, addedCount int) float64 {
	return getUsedShare(peer.Load, s.assignedCounts[0][peer.Address]+addedCount)
}

// findUnreliableSuccessor returns the unreliable peer that should replace this first standby, or nil.
func (l *standbyLink) findUnreliableSuccessor() *registry.Node {
	n, load := l.room.node, l.peer.Load
	if l.room.reservedCount == 0 || n.peers.getShareAfterFailure(l.peer, 0) <= maxStandbyShare || load.IsDegraded() || load.IsRecovering {
		return nil
	}
	var successor *registry.Node
	for _, candidate := range n.peers.listSuccessors() {
		peer := n.monitor.GetPeer(candidate.Address)
		losesZone := candidate.Zone == n.self.Zone && l.Zone != n.self.Zone
		if losesZone || !n.peers.canStandBy(candidate) || n.peers.getShareAfterFailure(peer, l.room.reservedCount) > maxStandbyShare {
			continue
		}
		if !peer.Load.IsDegraded() {
			// A healthy peer has the capacity.
			return nil
		}
		if successor == nil && isOnlyUnreliable(peer.Load) {
			successor = candidate
		}
	}
	return successor
}

// isNeededInsteadOf reports whether this first standby is unreliable, and keeps its rank because the room would nearly fill other.
func (l *standbyLink) isNeededInsteadOf(other *registry.Node) bool {
	n, load := l.room.node, l.peer.Load
	// As in rebalance, one stall causes no replacement.
	load.IsStalling = false
	gainsZone := l.Zone == n.self.Zone && other.Zone != n.self.Zone
	return isOnlyUnreliable(load) && !gainsZone && n.peers.getShareAfterFailure(l.peer, 0) <= 1 &&
		n.peers.getShareAfterFailure(n.monitor.GetPeer(other.Address), l.room.reservedCount) > maxReturnShare && !l.isCutOffFromClients()
}
