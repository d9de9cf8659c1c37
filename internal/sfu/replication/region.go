package replication

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// remotePeerCount is the number of live peers that a node watches in each other region.
// More share the loss of a region more evenly, and cost heartbeats over long distances.
const remotePeerCount = 3

// orderNodes reads the cell again.
func (s *Peers) orderNodes() {
	nodes := s.config.ListNodes()
	s.ordered = placement.OrderPeers(*s.config.Self, nodes)
	s.regions = placement.StandbyRegions{Own: s.config.Self.Region}
	clear(s.remoteRegions)
	for _, node := range nodes {
		s.recordRegion(node.Address, node.Region)
		if node.Region != s.regions.Own && !slices.Contains(s.regions.Others, node.Region) {
			s.regions.Others = append(s.regions.Others, node.Region)
		}
	}
	// A standby may be outside the cell, if that has shrunk or the room has come from another.
	for g := range s.groups.IterateValues() {
		for _, link := range slices.Concat(g.standbys, g.appointed) {
			s.recordRegion(link.Address, link.Region)
		}
	}
}

func (s *Peers) recordRegion(address, region string) {
	if region != s.config.Self.Region {
		s.remoteRegions[address] = region
	}
}

// GetRegion returns the region of the node at address. A node that is neither in the cell nor a standby counts as near.
func (s *Peers) GetRegion(address string) string {
	if region, isRemote := s.remoteRegions[address]; isRemote {
		return region
	}
	return s.regions.Own
}

// ListRegions returns the regions of the cell, nearest first.
func (s *Peers) ListRegions() []string { return append([]string{s.regions.Own}, s.regions.Others...) }

// IsNear reports whether the node at address is in this node's region.
func (s *Peers) IsNear(address string) bool { return s.GetRegion(address) == s.regions.Own }

func (s *Peers) hasNearStandby(standbys []wire.Standby) bool {
	return slices.ContainsFunc(standbys, func(standby wire.Standby) bool { return s.IsNear(standby.Address) })
}

// findRegionChange gives a room a near first standby and a far second one, if it lacks that and can have it.
// A region's loss can leave both far, and its return finds both near. near and far may be nil.
func (g *Group) findRegionChange(first *Link, near, far *registry.Node) Change {
	peers, last := g.peers, g.getLastLink()
	var start func() bool
	switch {
	case first == last || !last.IsLive():
	case first.IsRemote() && !last.IsRemote() && !last.Peer.Load.IsDraining && !last.Peer.Load.HasMediaFault &&
		!peers.isCutOff(last.Address):
		start = func() bool { return g.promoteLast(first) }
	case first.IsRemote() && last.IsRemote() && near != nil:
		start = func() bool { return g.ReplaceFirstStandby(first, near) }
	case !first.IsRemote() && far != nil && !last.IsRemote():
		start = func() bool { return g.replaceStandby(last, first, far) }
	}
	if start == nil {
		return Change{}
	}
	return Change{ReasonRegion, start}
}

// checkRegion returns node if it is near or far as isNear says, and shows no present defect. Otherwise it returns nil.
func (s *Peers) checkRegion(node *registry.Node, isNear bool) *registry.Node {
	if node == nil || s.IsNear(node.Address) != isNear {
		return nil
	}
	// An unreliable node is better than none in its region, and any other defect usually passes.
	if load := s.config.Monitor.GetPeer(node.Address).Load; load.HasMediaFault || load.IsStalling ||
		load.IsMediaSilent || load.IsStoreUnreachable {
		return nil
	}
	return node
}

// canPrecede reports whether node can become the first standby while the far one keeps its grant.
func (g *Group) canPrecede(far *Link, node *registry.Node) bool {
	return far.IsRemote() && !far.isPromoted && g.peers.IsNear(node.Address) && g.source.GetWriter().CanIssueGrantBefore(far.Grant)
}

// IsAwaitingFirst reports whether a near standby is about to take the first rank from the far one.
func (g *Group) IsAwaitingFirst() bool {
	links := g.listStagedLinks()
	return len(links) > 0 && links[0].isUnready && (g.appointed != nil || !links[0].IsLive() && !links[0].HasFailed())
}

// updateReadiness gives a first standby that is newer than the second its turn in a takeover.
func (g *Group) updateReadiness() {
	if len(g.standbys) == 0 || !g.standbys[0].isUnready {
		return
	}
	first, last := g.standbys[0], g.getLastLink()
	isOverdue := g.loop.Now().Sub(first.creationTime) > RetirementTimeout && first.CanReachAnyClient() && !last.hasClientUnknownTo(first)
	if first == last || !last.IsLive() || isOverdue || last.isCoveredBy([]*Link{first}) {
		first.isUnready = false
		g.SendChanges()
	}
}

// hasClientUnknownTo reports whether this standby reaches a client that has not learnt of other.
func (l *Link) hasClientUnknownTo(other *Link) bool {
	return l.group.hasMember(func(member *wire.MemberState) bool { return l.CanReach(member) && !other.IsKnownTo(member) })
}

// IsRemote reports whether the standby is in another region.
func (l *Link) IsRemote() bool { return !l.group.peers.IsNear(l.Address) }
