package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A screen has no fallback stream, but its frames have a second to arrive. journal/screen-stall.md has the gain of each rule.
const (
	// extraScreenSlack is how much later than a camera's a screen's frame may arrive.
	extraScreenSlack = 600 * time.Millisecond
	// Audio, fallback streams and repairs leave a screen about screenBacklogShare of a slow link.
	screenBacklogShare = 0.55
	// A backlog of minScreenBacklog bytes that needs maxScreenBacklogTime is worth a keyframe.
	minScreenBacklog     = 8000
	maxScreenBacklogTime = 850 * time.Millisecond
	// maxLowestScreenDelay ranks a large frame of the lowest layer ahead of the cameras that have a fallback stream.
	maxLowestScreenDelay = 100 * time.Millisecond
)

// needsSmallerKeyframe reports whether a screen's lowest layer is stuck behind a large frame, such as a change of scene.
// A keyframe at ingest.ScreenKeyframeShare then replaces the backlog. A screen that has sent nothing since keeps its sharper frame.
// The latest keyframe must have been much smaller than the backlog, because Chromium's do not shrink with their limit.
func (t *tile) needsSmallerKeyframe(now eventloop.Time) bool {
	if len(t.queue) < 2 || t.layer != 0 || !t.track.IsScreen() || t.queue[0].isCached {
		return false
	}
	link, byteCount := &t.receiver.downlink, t.queuedBytes-t.getSentBytes()
	transferTime := link.GetBacklog(now) + link.Estimate.Scale(screenBacklogShare).GetDuration(byteCount)
	return byteCount >= minScreenBacklog && now.Sub(t.queue[0].queueTime)+transferTime >= maxScreenBacklogTime &&
		byteCount > 2*t.track.Layers[0].KeyframeSize
}

// endsScreenBridge reports whether f, the first queued frame of a screen that is leaving its layer, would be late.
// Until then the layer continues, whatever it costs.
func (t *tile) endsScreenBridge(now eventloop.Time, f *frames.Frame) bool {
	link := &t.receiver.downlink
	return t.layer > t.target.Layer && t.track.IsScreen() && !t.queue[0].isCached &&
		link.GetSlack(now, f.CaptureTime)+extraScreenSlack < link.Estimate.GetDuration(len(f.Data))
}
