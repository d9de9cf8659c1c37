package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// audience is a track with the streams of one event loop that show it.
type audience struct {
	streams []*stream
	// streamCounts holds the streams that accept each layer.
	streamCounts [allocator.LayerCount]int32
	ready        *readyList
	track        ingest.Track
}

// OfferFrame implements ingest.Audience.
func (a *audience) OfferFrame(now eventloop.Time, f *ingest.Frame) {
	if !f.IsKey && a.streamCounts[f.Layer] == 0 {
		return
	}
	for streams := range slices.Chunk(a.streams, prefetchGroupSize) {
		prefetchOffers(streams, f)
		for _, s := range streams {
			s.offerFrame(now, f)
		}
		a.ready.sendFullGroup()
	}
}

// HandleReset implements ingest.Audience.
func (a *audience) HandleReset() {
	for _, s := range a.streams {
		s.stopForwarding()
		if !s.isFallback {
			s.tile.timeline = clockMapping{}
		}
	}
}

// HandleLayerChange implements ingest.Audience.
func (a *audience) HandleLayerChange() {
	for _, s := range a.streams {
		s.view.allocateLayers()
	}
}

// GetSize implements ingest.Audience.
func (a *audience) GetSize() int { return len(a.streams) }

// MeasureDemand implements ingest.Audience.
func (a *audience) MeasureDemand(now eventloop.Time) ingest.Demand {
	demand := ingest.Demand{ID: a.track.ID}
	for _, s := range a.streams {
		streamDemand := ingest.Demand{
			TileCount: 1, TopLayer: s.getMaxLayer(), NeedsVP8: s.tile.getSharpPauseReason(now) == protocol.PauseCodec,
			ScreenLimit: s.getScreenLimit(now), HasUncoveredTile: s.slot != nil && s.tile.fallback == nil,
		}
		if a.track.HasKeyframeRequest {
			streamDemand.Urgency, streamDemand.KeyframeLayer = s.getKeyframeUrgency(now), max(s.target.Layer, 0)
		}
		demand = demand.Merge(streamDemand)
	}
	return demand
}
