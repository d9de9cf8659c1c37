package ingest

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// remoteDemandDelay is how long another partition may take to report that a keyframe has met its need.
const remoteDemandDelay = 4 * TickInterval

// Demand is what some tiles need from the sender of their track.
type Demand struct {
	ID        protocol.Track
	TileCount int
	// TopLayer is the highest layer that a tile can use.
	TopLayer int
	NeedsVP8 bool
	// HasUncoveredTile means that a tile has no fallback stream.
	HasUncoveredTile bool
	// ScreenLimit is the highest bitrate of a screen's lowest layer, or 0.
	ScreenLimit bwe.Bitrate
	// Urgency is that of the most urgent keyframe, which is needed on KeyframeLayer.
	Urgency       keyframe.Urgency
	KeyframeLayer int
}

// Merge returns the demand of both sets of tiles.
func (d Demand) Merge(other Demand) Demand {
	d.TileCount += other.TileCount
	d.TopLayer, d.NeedsVP8 = max(d.TopLayer, other.TopLayer), d.NeedsVP8 || other.NeedsVP8
	d.HasUncoveredTile = d.HasUncoveredTile || other.HasUncoveredTile
	d.ScreenLimit = mergeLimits(d.ScreenLimit, other.ScreenLimit)
	if other.Urgency > d.Urgency {
		d.Urgency, d.KeyframeLayer = other.Urgency, other.KeyframeLayer
	}
	return d
}

// measureRoomDemand returns the demand of all tiles in the room.
func (t *Track) measureRoomDemand(now eventloop.Time) Demand {
	remote := t.RemoteDemand
	if now.Sub(t.keyframeTime) < remoteDemandDelay {
		remote.Urgency = keyframe.None
	}
	return t.Audience.MeasureDemand(now).Merge(remote)
}

// MeasureRelayedDemand returns what this event loop's tiles need from a sender in another partition. The sender's
// partition cannot see that the mirror has no decodable layer, as after a takeover of the mirror's section.
func (t *Track) MeasureRelayedDemand(now eventloop.Time, canReportOutage bool) Demand {
	demand := t.Audience.MeasureDemand(now)
	// A keyframe repairs nothing while the relay delivers no packets.
	if canReportOutage && t.Sender != nil && now.Sub(t.packetTime) < layerBlockTime {
		demand.Urgency = t.escalateUrgency(now, demand.Urgency)
	}
	return demand
}

func (t *Track) getAudienceSize() int { return t.Audience.GetSize() + t.RemoteDemand.TileCount }
