package recording

import (
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/recording/webm"
)

// maxPictureError is how much earlier than its sender's node the recorder may date a picture.
const maxPictureError = 150 * time.Millisecond

type videoState struct {
	// slot has carried the latest keyframe, if hasKeyframe.
	slot        int
	hasKeyframe bool
	// pictureTime is that of the first picture since the source came on, or 0.
	pictureTime time.Duration
	cadence     activity.Cadence
}

// writeVideo takes a decodable frame that was captured at captureTime.
func (t *track) writeVideo(captureTime time.Duration, frame *client.ReceivedVideo) error {
	video := &t.video
	// A frame from the node's cache may be dated before its predecessor, and later ones reference it.
	frameTime, previousEnd := max(captureTime.Truncate(time.Millisecond), t.endTime), t.endTime
	if !video.cadence.AddPicture(client.Time(frameTime)+1, activity.RecorderTolerance) {
		previousEnd = frameTime
	}
	t.written.addPeriod(previousEnd, frameTime+time.Millisecond)
	if video.pictureTime == 0 {
		video.pictureTime = frameTime + 1
	}
	return t.writeFrame(webm.Frame{Time: frameTime, Duration: time.Millisecond, IsKeyframe: frame.IsKeyframe, Data: frame.Data})
}

// findIdleStart returns from when the file shows the picture of a period in which the video has not changed, or its end.
func (t *track) findIdleStart(idle period, followsFrame bool) time.Duration {
	if !followsFrame && t.video.pictureTime != 0 {
		return max(idle.start, t.video.pictureTime)
	}
	if index := t.written.findFirst(idle.start - maxPictureError); followsFrame && index < len(t.written) {
		if latest := t.written[index]; latest.end < idle.start-proofTolerance {
			// The file may have the last picture but one. The gap includes the time of the last.
			return idle.start + proofTolerance
		}
		return max(idle.start, t.written[index].start)
	}
	return idle.end
}
