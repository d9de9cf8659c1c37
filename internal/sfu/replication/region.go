package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// remotePeerCount is the number of live peers that a node watches in each other region.
// More share the loss of a region more evenly, and cost heartbeats over long distances.
const remotePeerCount = 3

// minRoundTripGain exceeds the noise of a measured distance, on which a far standby would alternate between two regions.
const minRoundTripGain = 20 * time.Millisecond

// orderNodes reads the cell again.
func (s *Peers) orderNodes() {
	nodes := s.config.ListNodes()
	s.ordered = placement.OrderPeers(*s.config.Self, nodes)
	s.regions = placement.StandbyRegions{Own: s.config.Self.Region}
	clear(s.remoteRegions)
	for _, node := range nodes {
		if node.Region != s.regions.Own {
			s.remoteRegions[node.Address] = node.Region
			if !slices.Contains(s.regions.Others, node.Region) {
				s.regions.Others = append(s.regions.Others, node.Region)
			}
		}
	}
}

// GetRegion returns the region of the node at address. A node that has left the registry counts as near.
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

// isMuchNearer reports whether node is healthy, and nearer by minRoundTripGain than the one at address.
func (s *Peers) isMuchNearer(node *registry.Node, address string) bool {
	getRoundTrip := func(region string) time.Duration { return s.config.Distances.GetRoundTrip(s.regions.Own, region) }
	return getRoundTrip(node.Region)+minRoundTripGain < getRoundTrip(s.GetRegion(address)) &&
		!s.config.Monitor.GetPeer(node.Address).Load.IsDegraded()
}

// restoreRegions starts to give a room a near first standby and a far second one, if it lacks that and can have it.
// A takeover leaves the far standby first, and a region's return finds both near. near and far may be nil.
func (g *Group) restoreRegions(first *Link, near, far *registry.Node) (hasStarted bool) {
	peers, last := g.peers, g.standbys[len(g.standbys)-1]
	switch isFirstNear, isLastNear := peers.IsNear(first.Address), peers.IsNear(last.Address); {
	case first == last || !last.IsLive():
	case !isFirstNear && isLastNear && !last.Peer.Load.IsDraining && !last.Peer.Load.HasMediaFault &&
		!peers.isCutOff(last.Address):
		first.retire()
		g.UpdateLoads()
		return true
	case !isFirstNear && !isLastNear && near != nil:
		return g.ReplaceFirstStandby(first, near)
	case isFirstNear && far != nil && (isLastNear || peers.isMuchNearer(far, last.Address)) &&
		last.isCoveredBy([]*Link{first}):
		g.appointStandbys([]*Link{first}, far)
		return true
	}
	return false
}

// restoreRegions repairs the standbys of at most one room.
func (s *Peers) restoreRegions() (hasStarted bool) {
	if len(s.regions.Others) == 0 {
		return false
	}
	choose := func(isNear bool, earlier ...wire.Standby) *registry.Node {
		node := s.chooseStandby(s.listSuccessors(), earlier)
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
	self := wire.Standby{Zone: s.config.Self.Zone}
	self.Address = s.config.Self.Address
	near, far := choose(true), choose(false, self)
	for g := range s.groups.IterateValues() {
		if first := g.GetReplaceableLink(); first != nil && !g.IsRelocating && g.restoreRegions(first, near, far) {
			return true
		}
	}
	return false
}

// IsRemote reports whether the standby is in another region.
func (l *Link) IsRemote() bool { return !l.group.peers.IsNear(l.Address) }
