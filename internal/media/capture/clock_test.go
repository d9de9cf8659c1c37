package capture

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const clockTestStart = eventloop.Time(1_800_000_000 * time.Second)

// expectCaptureTime gives clock a report and a packet from elapsed, on a sender whose wall clock is off by step.
func expectCaptureTime(t *testing.T, clock *Clock, elapsed, step time.Duration) int64 {
	t.Helper()
	now, ticks := clockTestStart.Add(elapsed), uint32(rtppacket.ConvertToTicks(elapsed, clock.Rate))
	timestamp := clock.HandlePacket(now, ticks)
	clock.HandleReport(now, rtppacket.SenderInfo{NTPTime: rtppacket.ConvertToNTP(now.Add(step)), Timestamp: ticks})
	if difference := clock.GetCaptureTime(timestamp).Sub(now); difference.Abs() > 5*time.Millisecond {
		t.Errorf("at %v with step %v: the capture time is off by %v", elapsed, step, difference)
	}
	return timestamp
}

func TestTimestampsAdvanceAcrossHoursWithoutAPacket(t *testing.T) {
	for _, gap := range []time.Duration{2 * time.Hour, 6*time.Hour + 45*time.Minute, 30 * time.Hour} {
		clock := &Clock{Sender: &SenderClock{}, Rate: profile.VideoClockRate}
		first := expectCaptureTime(t, clock, 0, 0)
		if actual := rtppacket.ConvertToDuration(expectCaptureTime(t, clock, gap, 0)-first, clock.Rate); actual != gap {
			t.Errorf("expected timestamps %v apart, actual %v", gap, actual)
		}
	}
}

func TestStepOfTheSendersWallClockDoesNotMoveCaptureTimes(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Second, -500 * time.Millisecond, 2 * time.Second, time.Hour} {
		sender := &SenderClock{}
		audio, video := &Clock{Sender: sender, Rate: profile.AudioClockRate}, &Clock{Sender: sender, Rate: profile.VideoClockRate}
		for second, offset := range []time.Duration{0, 0, step, step} {
			expectCaptureTime(t, audio, time.Duration(second)*time.Second, offset)
			expectCaptureTime(t, video, time.Duration(second)*time.Second, offset)
		}
	}
}
