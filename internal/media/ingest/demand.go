package ingest

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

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
	// NeedsChain is that of Track.NeedsChain.
	NeedsChain bool
}

// Merge returns the demand of both sets of tiles.
func (d Demand) Merge(other Demand) Demand {
	d.TileCount += other.TileCount
	d.TopLayer, d.NeedsVP8 = max(d.TopLayer, other.TopLayer), d.NeedsVP8 || other.NeedsVP8
	d.HasUncoveredTile, d.NeedsChain = d.HasUncoveredTile || other.HasUncoveredTile, d.NeedsChain || other.NeedsChain
	d.ScreenLimit = mergeLimits(d.ScreenLimit, other.ScreenLimit)
	if other.Urgency > d.Urgency {
		d.Urgency, d.KeyframeLayer = other.Urgency, other.KeyframeLayer
	}
	return d
}

// measureRoomDemand returns the demand of all tiles in the room.
func (t *Track) measureRoomDemand(now eventloop.Time) Demand {
	return t.audience.MeasureDemand(now).Merge(t.getRemoteDemand())
}

// getRemoteDemand adds the keyframe that a new owner needs, since tiles on other nodes notice the takeover only late.
func (t *Track) getRemoteDemand() Demand {
	demand := t.RemoteDemand
	if demand.TileCount > 0 && t.FrameTime == 0 && t.HasLocalSender() && t.Sender.isInherited {
		demand.Urgency = max(demand.Urgency, keyframe.Recovery)
	}
	return demand
}

// HandleRemoteDemand requests the keyframe that RemoteDemand needs, if any.
func (t *Track) HandleRemoteDemand(now eventloop.Time) {
	t.RequestKeyframe(now, t.getRemoteDemand().Urgency)
}

// HasLocalSender reports whether the sender's session is in this partition.
func (t *Track) HasLocalSender() bool { return t.Sender != nil && !t.Sender.isMirror }
