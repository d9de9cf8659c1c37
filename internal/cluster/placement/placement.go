// Package placement decides which node owns a new room, which stands by for it,
// and whether a node has capacity. Its functions are pure; there is no master.
package placement

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// sampleCount is the number of nodes compared for a new room. More balance
// better, and send more of a surge to the one node that every gateway sees as emptiest.
const sampleCount = 4

// Candidate is what a gateway knows about a node.
type Candidate struct {
	Load wire.Load
	// IsStale means that Load is too old to compare with that of other nodes.
	IsStale bool
	// SizeHint is that of the room to place, or 0.
	SizeHint int
}

// CanServe reports whether the node has capacity for the room, and no fault that outweighs a longer distance.
func (c Candidate) CanServe() bool {
	load := c.Load
	expectedCount := GetExpectedSize(c.SizeHint, load.Capacity)
	return load.GetFreeCount() >= expectedCount && load.GetAdmissibleCount() >= min(expectedCount, DefaultRoomSize) &&
		!load.IsStoreUnreachable && !load.IsStoreIsolated && !load.HasMediaFault && !load.IsMediaSilent
}

// ChooseOwner returns the index of the best of a few random nodes among count,
// or -1 if none is eligible. It keeps looking while every node seen is stale, full or degraded.
func ChooseOwner(random *rand.Rand, count int, getCandidate func(index int) (candidate Candidate, isEligible bool)) int {
	bestIndex, bestScore, seenCount := -1, 0.0, 0
	// offsets holds each element of a Fisher-Yates shuffle of the indexes, minus its position.
	offsets := make([]int32, count)
	getElement := func(position int) int { return position + int(offsets[position]) }
	for position := 0; position < count && (seenCount < sampleCount || bestScore >= penalty); position++ {
		drawn := position + random.IntN(count-position)
		index := getElement(drawn)
		offsets[drawn] = int32(getElement(position) - drawn)
		candidate, isEligible := getCandidate(index)
		if !isEligible {
			continue
		}
		if !candidate.IsStale {
			seenCount++
		}
		if score := scoreOwner(candidate); bestIndex < 0 || score < bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

// penalty exceeds every difference in load, so it ranks a node after all those without it.
const penalty = 1e9

func scoreOwner(candidate Candidate) float64 {
	load := candidate.Load
	score := float64(load.ParticipantCount+load.GrowthCount) / float64(max(load.Capacity, 1))
	if candidate.IsStale {
		score += penalty
	}
	if load.IsDegraded() {
		score += 2 * penalty
	}
	if candidate.SizeHint > 0 && load.GetFreeCount() < candidate.SizeHint {
		score += 4 * penalty
	}
	if IsFull(load) {
		score += 8 * penalty
	}
	if load.IsStoreUnreachable || load.HasMediaFault {
		score += 16 * penalty
	}
	return score
}

// OrderPeers returns the other nodes in the order in which self prefers them as standbys: the other zones of its
// region, its own zone, and each other region. Within those come its neighbors on a hash ring, from both sides in turn.
// So two nodes mostly choose each other, and the traffic of both directions shares one connection's packets.
// In another region, the neighbors are those of the same relative rank, so that each is chosen by equally many nodes.
func OrderPeers(self registry.Node, nodes []*registry.Node) (peers []*registry.Node) {
	origin, hashes := schema.HashAddress(self.Address), map[*registry.Node]uint64{}
	var otherZones, sameZone []*registry.Node
	otherRegions := map[string][]*registry.Node{}
	for _, node := range nodes {
		hashes[node] = schema.HashAddress(node.Address)
		switch {
		case node.Address == self.Address:
		case node.Region != self.Region:
			otherRegions[node.Region] = append(otherRegions[node.Region], node)
		case node.Zone == self.Zone:
			sameZone = append(sameZone, node)
		default:
			otherZones = append(otherZones, node)
		}
	}
	rings := [][]*registry.Node{otherZones, sameZone}
	for _, ring := range rings {
		slices.SortStableFunc(ring, func(a, b *registry.Node) int { return cmp.Compare(hashes[a]-origin, hashes[b]-origin) })
	}
	ownRegion, rank := slices.Concat(otherZones, sameZone), 0
	for _, node := range ownRegion {
		if hashes[node] < origin {
			rank++
		}
	}
	for _, region := range slices.Sorted(maps.Keys(otherRegions)) {
		ring := otherRegions[region]
		slices.SortStableFunc(ring, func(a, b *registry.Node) int { return cmp.Compare(hashes[a], hashes[b]) })
		start := (2*rank + 1) * len(ring) / (2 * (len(ownRegion) + 1))
		rings = append(rings, slices.Concat(ring[start:], ring[:start]))
	}
	for _, ring := range rings {
		for index := range ring {
			if index%2 == 0 {
				peers = append(peers, ring[index/2])
			} else {
				peers = append(peers, ring[len(ring)-1-index/2])
			}
		}
	}
	return peers
}

// ScoreStandby ranks a peer as the standby of a room; the lowest wins.
// assignedCount is the participants that it already stands by for on this
// owner's behalf, so the score is the peer's load after this owner's failure.
func ScoreStandby(load wire.Load, assignedCount int, isSameZone bool) float64 {
	score := float64(load.ReservedCount + assignedCount)
	if load.ReservedCount+assignedCount >= load.Capacity {
		score += penalty
	}
	if load.IsDegraded() {
		score += 2 * penalty
	}
	if isSameZone {
		score += 4 * penalty
	}
	if load.HasMediaFault {
		score += 16 * penalty
	}
	return score
}

// A working standby is replaced only for a gain of minGain participants and
// minGainShare of its owner's. Lower values balance better, and cause more ICE restarts.
const (
	minGain      = 12
	minGainShare = 0.25
)

// HasDefect compares the scores of a room's standby and of another peer. It reports whether only the standby has a defect.
func HasDefect(standbyScore, peerScore float64) bool { return standbyScore-peerScore > penalty/2 }

// IsUnderloaded compares the same scores, for an owner of ownerCount participants. It reports whether the peer has
// much less load, and would be no busier after a takeover than the owner is now.
func IsUnderloaded(standbyScore, peerScore float64, ownerCount int) bool {
	return math.Mod(peerScore, penalty) <= float64(ownerCount) &&
		standbyScore-peerScore > max(minGain, minGainShare*float64(ownerCount))
}
