package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// A node spreads its standbys over one live peer for each participantsPerPeer, within these limits. More
	// peers share a failure more thinly, which lets small nodes absorb a large one. Each costs 20 heartbeats a second.
	minPeerCount, maxPeerCount = 8, 20
	participantsPerPeer        = 40
	// The heartbeat intervals to a node's standbys, and to peers with no duty.
	standbyHeartbeatInterval = 200 * time.Millisecond
	idleHeartbeatInterval    = time.Second
)

// peerSet is the bounded set of nodes among which this node chooses standbys.
type peerSet struct {
	node *Node
	// ordered is every other node of the cell, most preferred first, and candidates the prefix of it that is watched.
	ordered, candidates []*registry.Node
	isOrderStale        bool
	// assignedCounts holds, by rank and address, the participants that each standby covers.
	assignedCounts [wire.MaxStandbys]map[string]int
	// cutOffExpiryTimes holds, by address, the peers that reach no client of this node.
	cutOffExpiryTimes map[string]eventloop.Time
}

// updateWatches extends candidates past unusable nodes, and sets every heartbeat interval.
func (s *peerSet) updateWatches() {
	n := s.node
	if s.isOrderStale {
		s.ordered, s.isOrderStale = placement.OrderPeers(n.self, n.registry.ListNodes()), false
	}
	intervals := map[string]time.Duration{}
	usableCount := 0
	s.candidates = nil
	for index, candidate := range s.ordered {
		if usableCount == min(max(n.reservedCount/participantsPerPeer, minPeerCount), maxPeerCount) {
			break
		}
		s.candidates = s.ordered[:index+1]
		intervals[candidate.Address] = idleHeartbeatInterval
		peer := n.monitor.GetPeer(candidate.Address)
		if peer == nil {
			peer = n.monitor.Watch(candidate.Address, idleHeartbeatInterval, 0)
		}
		if !peer.IsDown(detector.StandbyTimeout) && !peer.Load.IsDraining {
			usableCount++
		}
	}
	// A takeover must not wait for a connection to the next standby.
	for _, standby := range n.standbyRooms.ListValues() {
		if other := standby.otherStandby; other != nil && !standby.isSecond && intervals[other.Address] == 0 {
			intervals[other.Address] = n.monitor.Watch(other.Address, idleHeartbeatInterval, 0).Interval
		}
	}
	for _, counts := range s.assignedCounts {
		for address := range counts {
			intervals[address] = standbyHeartbeatInterval
		}
	}
	for _, watch := range n.ownerWatches.ListValues() {
		intervals[watch.peer.Address] = liveness.TickInterval
	}
	for _, peer := range n.monitor.ListPeers() {
		if peer.Interval = intervals[peer.Address]; peer.Interval == 0 {
			n.monitor.Unwatch(peer.Address)
		}
	}
}

// chooseStandby returns the best live one of candidates for the rank after the standbys in earlier, or nil.
func (s *peerSet) chooseStandby(candidates []*registry.Node, earlier []wire.Standby) *registry.Node {
	var best *registry.Node
	var bestScore float64
	for _, candidate := range candidates {
		peer := s.node.monitor.GetPeer(candidate.Address)
		isTaken, isSameZone := false, candidate.Zone == s.node.self.Zone
		for _, standby := range earlier {
			// Data messages wait for each standby, so a stalling peer serves only a room that has no other.
			isTaken = isTaken || standby.Address == candidate.Address || peer.Load.IsStalling
			isSameZone = isSameZone || standby.Zone == candidate.Zone
		}
		if isTaken || !s.canStandBy(candidate) {
			continue
		}
		score := placement.ScoreStandby(peer.Load, s.assignedCounts[min(len(earlier), wire.MaxStandbys-1)][candidate.Address], isSameZone)
		if best == nil || score < bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

func (s *peerSet) canStandBy(candidate *registry.Node) bool {
	peer := s.node.monitor.GetPeer(candidate.Address)
	return !peer.IsDown(detector.SuspicionTimeout/2) && peer.Incarnation == candidate.Incarnation && !peer.Load.IsDraining
}

// chooseDestination returns the healthy candidate, of any zone, with the lowest finite getScore, or nil.
func (s *peerSet) chooseDestination(getScore func(*liveness.Peer) float64) (best *registry.Node, bestScore float64) {
	bestScore = math.Inf(1)
	for _, candidate := range s.listSuccessors() {
		peer := s.node.monitor.GetPeer(candidate.Address)
		if score := getScore(peer); score < bestScore && s.canStandBy(candidate) && !peer.Load.IsDegraded() && !peer.Load.IsStoreUnreachable {
			best, bestScore = candidate, score
		}
	}
	return best, bestScore
}

// rebalance makes the best peer the first standby of at most one room, if its present
// one shares this node's zone, lacks capacity, or if the best is underloaded.
// So the next failure fills a node that has returned empty. The rooms themselves
// stay, because moving one costs its clients as much as a failure does.
func (s *peerSet) rebalance() {
	n := s.node
	best := s.chooseStandby(s.listSuccessors(), nil)
	if best == nil || n.restarts.GetCount() > 0 || n.hasRecentTakeover() || n.monitor.IsStalling() || n.monitor.GetPeer(best.Address).Load.IsDegraded() {
		return
	}
	getScore := func(address, zone string, addedCount int) float64 {
		load := n.monitor.GetPeer(address).Load
		// A stall or a silence usually passes, and a replacement would add to the overload behind it.
		load.IsStalling, load.IsMediaSilent = false, false
		return placement.ScoreStandby(load, s.assignedCounts[0][address]+addedCount, zone == n.self.Zone)
	}
	for _, r := range n.rooms.ListValues() {
		first := r.getReplaceableStandby()
		if first == nil || first.isNeededInsteadOf(best) {
			continue
		}
		successor := first.findUnreliableSuccessor()
		if successor == nil && placement.IsWorthReplacing(getScore(first.Address, first.Zone, -1), getScore(best.Address, best.Zone, r.reservedCount), n.reservedCount) {
			successor = best
		}
		if successor != nil && r.replaceFirstStandby(first, successor) {
			return
		}
	}
}

// estimateUnreplicatedShare returns what this node would inherit from one peer's rooms that have no standby yet.
// No message reports those. But gateways spread new rooms evenly, so a peer has about as many as this node,
// and divides them among as many first standbys. excludedCount of this node's unreplicated participants are left out.
func (s *peerSet) estimateUnreplicatedShare(excludedCount int) int {
	n := s.node
	unreplicatedCount := n.reservedCount - n.replicatedCount - excludedCount
	if unreplicatedCount == 0 {
		return 0
	}
	peerCount, otherZoneCount := 0, 0
	for _, candidate := range s.candidates {
		if peer := n.monitor.GetPeer(candidate.Address); peer.IsUp(detector.StandbyTimeout) && !peer.Load.IsDraining {
			peerCount++
			if candidate.Zone != n.self.Zone {
				otherZoneCount++
			}
		}
	}
	if peerCount == 0 {
		return 0
	}
	return unreplicatedCount / cmp.Or(otherZoneCount, peerCount)
}

// hasPossibleTarget reports whether some peer could take a room, now or after a silence.
func (s *peerSet) hasPossibleTarget() bool {
	return slices.ContainsFunc(s.candidates, func(candidate *registry.Node) bool {
		peer := s.node.monitor.GetPeer(candidate.Address)
		return !peer.Load.IsDraining && (!peer.HasExited() || s.node.store.hasRecentlyFailed())
	})
}

// addAssigned changes the participants that the standby at address covers in rank.
func (s *peerSet) addAssigned(rank int, address string, count int) {
	counts := s.assignedCounts[rank]
	if counts[address] += count; counts[address] == 0 {
		delete(counts, address)
	}
}
