package placement

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// A node gives rooms away above maxLoadRatio times its peers' median, and minExcessCount participants.
	// Lower values balance better, and move rooms on more nodes: about one in fifty after a peak without size hints.
	maxLoadRatio   = 1.2
	minExcessCount = 24
	// maxGrowthShare is the predicted growth, as a share of those present, above which loads are too unsettled to compare.
	maxGrowthShare = 0.25
)

// HasExcessLoad reports whether a node's settled load is well above that of its peers, of which there must be at least one.
func HasExcessLoad(load wire.Load, peerLoads []wire.Load) bool {
	var counts []float64
	for _, peerLoad := range peerLoads {
		counts = append(counts, scaleCount(peerLoad.ParticipantCount, peerLoad, load))
	}
	slices.Sort(counts)
	count, median := float64(load.ParticipantCount), counts[(len(counts)-1)/2]
	return count > max(maxLoadRatio*median, median+minExcessCount) && float64(load.GrowthCount) <= maxGrowthShare*count
}

// IsWorthMoving reports whether a healthy target would be no busier than the owner after it has taken memberCount participants.
func IsWorthMoving(owner, target wire.Load, memberCount int) bool {
	return memberCount > 0 && !target.IsDegraded() && !target.IsRecovering && target.GetFreeCount() >= 0 &&
		scaleCount(target.ReservedCount+memberCount, target, owner) <= float64(owner.ParticipantCount-memberCount)
}

// scaleCount returns the participants that fill the same share of node to as count does of node from.
func scaleCount(count int, from, to wire.Load) float64 {
	return float64(count) * float64(to.Capacity) / float64(max(from.Capacity, 1))
}
