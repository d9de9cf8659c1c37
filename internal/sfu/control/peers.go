package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
)

const (
	// peerCount is the number of live peers over which a node spreads its standbys.
	// More peers share a failure more thinly, and each costs 20 heartbeats a second.
	peerCount = 8
	// The heartbeat intervals to a node's standbys, and to peers with no duty.
	standbyHeartbeatInterval = 200 * time.Millisecond
	idleHeartbeatInterval    = time.Second
	// standbyTimeout is the silence after which a standby is replaced. It is well
	// above suspicionTimeout, because a replacement costs every client an ICE restart.
	standbyTimeout = 600 * time.Millisecond
)

// peerSet is the bounded set of nodes among which this node chooses standbys.
type peerSet struct {
	node *Node
	// ordered is every other node of the cell, most preferred first, and candidates the prefix of it that is watched.
	ordered, candidates []*registry.Node
	isOrderStale        bool
	// assignedCounts holds, by address, the participants that each standby covers.
	assignedCounts map[string]int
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
		if usableCount == peerCount {
			break
		}
		s.candidates = s.ordered[:index+1]
		intervals[candidate.Address] = idleHeartbeatInterval
		peer := n.monitor.GetPeer(candidate.Address)
		if peer == nil {
			peer = n.monitor.Watch(candidate.Address, idleHeartbeatInterval, 0)
		}
		if !peer.IsDown(standbyTimeout) && !peer.Load.IsDraining {
			usableCount++
		}
	}
	for address := range s.assignedCounts {
		intervals[address] = standbyHeartbeatInterval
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

// chooseStandby returns the best live candidate, or nil.
func (s *peerSet) chooseStandby() *registry.Node {
	var best *registry.Node
	var bestScore float64
	for _, candidate := range s.candidates {
		peer := s.node.monitor.GetPeer(candidate.Address)
		if peer.IsDown(suspicionTimeout) || peer.Incarnation != candidate.Incarnation || peer.Load.IsDraining {
			continue
		}
		score := placement.ScoreStandby(peer.Load, s.assignedCounts[candidate.Address], candidate.Zone == s.node.self.Zone)
		if best == nil || score < bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// rebalance moves the standby of at most one room to the best peer, if its present
// one shares this node's zone, lacks capacity, or if the best is underloaded.
// So the next failure fills a node that has returned empty. The rooms themselves
// stay, because moving one costs its clients as much as a failure does.
func (s *peerSet) rebalance() {
	n := s.node
	best := s.chooseStandby()
	if best == nil || len(n.restarts.sessions) > 0 || n.isRecovering() || n.monitor.IsStalling() || n.monitor.GetPeer(best.Address).Load.IsDegraded() {
		return
	}
	getScore := func(address, zone string, addedCount int) float64 {
		load := n.monitor.GetPeer(address).Load
		// A stall usually passes, and a replacement would add to the overload behind it.
		load.IsStalling = false
		return placement.ScoreStandby(load, s.assignedCounts[address]+addedCount, zone == n.self.Zone)
	}
	for _, r := range n.rooms.ListValues() {
		if r.writer == nil || r.appointed != nil || r.move != nil || !r.hasLiveStandby() {
			continue
		}
		currentScore, bestScore := getScore(r.standby.grant.Address, r.standby.zone, -1), getScore(best.Address, best.Zone, r.reservedCount)
		if placement.IsWorthReplacing(currentScore, bestScore, n.reservedCount) {
			r.appointStandby(best)
			return
		}
	}
}

// hasPossibleTarget reports whether some peer could take a room, now or after a silence.
func (s *peerSet) hasPossibleTarget() bool {
	return slices.ContainsFunc(s.candidates, func(candidate *registry.Node) bool {
		peer := s.node.monitor.GetPeer(candidate.Address)
		return !peer.Load.IsDraining && (!peer.IsClosed || s.node.store.hasRecentlyFailed())
	})
}

// addAssigned changes the participants that the standby at address covers.
func (s *peerSet) addAssigned(address string, count int) {
	if s.assignedCounts[address] += count; s.assignedCounts[address] == 0 {
		delete(s.assignedCounts, address)
	}
}
