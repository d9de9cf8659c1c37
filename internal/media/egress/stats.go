package egress

import (
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// TileStats is the forwarding state of one tile.
type TileStats struct {
	protocol.TileState
	RequestedHeight int
	ForwardedHeight int
	TemporalLayer   int
	// Limit says why a playing tile is below RequestedHeight. It is empty while the tile is changing its layer.
	Limit protocol.PauseReason
}

// findLimit returns what keeps the tile from a larger layer.
func (t *tile) findLimit(now eventloop.Time) protocol.PauseReason {
	offeredLayer := -1
	for layer := range t.track.FindLayer(t.height) + 1 {
		if t.track.Layers[layer].IsAvailable {
			offeredLayer = layer
		}
	}
	switch reason := t.getSharpPauseReason(now); {
	case reason != "":
		return reason
	case t.layer != t.target.Layer:
		return ""
	case t.layer < offeredLayer && t.layer < t.getMaxLayer() && !t.receiver.downlink.WasCappedRecently():
		return protocol.PauseDownlink
	case t.layer == allocator.LayerCount-1-t.lateness.ExcludedCount && t.lateness.ExcludedCount > t.receiver.GetShedding().DroppedLayerCount:
		if t.receiver.downlink.IsLossy() {
			return protocol.PauseDownlink
		}
		return protocol.PauseSender
	case t.layer < offeredLayer || t.getMaxLayer() < t.track.FindLayer(t.height):
		return protocol.PauseOverload
	default:
		return protocol.PauseSender
	}
}

// ListTileStats returns the forwarding state of each tile.
func (r *Receiver) ListTileStats(now eventloop.Time) (stats []TileStats) {
	for _, t := range r.view.tiles {
		tileStats := TileStats{TileState: t.getState(), RequestedHeight: t.height}
		if shown := t.getShownStream(); shown.layer >= 0 {
			tileStats.ForwardedHeight, tileStats.TemporalLayer = shown.track.Layers[shown.layer].Height, shown.target.Temporal
		}
		if t.paused == "" && tileStats.ForwardedHeight < t.height {
			tileStats.Limit = t.findLimit(now)
		}
		stats = append(stats, tileStats)
	}
	return stats
}
