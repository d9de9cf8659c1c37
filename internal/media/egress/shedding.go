package egress

import "github.com/curvato/steadycall/internal/media/allocator"

// SheddingStep is what one receiver gives up while its loop is short of CPU.
// Cost follows packets, not bits, so a lower estimate would not help.
type SheddingStep struct {
	// SavesPackets batches frames on any link, and sends no duplicates.
	SavesPackets bool
	// DroppedTemporalCount and DroppedLayerCount are taken from the top.
	DroppedTemporalCount, DroppedLayerCount int
	// PausedShare is the part of the streams that is paused, last stream first.
	PausedShare float64
}

// A receiver that saves packets replays a cached chain of at most sheddingChainLength frames, since a
// keyframe is fewer packets.
const sheddingChainLength = 6

func (s *stream) canAffordReplay() bool {
	return !s.receiver.Shedding.SavesPackets || len(s.track.Cache.Chain) <= sheddingChainLength
}

// getMaxLayer returns the highest layer that the stream can use and the loop can afford.
func (s *stream) getMaxLayer() int {
	return min(s.track.FindLayer(s.tile.height), allocator.LayerCount-1-s.receiver.Shedding.DroppedLayerCount)
}

// getMaxTemporal returns the highest temporal layer that the loop can afford. A screen's base layer alone would stall.
func (s *stream) getMaxTemporal() int {
	droppedCount := s.receiver.Shedding.DroppedTemporalCount
	if droppedCount > 1 && s.track.IsScreen() {
		droppedCount = 1
	}
	return allocator.TemporalCount - 1 - droppedCount
}
