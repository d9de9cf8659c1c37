package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// MinPeerCount and maxPeerCount limit the live peers over which a node spreads its standbys, one for each
	// participantsPerPeer. More
	// peers share a failure more thinly, which lets small nodes absorb a large one. Each costs 20 heartbeats a second.
	MinPeerCount, maxPeerCount = 8, 20
	participantsPerPeer        = 40
	// spareCandidateCount is the number of candidates, beyond a room's sections in a region, among which the next one opens.
	spareCandidateCount = 2
	// cellNodesPerSection leaves each section a node of its own, also if the members are in only some of the regions.
	cellNodesPerSection = 2
	// A standby that lacks capacity is replaced by a peer that would stay below maxSuccessorShare of its own. A measured
	// capacity varies, so with a higher value a nearly full cluster replaces standbys without end.
	maxSuccessorShare = 0.85
	// The heartbeat intervals to a node's standbys, and to peers with no duty.
	standbyHeartbeatInterval = 200 * time.Millisecond
	idleHeartbeatInterval    = time.Second
)

// Config is the environment of a node's replication.
type Config struct {
	Loop    *eventloop.Loop
	Monitor *liveness.Monitor
	Network wire.Network
	// Self is this node's record.
	Self *registry.Node
	// ListNodes returns the nodes of the cell.
	ListNodes func() []*registry.Node
	// RequireNodes widens the cell to count nodes.
	RequireNodes func(count int)
	Distances    *placement.Distances
	// GetArchivedCopy returns the roster that an earlier owner has sent, or nil.
	GetArchivedCopy func(room string) *roster.Copy
	// HasStoreFailed and WasStoreLate report a recent failure of the store, and a recent late reply.
	HasStoreFailed, WasStoreLate func() bool
	// ProbeStore reads any key.
	ProbeStore func(done func(error))
	// HasNoInput reports whether this node hears no other process, and IsUnserved whether only others have a gateway.
	HasNoInput, IsUnserved func() bool
}

// Peers is the bounded set of nodes among which this node chooses standbys.
type Peers struct {
	config Config
	groups sorted.Map[string, *Group]
	// ordered is every other node of the cell, most preferred first, and candidates those that are watched.
	ordered, candidates []*registry.Node
	isOrderStale        bool
	regions             placement.StandbyRegions
	// remoteRegions holds, by address, the region of each standby and each node of the cell that is not in this node's.
	remoteRegions map[string]string
	// assignedCounts holds, by rank and address, the participants that each standby covers.
	assignedCounts [wire.MaxStandbys]map[string]int
	flapping       flappingHistory
	// windows and proofs are by address.
	proofs  map[string]successorProof
	windows sorted.Map[string, *sendWindow]
	// cutOffExpiryTimes holds, by address, the peers that reach no client of this node.
	cutOffExpiryTimes map[string]eventloop.Time
	// probeBackoffs holds, by address, that of the watched peers whose latest probe has failed.
	probeBackoffs map[string]time.Duration
}

// NewPeers returns Peers without candidates.
func NewPeers(config Config) *Peers {
	return &Peers{
		config: config, assignedCounts: [wire.MaxStandbys]map[string]int{{}, {}},
		cutOffExpiryTimes: map[string]eventloop.Time{}, remoteRegions: map[string]string{},
		proofs: map[string]successorProof{}, probeBackoffs: map[string]time.Duration{},
	}
}

// HandleRegistryChange makes the next UpdateWatches order the nodes again.
func (s *Peers) HandleRegistryChange() { s.isOrderStale = true }

// ListCandidates returns the watched nodes, most preferred first. The caller must not modify the slice.
func (s *Peers) ListCandidates() []*registry.Node { return s.candidates }

// Duties is what decides which peers a node watches.
type Duties struct {
	// ReservedCount is the sum over the rooms that the node owns.
	ReservedCount int
	// IsOverloaded means that they exceed its capacity. It then also looks past the peers that cannot receive a room.
	IsOverloaded bool
	// Owners are the addresses for which it stands by, and NextStandbys those that it would adopt in a takeover.
	Owners, NextStandbys []string
	// UnlistedPeers are nodes that the registry's copy lacks, and through which this node may reach the store.
	UnlistedPeers []string
	// SectionCounts holds, by region, the most further sections of any room whose roster the node writes.
	SectionCounts map[string]int
}

// UpdateWatches extends the candidates past unusable nodes, and sets every heartbeat interval.
func (s *Peers) UpdateWatches(duties Duties) {
	sectionCount := 0
	for _, count := range duties.SectionCounts {
		sectionCount += count
	}
	s.config.RequireNodes(cellNodesPerSection * sectionCount)
	if s.isOrderStale {
		s.orderNodes()
		s.isOrderStale = false
	}
	s.regions.Others = s.config.Distances.SortByDistance(s.regions.Own, s.regions.Others)
	intervals := map[string]time.Duration{}
	usableCounts := map[string]int{}
	s.candidates = nil
	for _, candidate := range s.ordered {
		limit := remotePeerCount
		if candidate.Region == s.regions.Own {
			limit = min(max(duties.ReservedCount/participantsPerPeer, MinPeerCount), maxPeerCount)
		}
		// Sections open only on candidates, so a large room needs one for each.
		if usableCounts[candidate.Region] >= max(limit, duties.SectionCounts[candidate.Region]+spareCandidateCount) {
			continue
		}
		s.candidates = append(s.candidates, candidate)
		intervals[candidate.Address] = idleHeartbeatInterval
		peer := s.config.Monitor.GetPeer(candidate.Address)
		if peer == nil {
			peer = s.config.Monitor.Watch(candidate.Address, idleHeartbeatInterval, 0)
		}
		isFull := duties.IsOverloaded && peer.Load.GetUsedShare(0) > 1-MinFreeShare
		if !peer.IsDown(detector.StandbyTimeout) && !peer.Load.IsDraining && !isFull {
			usableCounts[candidate.Region]++
		}
	}
	// A takeover must not wait for a connection to the next standby.
	for _, address := range slices.Concat(duties.NextStandbys, duties.UnlistedPeers) {
		if intervals[address] == 0 {
			intervals[address] = s.config.Monitor.Watch(address, idleHeartbeatInterval, 0).Interval
		}
	}
	for _, counts := range s.assignedCounts {
		for address := range counts {
			intervals[address] = standbyHeartbeatInterval
		}
	}
	for _, address := range duties.Owners {
		intervals[address] = liveness.TickInterval
	}
	for _, peer := range s.config.Monitor.ListPeers() {
		if peer.Interval = intervals[peer.Address]; peer.Interval == 0 {
			s.config.Monitor.Unwatch(peer.Address)
		}
	}
	s.maintainWindows()
	s.updateFlapping()
}

// watchStandby leaves the interval of a watched peer to UpdateWatches, since this node may also stand by for that peer.
func (s *Peers) watchStandby(address string) *liveness.Peer {
	if peer := s.config.Monitor.GetPeer(address); peer != nil {
		return peer
	}
	return s.config.Monitor.Watch(address, standbyHeartbeatInterval, 0)
}

// chooseStandby returns the best live one of candidates for the rank after the standbys in earlier, or nil.
func (s *Peers) chooseStandby(candidates []*registry.Node, earlier []wire.Standby) *registry.Node {
	var best *registry.Node
	var bestScore float64
	hasNear := s.hasNearStandby(earlier)
	for _, candidate := range candidates {
		peer := s.config.Monitor.GetPeer(candidate.Address)
		isTaken, isSameZone := false, candidate.Zone == s.config.Self.Zone
		for _, standby := range earlier {
			// Data messages wait for each standby, so a stalling peer serves only a room that has no other.
			isTaken = isTaken || standby.Address == candidate.Address || peer.Load.IsStalling
			isSameZone = isSameZone || standby.Zone == candidate.Zone
		}
		if isTaken || !s.canStandBy(candidate) {
			continue
		}
		assignedCount := s.assignedCounts[min(len(earlier), wire.MaxStandbys-1)][candidate.Address]
		score := placement.ScoreStandby(peer.Load, assignedCount, isSameZone)
		if hasNear && candidate.Region != s.regions.Own {
			score = placement.ScoreFarStandby(peer.Load, assignedCount)
		}
		score += s.regions.ScoreRegion(candidate.Region, hasNear)
		if best == nil || score < bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

func (s *Peers) canStandBy(candidate *registry.Node) bool {
	peer := s.config.Monitor.GetPeer(candidate.Address)
	return !peer.IsDown(detector.SuspicionTimeout/2) && peer.Incarnation == candidate.Incarnation && !peer.Load.IsDraining
}

// ChooseDestination returns the candidate, of any zone, with the lowest finite getScore, or nil.
// It is in the nearest region that has one.
func (s *Peers) ChooseDestination(getScore func(*liveness.Peer) float64) (best *registry.Node, bestScore float64) {
	bestScore = math.Inf(1)
	successors := s.listSuccessors()
	for _, region := range s.ListRegions() {
		for _, candidate := range successors {
			peer := s.config.Monitor.GetPeer(candidate.Address)
			if candidate.Region != region || !s.canStandBy(candidate) || peer.Load.IsStoreUnreachable {
				continue
			}
			if score := getScore(peer); score < bestScore {
				best, bestScore = candidate, score
			}
		}
		if best != nil {
			break
		}
	}
	return best, bestScore
}

// EstimateUnreplicatedShare returns what this node would inherit from one peer's rooms that have no standby yet.
// No message reports those. But gateways spread new rooms evenly, so a peer has about as many as this node,
// and divides them among as many first standbys. unreplicatedCount is this node's own number of such participants.
func (s *Peers) EstimateUnreplicatedShare(unreplicatedCount int) int {
	if unreplicatedCount == 0 {
		return 0
	}
	peerCount, nearCount, otherZoneCount := 0, 0, 0
	for _, candidate := range s.candidates {
		if peer := s.config.Monitor.GetPeer(candidate.Address); peer.IsUp(detector.StandbyTimeout) && !peer.Load.IsDraining {
			peerCount++
			if candidate.Region == s.regions.Own {
				nearCount++
			}
			if candidate.Region == s.regions.Own && candidate.Zone != s.config.Self.Zone {
				otherZoneCount++
			}
		}
	}
	if peerCount == 0 {
		return 0
	}
	return unreplicatedCount / cmp.Or(otherZoneCount, nearCount, peerCount)
}

// HasPossibleTarget reports whether some peer could take a room, now or after a silence.
func (s *Peers) HasPossibleTarget() bool {
	return slices.ContainsFunc(s.candidates, func(candidate *registry.Node) bool {
		peer := s.config.Monitor.GetPeer(candidate.Address)
		return !peer.Load.IsDraining && (!peer.HasExited() || s.config.HasStoreFailed())
	})
}

// addAssigned changes the participants that the standby at address covers in rank.
func (s *Peers) addAssigned(rank int, address string, count int) {
	counts := s.assignedCounts[rank]
	if counts[address] += count; counts[address] == 0 {
		delete(counts, address)
	}
}
