package replication

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// describePeer returns the state of peer after this node's failure, with addedCount more participants.
func (s *Peers) describePeer(peer *liveness.Peer, zone string, addedCount int) detector.StandbyPeer {
	share := peer.Load.GetUsedShare(s.assignedCounts[0][peer.Address] + addedCount)
	return detector.StandbyPeer{Load: peer.Load, IsInOwnersZone: zone == s.config.Self.Zone, Share: share}
}

func (g *Group) describeSuccessor(candidate *registry.Node) detector.StandbyPeer {
	return g.peers.describePeer(g.peers.config.Monitor.GetPeer(candidate.Address), candidate.Zone,
		g.source.GetReservedCount())
}

// findUnreliableSuccessor returns the unreliable peer that should replace this first standby, or nil.
func (l *Link) findUnreliableSuccessor() *registry.Node {
	if l.group.source.GetReservedCount() == 0 {
		return nil
	}
	peers := l.group.peers
	first := peers.describePeer(l.Peer, l.Zone, 0)
	return detector.FindUnreliableSuccessor(first, func(yield func(*registry.Node, detector.StandbyPeer) bool) {
		for _, candidate := range peers.listSuccessors() {
			if peers.canStandBy(candidate) && peers.IsNear(candidate.Address) &&
				!yield(candidate, l.group.describeSuccessor(candidate)) {
				return
			}
		}
	})
}

func (l *Link) isNeededInsteadOf(other *registry.Node) bool {
	return l.group.peers.describePeer(l.Peer, l.Zone, 0).IsNeededInsteadOf(l.group.describeSuccessor(other)) &&
		!l.isCutOffFromClients()
}
