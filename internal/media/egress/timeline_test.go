package egress

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A tile changes its layer before the sender's first reports, and the first layer's packets were delayed.
func TestFirstSenderReportsMisorderNoShownFrame(t *testing.T) {
	const origin = eventloop.Time(time.Hour)
	sender := &capture.SenderClock{IsOffset: true}
	newClock := func(arrivalDelay time.Duration) *capture.Clock {
		return &capture.Clock{Sender: sender, Rate: profile.VideoClockRate, AnchorTime: origin.Add(arrivalDelay)}
	}
	upper, lower, fallbackClock := newClock(140*time.Millisecond), newClock(0), newClock(0)
	sharp := &tile{receiver: &Receiver{}, slot: &videoSlot{}, queue: make([]queuedFrame, 1)}
	sharp.fallback = &tile{receiver: sharp.receiver, slot: &videoSlot{}, queue: make([]queuedFrame, 1), layer: -1}
	sharp.fallback.parent = sharp

	shownLabels := map[time.Duration]int64{}
	sendFrame := func(stream *tile, clock *capture.Clock, captureAt time.Duration) {
		now := origin.Add(time.Second)
		f := &frames.Frame{Clock: clock, Timestamp: rtppacket.ConvertToTicks(captureAt, clock.Rate)}
		f.CaptureTime = clock.GetCaptureTime(f.Timestamp)
		stream.bindTimeline(now, f)
		label := stream.labelTimestamp(now, f, f.Timestamp+stream.slot.Timeline.Offset)
		if stream.slot.Timeline.Latest = label; label&profile.HiddenTimestampBit == 0 {
			shownLabels[captureAt] = label
		}
	}
	sendFrame(sharp, upper, 100*time.Millisecond)
	sendFrame(sharp, lower, 300*time.Millisecond)
	sendFrame(sharp, lower, 400*time.Millisecond)
	for _, clock := range []*capture.Clock{upper, lower, fallbackClock} {
		clock.AnchorTime, clock.HasReport = origin, true
	}
	for _, captureAt := range []time.Duration{150 * time.Millisecond, 350 * time.Millisecond, 450 * time.Millisecond} {
		sendFrame(sharp.fallback, fallbackClock, captureAt)
	}

	if _, isShown := shownLabels[450*time.Millisecond]; !isShown {
		t.Error("the latest fallback frame is hidden, expected it to be shown")
	}
	for earlierAt, earlierLabel := range shownLabels {
		for laterAt, laterLabel := range shownLabels {
			if earlierAt < laterAt && earlierLabel >= laterLabel {
				t.Errorf("the frame of %s has timestamp %d, expected less than the %d of the frame of %s", earlierAt, earlierLabel, laterLabel, laterAt)
			}
		}
	}
}
