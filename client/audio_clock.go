package client

import (
	"cmp"
	"time"
)

const (
	audioFrameDuration = 20 * time.Millisecond
	// maxAudioLag is how late a frame without a CaptureTime can be and still continue the previous one.
	// A higher value tolerates more jitter in the application, and lets a short pause shift audio against video by as much.
	maxAudioLag = 120 * time.Millisecond
)

// audioClock assigns capture times that are exactly one frame apart during continuous audio.
// A receiver discards a frame whose RTP timestamp overlaps the previous one, and conceals each gap.
type audioClock struct {
	// nextTime is the end of the previous frame, or 0 before the first.
	nextTime Time
}

// assignCaptureTime returns the capture time of the next frame. requestedTime is the application's, or 0.
func (c *audioClock) assignCaptureTime(requestedTime, now Time) Time {
	isContinuous := now.Sub(c.nextTime) <= maxAudioLag
	if requestedTime != 0 {
		isContinuous = requestedTime.Sub(c.nextTime).Abs() < audioFrameDuration/2
	}
	captureTime := cmp.Or(requestedTime, now)
	if isContinuous {
		captureTime = c.nextTime
	}
	c.nextTime = captureTime.Add(audioFrameDuration)
	return captureTime
}
