package replication

import (
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// This file finds the working standbys that are worth replacing. Package move decides whether and when.

// Reason is why a standby is worth replacing.
type Reason uint8

// The reasons.
const (
	// ReasonNone means that the standbys stay.
	ReasonNone Reason = iota
	// ReasonCutOff means that it reaches no client of this node.
	ReasonCutOff
	// ReasonRegion means that the room lacks a near first standby, or a far one.
	ReasonRegion
	// ReasonDefect means that the first standby shares this node's zone, lacks capacity or has a fault, unlike a peer.
	ReasonDefect
	// ReasonBalance means that a peer is underloaded. So the next failure fills a node that has returned empty.
	ReasonBalance
)

// Change is an optional replacement of a standby.
type Change struct {
	Reason Reason
	// Start does nothing while the successor is unverified, or some client would be left without a standby.
	Start func() (hasStarted bool)
}

// Successors are the best peers for the node's rooms, until the next appointment. Each may be nil.
type Successors struct {
	peers *Peers
	// first is for the first rank, and near and far for a room that lacks a standby in this or in another region.
	first, near, far *registry.Node
	// ownerCount is the sum over the node's rooms.
	ownerCount int
}

// FindSuccessors ranks the peers. reservedCount is the sum over the node's rooms.
func (s *Peers) FindSuccessors(reservedCount int) Successors {
	successors := Successors{peers: s, ownerCount: reservedCount}
	best := s.chooseStandby(s.listSuccessors(), nil)
	if best != nil && !s.config.Monitor.GetPeer(best.Address).Load.IsDegraded() {
		successors.first = best
	}
	if len(s.regions.Others) > 0 {
		self := wire.Standby{Zone: s.config.Self.Zone}
		self.Address = s.config.Self.Address
		successors.near = s.checkRegion(best, true)
		successors.far = s.checkRegion(s.chooseStandby(s.listSuccessors(), []wire.Standby{self}), false)
	}
	return successors
}

// FindChange returns the most important change of the standbys of g.
func (c Successors) FindChange(g *Group) Change {
	first := g.GetReplaceableLink()
	if first == nil || first.IsRetiring() {
		return Change{}
	}
	if change := g.findCutOffChange(first); change.Reason != ReasonNone {
		return change
	}
	if change := g.findRegionChange(first, c.near, c.far); change.Reason != ReasonNone {
		return change
	}
	successor, reason := c.findBetterFirst(first)
	// Without a reserved epoch, the successor would displace the far standby.
	if last := g.getLastLink(); successor == nil || last != first && last.IsRemote() && !g.canPrecede(last, successor) {
		return Change{}
	}
	return Change{reason, func() bool { return g.ReplaceFirstStandby(first, successor) }}
}

func (c Successors) findBetterFirst(first *Link) (*registry.Node, Reason) {
	if successor := first.findUnreliableSuccessor(); successor != nil {
		return successor, ReasonDefect
	}
	s, best := c.peers, c.first
	if best == nil || best.Address == first.Address {
		return nil, ReasonNone
	}
	getScore := func(address, zone string, addedCount int, load wire.Load) float64 {
		// These pass, and rank only new appointments. A replacement would add to the overload behind them.
		load.IsStalling, load.IsMediaSilent, load.IsUnreliable = false, false, false
		return placement.ScoreStandby(load, s.assignedCounts[0][address]+addedCount, zone == s.config.Self.Zone) +
			s.regions.ScoreRegion(s.GetRegion(address), false)
	}
	bestLoad := s.config.Monitor.GetPeer(best.Address).Load.GetSteady()
	bestLoad.Capacity = int(maxSuccessorShare * float64(bestLoad.Capacity))
	firstScore := getScore(first.Address, first.Zone, -1, first.Peer.Load)
	bestScore := getScore(best.Address, best.Zone, first.group.source.GetReservedCount(), bestLoad)
	switch {
	case placement.HasDefect(firstScore, bestScore):
		return best, ReasonDefect
	case placement.IsUnderloaded(firstScore, bestScore, c.ownerCount):
		return best, ReasonBalance
	default:
		return nil, ReasonNone
	}
}
