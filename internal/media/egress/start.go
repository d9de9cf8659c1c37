package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// rampTime covers the probes that take a new receiver's estimate to its demand on a fast link. A tile asks
// for one upgrade in that time, to its best layer. Each earlier one would use up seconds of the sender's requests.
const rampTime = 1200 * time.Millisecond

// beginRamp prepares a tile that no previous owner has sent.
func (t *tile) beginRamp() {
	t.rampEnd = t.startTime.Add(rampTime)
	// A new session has shown nothing since its handshake began, so a prefetched keyframe is no rewind.
	if t.receiver.downlink.sendTime == 0 && t.startTime.Sub(t.track.PrefetchTime) < 2*maxRecentAge {
		t.startTime = t.track.PrefetchTime
	}
}

// isRamping reports whether s is the sharp stream of a new tile on a clean link, and is being sent a lower layer.
func (s *stream) isRamping(now eventloop.Time) bool {
	return now < s.tile.rampEnd && s.layer >= 0 && s.layer < s.target.Layer && !s.receiver.downlink.isLossy() &&
		!s.hasPictureLoss && !s.track.HasLargeAudience()
}

func (s *stream) getRampUrgency() keyframe.Urgency {
	if s.target.Layer < s.getMaxLayer() {
		return keyframe.None
	}
	return keyframe.Recovery
}

// PrefetchKeyframes prepares the tiles of a receiver whose handshake has begun.
func (r *Room) PrefetchKeyframes(tiles []protocol.Tile) {
	for _, requested := range tiles[:min(len(tiles), protocol.MaxVideoSlots)] {
		if source := r.audiences[requested.Track]; source != nil {
			source.track.PrefetchKeyframe(r.engine.loop.Now())
		}
	}
}
