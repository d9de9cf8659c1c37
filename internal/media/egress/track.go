package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/egress/audio"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// screenLinkShare of a receiver's estimate, less its audio, is for a screen's lowest layer. Less lowers the
	// quality for more receivers of the layer, and more leaves no room to catch up after a collapse.
	screenLinkShare = 0.4
	// minScreenLimit is the least to which one receiver's steady rate takes that layer.
	minScreenLimit = 100 * bwe.Kbps
)

// track is a track with the tiles of one room that show it. It is that track's audience.
type track struct {
	// These fields precede Track, so that ingest prefetches them with its first ones.
	tiles []*tile
	// tileCounts holds the tiles that accept each layer.
	tileCounts [allocator.LayerCount]int32
	room       *Room

	ingest.Track

	// detachedPositions holds the last picture of each member whose tile has ended since the cached chain began.
	detachedPositions map[protocol.MemberID]frames.Position
}

func (t *track) CountTiles() int { return len(t.tiles) }

func (t *track) HandleChainStart() { clear(t.detachedPositions) }

func (t *track) HandleCachedFrame(layer int) {
	for _, tile := range t.tiles {
		if tile.layer == layer {
			tile.stopForwarding()
		}
	}
}

func (t *track) HandleReset() {
	for _, tile := range t.tiles {
		tile.stopForwarding()
		tile.timeline = capture.Mapping{}
	}
}

func (t *track) HandleLayerChange() {
	tiles := t.tiles
	if t.IsFallback() {
		// An allocation can remove its fallback stream from t.tiles.
		tiles = slices.Clone(tiles)
	}
	for _, tile := range tiles {
		tile.view.allocateLayers()
	}
}

// MeasureDemand returns the demand of this partition's tiles.
func (t *track) MeasureDemand(now eventloop.Time) ingest.Demand {
	demand := ingest.Demand{ID: t.ID}
	for _, tile := range t.tiles {
		tileDemand := ingest.Demand{
			TileCount: 1, TopLayer: tile.getMaxLayer(), ScreenLimit: tile.getScreenLimit(now), HasUncoveredTile: tile.slot != nil && tile.fallback == nil,
			NeedsVP8: tile.paused == protocol.PauseCodec || tile.fallback != nil && tile.getSharpPauseReason(now) == protocol.PauseCodec,
		}
		if t.HasKeyframeRequest {
			tileDemand.Urgency, tileDemand.KeyframeLayer = tile.getKeyframeUrgency(now), max(tile.target.Layer, 0)
		}
		demand = demand.Merge(tileDemand)
	}
	return demand
}

func (t *track) OfferFrame(now eventloop.Time, f *frames.Frame) {
	if !f.IsKey && t.tileCounts[f.Layer] == 0 {
		return
	}
	for tiles := range slices.Chunk(t.tiles, prefetchGroupSize) {
		prefetchOffers(tiles, f)
		for _, tile := range tiles {
			tile.offerFrame(now, f)
		}
		t.room.engine.ready.sendPackets()
	}
}

// getScreenLimit returns the limit that the tile's downlink needs, or 0.
func (t *tile) getScreenLimit(now eventloop.Time) bwe.Bitrate {
	link := &t.receiver.downlink
	switch {
	case !t.track.IsScreen() || t.target.Layer < 0 && t.paused != protocol.PauseDownlink || t.receiver.Presence.IsUnreachable:
		return 0
	case t.target.Layer == 0 && (t.layer != 0 || t.isRestoring(now) || t.needsSmallerKeyframe(now)):
		return ingest.RoundScreenLimit(link.Estimate.Scale(ingest.ScreenKeyframeShare))
	default:
		bitrate := link.Estimate.Scale(screenLinkShare) - audio.StreamBitrate
		return ingest.RoundScreenLimit(max(bitrate, minScreenLimit))
	}
}
