package replication

import (
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// describePeer returns the state of the peer at address after this node's failure, with addedCount more participants.
func (s *Peers) describePeer(address, zone string, load wire.Load, addedCount int) detector.StandbyPeer {
	share := load.GetUsedShare(s.assignedCounts[0][address] + addedCount)
	return detector.StandbyPeer{Load: load, IsInOwnersZone: zone == s.config.Self.Zone, Share: share}
}

func (g *Group) describeSuccessor(candidate *registry.Node) detector.StandbyPeer {
	load := g.peers.config.Monitor.GetPeer(candidate.Address).Load.GetSteady()
	return g.peers.describePeer(candidate.Address, candidate.Zone, load, g.source.GetReservedCount())
}

// findUnreliableSuccessor returns the unreliable peer that should replace this first standby, or nil.
func (l *Link) findUnreliableSuccessor() *registry.Node {
	if l.group.source.GetReservedCount() == 0 {
		return nil
	}
	peers := l.group.peers
	first := peers.describePeer(l.Address, l.Zone, l.Peer.Load, 0)
	return detector.FindUnreliableSuccessor(first, func(yield func(*registry.Node, detector.StandbyPeer) bool) {
		for _, candidate := range peers.listSuccessors() {
			if peers.canStandBy(candidate) && peers.IsNear(candidate.Address) &&
				!yield(candidate, l.group.describeSuccessor(candidate)) {
				return
			}
		}
	})
}
