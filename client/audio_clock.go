package client

import (
	"cmp"
	"time"
)

const (
	// An Opus packet lasts minAudioDuration to maxAudioDuration. Receivers take shorter ones for duplicates.
	minAudioDuration = 10 * time.Millisecond
	maxAudioDuration = 120 * time.Millisecond
	// maxCaptureJitter is how far the application's CaptureTime can be off and still continue the previous frame.
	maxCaptureJitter = 10 * time.Millisecond
	// maxAudioLag is how late a frame without a CaptureTime can be and still continue the previous one.
	// A higher value tolerates more jitter in the application, and lets a short pause shift audio against video by as much.
	maxAudioLag = 120 * time.Millisecond
	// Frames that lead the clock by over maxAudioLead throughout audioLeadTimeout follow a backlog.
	// The first frame of a regular batch has no such lead, whatever the batch's length.
	maxAudioLead     = 60 * time.Millisecond
	audioLeadTimeout = time.Second
)

// audioClock assigns capture times that are exactly one frame apart during continuous audio.
// A receiver discards a frame whose RTP timestamp overlaps the previous one, and conceals each gap.
type audioClock struct {
	// nextTime is the end of the previous frame, or 0 before the first.
	nextTime Time
	// syncTime is when a frame last led the clock by at most maxAudioLead, or had the application's CaptureTime.
	syncTime Time
}

// removeLead moves the next capture time back to now if a lead has lasted for audioLeadTimeout, and returns that lead, or 0.
// The caller must advance the RTP clock by as much, so that the timestamps stay continuous.
func (c *audioClock) removeLead(requestedTime, now Time) time.Duration {
	lead := c.nextTime.Sub(now)
	if requestedTime != 0 || lead <= maxAudioLead {
		c.syncTime = now
	}
	if now.Sub(c.syncTime) < audioLeadTimeout {
		return 0
	}
	c.nextTime, c.syncTime = now, now
	return lead
}

// assignCaptureTime returns the capture time of the next frame, which lasts duration.
// requestedTime is the application's, or 0.
func (c *audioClock) assignCaptureTime(requestedTime, now Time, duration time.Duration) Time {
	isContinuous := now.Sub(c.nextTime) <= maxAudioLag
	if requestedTime != 0 {
		isContinuous = requestedTime.Sub(c.nextTime).Abs() < maxCaptureJitter
	}
	captureTime := cmp.Or(requestedTime, now)
	if isContinuous {
		captureTime = c.nextTime
	}
	c.nextTime = captureTime.Add(duration)
	return captureTime
}
