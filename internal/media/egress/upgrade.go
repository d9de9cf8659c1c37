package egress

import (
	"time"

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
