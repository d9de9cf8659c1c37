package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A screen has no lower frame rate to fall back to, and its keyframe takes over a second
// of a slow link. So the encoder of its lowest layer is limited to what the slowest link can carry.
const (
	// screenKeyframeShare of a link is for the layer while a keyframe must cross that link, which then takes at most about
	// 300 ms.
	screenKeyframeShare = 0.15
	// screenLimitStep is the resolution of the limit. Its lowest value is two steps.
	screenLimitStep = 25 * bwe.Kbps
	// screenLimitHoldTime delays a higher limit, since a link that has just recovered often falls again.
	screenLimitHoldTime = 4 * time.Second
	// minReceiverScreenLimit is the least to which one receiver's steady rate takes the layer.
	minReceiverScreenLimit = 3 * screenLimitStep
)

// A screen's layer counts as turned off screenStopTime after another has overtaken it. Its
// encoder first skips frames until the latest one is paid for, for up to maxFrameSkipTime.
const (
	screenStopTime   = 1200 * time.Millisecond
	maxFrameSkipTime = 3 * time.Second
)

// handleScreenPacket follows handlePacket for a screen. A frame of dense text takes over a second
// to arrive on a clean link, so its layer is blocked only once the oldest frame stops growing.
// On a lossy link, an early keyframe costs less stall than the wait.
func (t *Track) handleScreenPacket(now eventloop.Time, layerIndex int, isOldestFrame bool) {
	for index := range t.Layers {
		t.Layers[index].overtakenTime = cmp.Or(t.Layers[index].overtakenTime, now)
	}
	t.Layers[layerIndex].overtakenTime = 0
	if isOldestFrame && !t.Sender.IsLossy() {
		t.Layers[layerIndex].blockedTime = now
	}
}

// isScreenLayerRunning reports whether a screen's layer is being encoded. An idle screen keeps its layers.
func (l *layer) isScreenLayerRunning(now eventloop.Time) bool {
	return l.stream != nil && (l.overtakenTime == 0 || now.Sub(max(l.overtakenTime, l.skipEnd)) < screenStopTime)
}

// roundScreenLimit returns bitrate as a limit of the lowest layer, or 0 if it limits nothing.
func roundScreenLimit(bitrate bwe.Bitrate) bwe.Bitrate {
	if bitrate >= screenDefaults[0].bitrate {
		return 0
	}
	return max(bitrate/screenLimitStep, 2) * screenLimitStep
}

// ComputeScreenLimit returns the limit for a receiver that can spare bitrate for the layer.
func ComputeScreenLimit(bitrate bwe.Bitrate) bwe.Bitrate {
	return roundScreenLimit(max(bitrate, minReceiverScreenLimit))
}

// ComputeScreenKeyframeLimit returns the limit while a keyframe must cross a link with the given estimate.
func ComputeScreenKeyframeLimit(estimate bwe.Bitrate) bwe.Bitrate {
	return roundScreenLimit(estimate.Scale(screenKeyframeShare))
}

// mergeLimits returns the lower of two limits, of which 0 means none.
func mergeLimits(first, second bwe.Bitrate) bwe.Bitrate {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}

// updateScreenLimit takes the limit that the receivers need, and adds that of the uplink.
func (c *encodingControl) updateScreenLimit(now eventloop.Time, limit bwe.Bitrate) {
	steering, source := &c.uplink.steering, c.uplink.Tracks[screenTrack]
	if steering.isActive && source.isPublished &&
		(steering.isRestoring(now) || source.NeedsKeyframe(now, &source.Layers[0])) {
		limit = mergeLimits(limit, ComputeScreenKeyframeLimit(steering.estimator.GetEstimate()))
	}
	if mergeLimits(limit, c.screenLimit) == limit || now.Sub(c.screenLimitTime) > screenLimitHoldTime {
		c.screenLimit, c.screenLimitTime = limit, now
	}
}
