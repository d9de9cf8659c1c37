package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// MinPeerCount and maxPeerCount limit the live peers, one for each participantsPerPeer, over which a node spreads
	// its standbys. More peers share a failure more thinly, and each costs 20 heartbeats a second.
	MinPeerCount, maxPeerCount = 8, 20
	participantsPerPeer        = 40
	// The heartbeat intervals to a node's standbys, and to peers with no duty.
	standbyHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval    = time.Second
	// stallMemory is how long a peer is chosen last after a stalled reply.
	stallMemory = time.Minute
	// StandbyTimeout is the silence after which a standby is replaced. It is well
	// above the timeout of a takeover, because a replacement costs every client an ICE restart.
	StandbyTimeout = 600 * time.Millisecond
)

// PeerSet is the bounded set of nodes among which this node chooses standbys.
type PeerSet struct {
	self    registry.Node
	monitor *liveness.Monitor
	// ordered is every other node of the cell, most preferred first, and Candidates the prefix of it that is watched.
	ordered, Candidates []*registry.Node
	isOrderStale        bool
	// assignedCounts holds, by rank and address, the participants that each standby covers.
	assignedCounts [wire.MaxStandbys]map[string]int
}

// NewPeerSet returns the empty PeerSet of the node self.
func NewPeerSet(self registry.Node, monitor *liveness.Monitor) *PeerSet {
	return &PeerSet{self: self, monitor: monitor, assignedCounts: [wire.MaxStandbys]map[string]int{{}, {}}}
}

// HandleRegistryChange makes the next UpdateWatches order the nodes again.
func (s *PeerSet) HandleRegistryChange() { s.isOrderStale = true }

// Duties is what decides which nodes a node watches.
type Duties struct {
	// ReservedCount is the participants of the rooms that it owns.
	ReservedCount int
	// Owners are the addresses for which it is a standby, and Successors the nodes that it must reach at
	// once after a takeover: the standbys that rank after it, and the holders of its rooms' other sections.
	Owners, Successors []string
}

// UpdateWatches extends Candidates past unusable nodes, and sets every heartbeat interval.
func (s *PeerSet) UpdateWatches(view *registry.View, duties Duties) {
	if s.isOrderStale {
		s.ordered, s.isOrderStale = placement.OrderPeers(s.self, view.ListNodes()), false
	}
	intervals := map[string]time.Duration{}
	usableCount := 0
	s.Candidates = nil
	for index, candidate := range s.ordered {
		if usableCount == min(max(duties.ReservedCount/participantsPerPeer, MinPeerCount), maxPeerCount) {
			break
		}
		s.Candidates = s.ordered[:index+1]
		intervals[candidate.Address] = idleHeartbeatInterval
		peer := s.OpenPeer(candidate.Address)
		if !peer.IsDown(StandbyTimeout) && !peer.Load.IsDraining {
			usableCount++
		}
	}
	// A takeover must not wait for a connection to the next standby.
	for _, address := range duties.Successors {
		intervals[address] = s.monitor.Watch(address, idleHeartbeatInterval, 0).Interval
	}
	for _, counts := range s.assignedCounts {
		for address := range counts {
			intervals[address] = standbyHeartbeatInterval
		}
	}
	for _, address := range duties.Owners {
		intervals[address] = liveness.TickInterval
	}
	for _, peer := range s.monitor.ListPeers() {
		peer.Interval = intervals[peer.Address]
		if peer.Interval == 0 {
			s.monitor.Unwatch(peer.Address)
		}
	}
}

// OpenPeer returns the peer at address. One that is not watched yet is watched until the next UpdateWatches.
func (s *PeerSet) OpenPeer(address string) *liveness.Peer {
	if peer := s.monitor.GetPeer(address); peer != nil {
		return peer
	}
	return s.monitor.Watch(address, idleHeartbeatInterval, 0)
}

// ChooseStandby returns the best live candidate for the rank after the standbys in earlier, or nil.
func (s *PeerSet) ChooseStandby(earlier []wire.Standby) *registry.Node {
	// Data messages wait for each standby, so a stalling peer serves only a room that has no working one.
	hasWorkingStandby := slices.ContainsFunc(earlier, func(standby wire.Standby) bool {
		peer := s.monitor.GetPeer(standby.Address)
		return peer == nil || !peer.Load.IsMediaSilent && peer.Load.Quarantine == ""
	})
	return s.chooseCandidate(earlier, !hasWorkingStandby)
}

func (s *PeerSet) chooseCandidate(earlier []wire.Standby, allowsStalling bool) *registry.Node {
	var best *registry.Node
	var bestScore float64
	for _, candidate := range s.Candidates {
		peer := s.monitor.GetPeer(candidate.Address)
		isExcluded, isSameZone := peer.Load.IsStalling && !allowsStalling, candidate.Zone == s.self.Zone
		for _, standby := range earlier {
			isExcluded = isExcluded || standby.Address == candidate.Address
			isSameZone = isSameZone || standby.Zone == candidate.Zone
		}
		if isExcluded || peer.IsDown(detector.MinTimeout/2) || peer.Incarnation != candidate.Incarnation ||
			peer.Load.IsDraining {
			continue
		}
		score := placement.ScoreStandby(s.GetObservedLoad(peer),
			s.assignedCounts[min(len(earlier), wire.MaxStandbys-1)][candidate.Address], isSameZone)
		if best == nil || score < bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// GetObservedLoad returns the peer's Load, marked unreliable if its replies have lately stalled. An empty
// node cannot notice that it loses packets, and would be appointed again after each of its timeouts.
func (s *PeerSet) GetObservedLoad(peer *liveness.Peer) wire.Load {
	load := peer.Load
	load.IsUnreliable = load.IsUnreliable || peer.StallTime != 0 && peer.ReplyTime.Sub(peer.StallTime) < stallMemory
	return load
}

// scoreLastingLoad scores a peer as a first standby for addedCount more participants.
func (s *PeerSet) scoreLastingLoad(address, zone string, addedCount int) float64 {
	load := s.monitor.GetPeer(address).Load
	// A stall or a silence usually passes, and a replacement would add to the overload behind it.
	load.IsStalling, load.IsMediaSilent = false, false
	return placement.ScoreStandby(load, s.assignedCounts[0][address]+addedCount, zone == s.self.Zone)
}

// HasPossibleTarget reports whether some peer could take a room, now or after a silence.
func (s *PeerSet) HasPossibleTarget(isStoreDown bool) bool {
	return slices.ContainsFunc(s.Candidates, func(candidate *registry.Node) bool {
		peer := s.monitor.GetPeer(candidate.Address)
		return !peer.Load.IsDraining && (!peer.HasExited() || isStoreDown)
	})
}

// addAssigned changes the participants that the standby at address covers in rank.
func (s *PeerSet) addAssigned(rank int, address string, count int) {
	counts := s.assignedCounts[rank]
	counts[address] += count
	if counts[address] == 0 {
		delete(counts, address)
	}
}
