package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// senderClock relates a sender's wall clock to the node's. All of the sender's
// streams share it, which is what preserves lip sync.
type senderClock struct {
	// offset is the node's time less the sender's.
	offset   time.Duration
	isOffset bool
}

// handleOffset keeps the offset of the fastest report. It creeps upwards, by
// more than clocks drift, and restarts if the sender's clock is set.
func (c *senderClock) handleOffset(offset time.Duration) {
	if !c.isOffset || offset-c.offset > 5*time.Second {
		c.offset, c.isOffset = offset, true
	}
	c.offset = min(offset, c.offset+200*time.Microsecond)
}

// ClockAnchor relates the RTP timestamps of one SSRC to its sender's wall clock.
type ClockAnchor struct {
	SSRC      uint32
	Timestamp uint32
	Time      eventloop.Time
}

const (
	// A replicated anchor is replaced once it is wrong by maxAnchorError, or so old that its timestamp could wrap.
	maxAnchorError = 4 * time.Millisecond
	maxAnchorAge   = time.Hour
	// The streams of a sender that sends no reports count as aligned after alignmentFrameCount frames,
	// by their fastest arrivals.
	alignmentFrameCount = 90
)

// StreamClock maps one stream's RTP timestamps to capture times on the node's
// clock: by sender reports, and until the first one, by the fastest arrival.
type StreamClock struct {
	sender     *senderClock
	Rate       int64
	timestamps rtppacket.Unwrapper
	// anchorTime is on the sender's clock if HasReport, and otherwise on the node's.
	anchorTime      eventloop.Time
	anchorTimestamp int64
	HasReport       bool
	// replicated is a report that agrees with the latest one. It rarely changes, so neither do the replicas.
	replicated ClockAnchor
}

// handlePacket unwraps the timestamp of a packet that was sent no later than sendTime.
func (c *StreamClock) handlePacket(sendTime eventloop.Time, timestamp uint32) int64 {
	unwrapped := c.timestamps.UnwrapTimestamp(timestamp)
	switch earliness := c.GetCaptureTime(unwrapped).Sub(sendTime); {
	case c.HasReport && (earliness > 0 || !c.sender.isOffset):
		c.sender.offset, c.sender.isOffset = c.sender.offset-earliness, true
	case !c.HasReport && (earliness > 0 || c.anchorTime == 0):
		c.anchorTime, c.anchorTimestamp = sendTime, unwrapped
	}
	return unwrapped
}

// handleReport takes a sender report, and reports whether the replicated anchor has changed.
func (c *StreamClock) handleReport(sendTime eventloop.Time, anchor ClockAnchor) (hasChanged bool) {
	previous := c.replicated
	elapsed := anchor.Time.Sub(previous.Time)
	deviation := rtppacket.ConvertToDuration(int64(int32(anchor.Timestamp-previous.Timestamp)), c.Rate) - elapsed
	hasChanged = !c.HasReport || deviation.Abs() > maxAnchorError || elapsed > maxAnchorAge
	unreported := *c
	c.setAnchor(anchor)
	c.sender.handleOffset(sendTime.Sub(anchor.Time))
	// A first report that has queued must not make later frames look newer than those already forwarded.
	// Audio is exempt, because its timestamps can stop during a mute.
	if !unreported.HasReport && unreported.anchorTime != 0 && c.Rate == profile.VideoClockRate {
		c.sender.offset -= max(0, c.GetCaptureTime(unreported.anchorTimestamp).Sub(unreported.anchorTime))
	}
	if !hasChanged {
		c.replicated = previous
	}
	return hasChanged
}

func (c *StreamClock) setAnchor(anchor ClockAnchor) {
	c.anchorTime, c.anchorTimestamp = anchor.Time, c.timestamps.UnwrapTimestamp(anchor.Timestamp)
	c.HasReport, c.replicated = true, anchor
}

// isAlignedWith reports whether the capture times of two streams of one sender can be compared.
func (s *VideoStream) isAlignedWith(other *VideoStream) bool {
	return s == other || s.Clock.HasReport && other.Clock.HasReport ||
		!s.Clock.sender.isOffset && min(s.frameCount, other.frameCount) > alignmentFrameCount
}

// GetCaptureTime converts an unwrapped timestamp to the node's clock.
func (c *StreamClock) GetCaptureTime(timestamp int64) eventloop.Time {
	captureTime := c.anchorTime.Add(rtppacket.ConvertToDuration(timestamp-c.anchorTimestamp, c.Rate))
	if c.HasReport {
		return captureTime.Add(c.sender.offset)
	}
	return captureTime
}

// GetTimestamp returns the sender's timestamp of media that is captured at now.
func (c *StreamClock) GetTimestamp(now eventloop.Time) int64 {
	return c.anchorTimestamp + rtppacket.ConvertToTicks(now.Sub(c.GetCaptureTime(c.anchorTimestamp)), c.Rate)
}
