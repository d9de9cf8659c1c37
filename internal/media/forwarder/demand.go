package forwarder

import (
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/protocol"
)

// trackDemand is what some tiles need from the sender of their track.
type trackDemand struct {
	id        protocol.Track
	tileCount int
	// topLayer is the highest layer that a tile can use.
	topLayer int
	needsVP8 bool
	// urgency is that of the most urgent keyframe, which is needed on keyframeLayer.
	urgency       keyframe.Urgency
	keyframeLayer int
}

func (d trackDemand) merge(other trackDemand) trackDemand {
	d.tileCount += other.tileCount
	d.topLayer, d.needsVP8 = max(d.topLayer, other.topLayer), d.needsVP8 || other.needsVP8
	if other.urgency > d.urgency {
		d.urgency, d.keyframeLayer = other.urgency, other.keyframeLayer
	}
	return d
}

// measureDemand returns the demand of this partition's tiles.
func (t *track) measureDemand(now eventloop.Time) trackDemand {
	demand := trackDemand{id: t.id}
	for _, tile := range t.tiles {
		tileDemand := trackDemand{tileCount: 1, topLayer: tile.getMaxLayer(), needsVP8: tile.paused == protocol.PauseCodec}
		if t.hasKeyframeRequest {
			tileDemand.urgency, tileDemand.keyframeLayer = tile.getKeyframeUrgency(now), max(tile.target.Layer, 0)
		}
		demand = demand.merge(tileDemand)
	}
	return demand
}

// getRemoteDemand returns the demand of the other partitions' tiles.
func (t *track) getRemoteDemand() trackDemand { return t.room.relay.remoteDemands[t.id] }

// measureRoomDemand returns the demand of all tiles in the room.
func (t *track) measureRoomDemand(now eventloop.Time) trackDemand {
	return t.measureDemand(now).merge(t.getRemoteDemand())
}

func (t *track) hasLocalSender() bool { return t.sender != nil && !t.sender.isMirror }

// requestKeyframe notes the need of one tile or partition. A poll reads every
// tile, so a need that cannot be served yet waits for the track's next tick.
func (t *track) requestKeyframe(now eventloop.Time, urgency keyframe.Urgency) {
	if urgency == keyframe.None {
		return
	}
	t.hasKeyframeRequest = true
	if len(t.tiles) <= largeAudienceSize || now >= t.keyframes.GetRequestTime(urgency) && !t.isKeyframeArriving(now) {
		t.pollKeyframeRequest(now)
	}
}
