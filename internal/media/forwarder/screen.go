package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// A screen has no lower frame rate to fall back to, and its keyframe takes over a second
// of a slow link. So the encoder of its lowest layer is limited to what the slowest link can carry.
const (
	// screenLinkShare of a receiver's estimate, less its audio, is for the layer. Less lowers the quality for more receivers of the layer.
	screenLinkShare = 0.72
	// screenKeyframeShare of a link is for the layer while a keyframe must cross that link, which then takes at most about 300 ms.
	screenKeyframeShare = 0.15
	// screenLimitStep is the resolution of the limit. Its lowest value is two steps.
	screenLimitStep = 25 * bwe.Kbps
	// screenLimitHoldTime delays a higher limit, which also covers the keyframes of a layer that restarts.
	screenLimitHoldTime = time.Second
)

// roundScreenLimit returns bitrate as a limit of the lowest layer, or 0 if it limits nothing.
func roundScreenLimit(bitrate bwe.Bitrate) bwe.Bitrate {
	if bitrate >= screenDefaults[0].bitrate {
		return 0
	}
	return max(bitrate/screenLimitStep, 2) * screenLimitStep
}

// mergeLimits returns the lower of two limits, of which 0 means none.
func mergeLimits(first, second bwe.Bitrate) bwe.Bitrate {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}

// getScreenLimit returns the limit that the tile's downlink needs, or 0.
func (t *tile) getScreenLimit(now eventloop.Time) bwe.Bitrate {
	link := &t.receiver.downlink
	switch {
	case !t.track.isScreen() || t.paused != "" && t.paused != protocol.PauseDownlink || t.receiver.presence.isUnreachable:
		return 0
	case t.target.Layer == 0 && (t.layer != 0 || t.isRestoring(now)):
		return roundScreenLimit(link.estimate.Scale(screenKeyframeShare))
	default:
		// One receiver does not take the layer below half of its bitrate.
		bitrate := link.estimate.Scale(screenLinkShare) - audioStreamBitrate
		return roundScreenLimit(max(bitrate, screenDefaults[0].bitrate.Scale(minLayerShare)))
	}
}

// updateScreenLimit takes the limit that the receivers need, and adds that of the uplink.
func (c *encodingControl) updateScreenLimit(now eventloop.Time, limit bwe.Bitrate) {
	steering, source := &c.uplink.steering, c.uplink.tracks[1]
	if steering.isActive && source.isPublished && (steering.isRestoring(now) || source.needsKeyframe(now, &source.layers[0])) {
		limit = mergeLimits(limit, roundScreenLimit(steering.estimator.GetEstimate().Scale(screenKeyframeShare)))
	}
	if mergeLimits(limit, c.screenLimit) == limit || now.Sub(c.screenLimitTime) > screenLimitHoldTime {
		c.screenLimit, c.screenLimitTime = limit, now
	}
}
