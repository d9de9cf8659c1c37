package control

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// describePeer returns the state of peer after this node's failure, with addedCount more participants.
func (s *peerSet) describePeer(peer *liveness.Peer, zone string, addedCount int) detector.StandbyPeer {
	share := getUsedShare(peer.Load, s.assignedCounts[0][peer.Address]+addedCount)
	return detector.StandbyPeer{Load: peer.Load, IsInOwnersZone: zone == s.node.self.Zone, Share: share}
}

func (r *room) describeSuccessor(candidate *registry.Node) detector.StandbyPeer {
	return r.node.peers.describePeer(r.node.monitor.GetPeer(candidate.Address), candidate.Zone, r.reservedCount)
}

// findUnreliableSuccessor returns the unreliable peer that should replace this first standby, or nil.
func (l *standbyLink) findUnreliableSuccessor() *registry.Node {
	if l.room.reservedCount == 0 {
		return nil
	}
	peers := l.room.node.peers
	return detector.FindUnreliableSuccessor(peers.describePeer(l.peer, l.Zone, 0), func(yield func(*registry.Node, detector.StandbyPeer) bool) {
		for _, candidate := range peers.listSuccessors() {
			if peers.canStandBy(candidate) && !yield(candidate, l.room.describeSuccessor(candidate)) {
				return
			}
		}
	})
}

func (l *standbyLink) isNeededInsteadOf(other *registry.Node) bool {
	return l.room.node.peers.describePeer(l.peer, l.Zone, 0).IsNeededInsteadOf(l.room.describeSuccessor(other)) && !l.isCutOffFromClients()
}
