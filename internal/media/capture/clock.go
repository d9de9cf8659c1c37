package capture

import (
	"time"

	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// minClockStep is the least disagreement of a sender's two clocks that counts as a step of its wall clock.
	minClockStep = 100 * time.Millisecond
	// A rise of the offset by over maxOffsetRise means that the sender's clock was set.
	maxOffsetRise = 5 * time.Second
	// After maxUnwrapGap without a timestamp, the next is unwrapped by the elapsed time. Video timestamps become ambiguous after 6.6 h.
	maxUnwrapGap = time.Hour
)

// SenderClock relates a sender's wall clock to the node's. All of the sender's
// streams share it, which is what preserves lip sync.
type SenderClock struct {
	// Offset is the node's time less the sender's.
	Offset   time.Duration
	IsOffset bool
	// Correction undoes the steps of the sender's wall clock.
	Correction time.Duration
	// latestStep is the latest part of Correction, and offsetBeforeStep the Offset at that time.
	latestStep, offsetBeforeStep time.Duration
}

// correctStep takes a report whose timestamp is step ahead of its time, and that has taken delay by that time.
// It returns the change of Correction.
func (c *SenderClock) correctStep(step, delay time.Duration) (change time.Duration) {
	switch {
	case step.Abs() <= minClockStep:
	case (step + c.latestStep).Abs() <= minClockStep/2:
		// This stream's reports agree without latestStep, so only another stream's RTP clock had stepped.
		change, c.latestStep, c.Offset = -c.latestStep, 0, c.offsetBeforeStep
	case (delay - step).Abs() < delay.Abs():
		// The arrival suggests that the wall clock has stepped, but a queue looks the same.
		change, c.latestStep, c.offsetBeforeStep = step, step, c.Offset
	}
	c.Correction += change
	return change
}

// HandleReport keeps the offset of the fastest report. It creeps upwards, by
// more than clocks drift, and restarts if the sender's clock is set.
func (c *SenderClock) HandleReport(sendTime, senderTime eventloop.Time) {
	offset := sendTime.Sub(senderTime)
	if !c.IsOffset || offset-c.Offset > maxOffsetRise {
		c.Offset, c.IsOffset = offset, true
	}
	c.Offset = min(offset, c.Offset+200*time.Microsecond)
}

// Clock maps one stream's RTP timestamps to capture times on the node's
// clock: by sender reports, and until the first one, by the fastest arrival.
type Clock struct {
	Sender     *SenderClock
	Rate       int64
	Timestamps rtppacket.Unwrapper
	// timestampTime is when the latest timestamp was sent.
	timestampTime eventloop.Time
	// AnchorTime is on the sender's clock if HasReport, and otherwise on the node's.
	AnchorTime      eventloop.Time
	AnchorTimestamp int64
	// AnchorShift is the part of AnchorTime that ShiftAnchor has added since the anchor was set.
	AnchorShift time.Duration
	HasReport   bool
	// IsInherited means that the report is from a replica, so that only packets can bound the sender's offset.
	IsInherited bool
	// FirstReportedTimestamp is the lowest timestamp whose capture time was first computed from a report.
	FirstReportedTimestamp int64
}

func (c *Clock) unwrapTimestamp(sendTime eventloop.Time, timestamp uint32) int64 {
	if gap := sendTime.Sub(c.timestampTime); c.timestampTime != 0 && gap > maxUnwrapGap {
		c.Timestamps.Advance(rtppacket.ConvertToTicks(gap-maxUnwrapGap, c.Rate))
	}
	c.timestampTime = sendTime
	return c.Timestamps.UnwrapTimestamp(timestamp)
}

// HandlePacket unwraps the timestamp of a packet that was sent no later than SendTime.
func (c *Clock) HandlePacket(sendTime eventloop.Time, timestamp uint32) int64 {
	unwrapped := c.unwrapTimestamp(sendTime, timestamp)
	if !c.HasReport && (c.AnchorTime == 0 || sendTime < c.GetCaptureTime(unwrapped)) {
		c.AnchorTime, c.AnchorTimestamp, c.AnchorShift = sendTime, unwrapped, 0
	}
	if earliness := c.GetCaptureTime(unwrapped).Sub(sendTime); c.IsInherited && (earliness > 0 || !c.Sender.IsOffset) {
		c.Sender.Offset, c.Sender.IsOffset = c.Sender.Offset-earliness, true
	}
	return unwrapped
}

// HandleReport takes a sender report that was sent no later than sendTime.
func (c *Clock) HandleReport(sendTime eventloop.Time, info rtppacket.SenderInfo) {
	if !c.HasReport {
		c.FirstReportedTimestamp = c.Timestamps.GetHighest() + 1
	}
	reportTime, timestamp := info.NTPTime.ToTime().Add(c.Sender.Correction), c.unwrapTimestamp(sendTime, info.Timestamp)
	var change time.Duration
	if c.HasReport {
		// Only two reports show a step, since AnchorShift is an estimate.
		localTime := reportTime.Add(c.Sender.Offset)
		change = c.Sender.correctStep(c.GetCaptureTime(timestamp).Sub(localTime)-c.AnchorShift, sendTime.Sub(localTime))
	}
	c.AnchorTime, c.AnchorTimestamp, c.AnchorShift, c.HasReport, c.IsInherited = reportTime.Add(change), timestamp, 0, true, false
	if change == 0 {
		c.Sender.HandleReport(sendTime, c.AnchorTime)
	}
}

// ShiftAnchor adds step to the stream's capture times until the anchor is next set.
func (c *Clock) ShiftAnchor(step time.Duration) {
	c.AnchorTime, c.AnchorShift = c.AnchorTime.Add(step), c.AnchorShift+step
}

// GetCaptureTime returns the time of an unwrapped timestamp on the node's clock.
func (c *Clock) GetCaptureTime(timestamp int64) eventloop.Time {
	captureTime := c.AnchorTime.Add(rtppacket.ConvertToDuration(timestamp-c.AnchorTimestamp, c.Rate))
	if c.HasReport {
		return captureTime.Add(c.Sender.Offset)
	}
	return captureTime
}

// GetTimestamp is the inverse of GetCaptureTime.
func (c *Clock) GetTimestamp(captureTime eventloop.Time) int64 {
	return c.AnchorTimestamp + rtppacket.ConvertToTicks(captureTime.Sub(c.GetCaptureTime(c.AnchorTimestamp)), c.Rate)
}
