package recording

import (
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/recording/webm"
)

// maxFrameInterval is the longest time between a camera's frames that is no gap. An idle screen sends none.
const maxFrameInterval = 500 * time.Millisecond

type videoState struct {
	// slot has carried the latest keyframe.
	slot int
	// frameTime is that of the latest frame.
	frameTime time.Duration
}

// writeVideo takes a frame that was captured at captureTime.
func (t *track) writeVideo(captureTime time.Duration, frame *client.ReceivedVideo) error {
	if frame.IsKeyframe {
		t.video.slot = frame.Slot
	} else if t.writer == nil || frame.Slot != t.video.slot {
		return nil
	}
	// A frame from the node's cache may be dated before its predecessor, and later ones reference it.
	frameTime := max(captureTime.Truncate(time.Millisecond), t.endTime)
	if t.addStall(frameTime); t.openGap == GapNoMedia {
		t.setOpenGap(frameTime, "")
	}
	t.video.frameTime = frameTime
	return t.writeFrame(webm.Frame{Time: frameTime, Duration: time.Millisecond, IsKeyframe: frame.IsKeyframe, Data: frame.Data})
}

// addStall lists the time from a playing camera's latest frame until now, if that is too long.
func (t *track) addStall(now time.Duration) {
	if t.Source == SourceCamera && t.writer != nil && t.openGap == "" && now-t.video.frameTime > maxFrameInterval {
		t.Gaps = addGap(t.Gaps, t.video.frameTime, now, GapNoMedia)
	}
}
