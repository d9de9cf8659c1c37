package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// An idle screen sends no frame, and may answer no keyframe request. So its tiles reach the present picture from the cache.

const (
	// ResumeWait is how long a paused tile waits for a shared keyframe before it demands one.
	ResumeWait = time.Second
	// SlowFrameInterval between its frames makes a source count as slow.
	SlowFrameInterval = 400 * time.Millisecond
)

// UnansweredScreenWait exceeds the time for which a screen's encoder skips frames. A source that answers requests has done so by then.
const UnansweredScreenWait = maxFrameSkipTime + 500*time.Millisecond

// idleScreenCost is the lowest limit of a screen's encoder.
const idleScreenCost = 2 * screenLimitStep

// IsIdleScreen reports whether the track is a screen that has sent no frame for ResumeWait.
func (t *Track) IsIdleScreen(now eventloop.Time) bool {
	return t.IsScreen() && now.Sub(t.FrameTime) > ResumeWait
}

// IsUplinkDelayed reports whether an outage or a frame that is still arriving explains a lack of frames.
// A keyframe may then follow.
func (t *Track) IsUplinkDelayed(now eventloop.Time) bool {
	if t.Sender == nil {
		return false
	}
	presence := &t.Sender.client.Presence
	return presence.IsUnreachable || now.Sub(presence.ReturnTime) < UnansweredScreenWait ||
		now.Sub(t.PacketTime) < ResumeWait
}

// needsNewChain reports whether a screen should send a keyframe while it is active, before the cache must drop its chain.
func (t *Track) needsNewChain(now eventloop.Time) bool {
	return t.IsScreen() && !t.IsIdleScreen(now) && t.Cache.ExceedsChainLimit(0, 0.5)
}

// IsUpperLayerIdle reports whether a screen has sent no frame for UnansweredScreenWait, and its upper layer ends with its present picture.
func (t *Track) IsUpperLayerIdle(now eventloop.Time) bool {
	upper := &t.Layers[1]
	return t.IsScreen() && now.Sub(t.FrameTime) > UnansweredScreenWait && !upper.IsBroken && upper.blockedTime == 0 && !t.LacksLastPicture(now, 1)
}

// LacksLastPicture reports whether a screen has stopped with a picture that only its other layer carries, as when an encoder skips a frame.
func (t *Track) LacksLastPicture(now eventloop.Time, layer int) bool {
	own, other := t.Layers[layer].position, t.Layers[1-layer].position
	if own.Clock == nil || other.Clock == nil || now.Sub(t.PacketTime) < screenStopTime {
		return false
	}
	tolerance := sharedKeyframeSpan
	if own.Clock.HasReport && other.Clock.HasReport {
		tolerance = frames.CaptureTolerance
	}
	return other.Clock.GetCaptureTime(other.Timestamp).Sub(own.Clock.GetCaptureTime(own.Timestamp)) > tolerance
}

// IsBetweenChanges reports whether a screen has sent no frame for SlowFrameInterval.
func (t *Track) IsBetweenChanges(now eventloop.Time) bool {
	return t.IsScreen() && now.Sub(t.FrameTime) > SlowFrameInterval
}

// limitIdleCosts forgets the bitrate of an idle screen's lowest layer, which no frame would measure again.
func (t *Track) limitIdleCosts(now eventloop.Time) {
	if t.IsScreen() && now.Sub(t.PacketTime) > UnansweredScreenWait && !t.IsSilent(now) {
		for temporal, cost := range t.Layers[0].Costs {
			t.Layers[0].Costs[temporal] = min(cost, idleScreenCost)
		}
	}
}
