package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxPromptKeyframeTime is the transfer time up to which a keyframe delays no later base frame.
const maxPromptKeyframeTime = 120 * time.Millisecond

// wouldUpgradeStall reports whether keyframe f of a higher layer needs the link for longer than its deadline allows, on
// a playing camera tile without a fallback stream. Keyframes vary in size, so a later one often fits.
func (t *tile) wouldUpgradeStall(now eventloop.Time, f *frames.Frame) bool {
	if t.layer < 0 || f.Layer <= t.layer || t.isCovered() || t.track.IsScreen() {
		return false
	}
	link := &t.receiver.downlink
	transferTime := link.Estimate.GetDuration(len(f.Data))
	return transferTime > max(maxPromptKeyframeTime, link.GetSlack(now, f.CaptureTime)+t.backoff.GetKeyframeTolerance())
}

const (
	// A base frame that is up to maxBaseFrameDelay late leaves no gap of 200 ms.
	maxBaseFrameDelay = 60 * time.Millisecond
	// A frame younger than minLateAge is late only by distance, which no lower layer changes.
	minLateAge = 300 * time.Millisecond
	// Until collapseMemory after a queue, lateness is the allocator's concern.
	collapseMemory = time.Second
)

// recordLateness takes a frame that is being queued or repaired. Random loss on either link delays large frames most,
// so a camera tile without a fallback stream leaves a layer whose base frames are often late.
func (t *tile) recordLateness(now eventloop.Time, f *frames.Frame) {
	if f.Layer == 0 || f.Temporal > 0 || f.IsKey || f.IsScreen || now.Sub(f.CaptureTime) < minLateAge || t.fallback != nil {
		return
	}
	link := &t.receiver.downlink
	// If the sender's latency makes every frame late, a lower layer is no earlier.
	if link.GetSlack(now, now.Add(-t.track.MinFrameAge)) < 0 {
		return
	}
	if link.GetSlack(now, f.CaptureTime) < -maxBaseFrameDelay && link.Estimator.PredictQueueDelay(now) < maxDuplicateQueue &&
		now.Sub(link.Estimator.GetDrainTime()) > collapseMemory {
		t.lateness.HandleLateFrame(now, allocator.LayerCount-f.Layer)
	}
}
