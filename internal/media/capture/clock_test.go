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

// The audio's RTP clock steps, and its report waits for about as long, which resembles a step of the wall clock.
func TestQueuedStepOfOneStreamsTimestampsMovesNoOtherStream(t *testing.T) {
	const step = 250 * time.Millisecond
	for _, queueDelay := range []time.Duration{130 * time.Millisecond, 170 * time.Millisecond, 400 * time.Millisecond} {
		sender := &SenderClock{}
		audio, video := &Clock{Sender: sender, Rate: profile.AudioClockRate}, &Clock{Sender: sender, Rate: profile.VideoClockRate}
		sendReport := func(clock *Clock, elapsed, lead, delay time.Duration) (captureError time.Duration) {
			reportTime, ticks := clockTestStart.Add(elapsed), rtppacket.ConvertToTicks(elapsed+lead, clock.Rate)
			clock.HandleReport(reportTime.Add(delay), rtppacket.SenderInfo{NTPTime: rtppacket.ConvertToNTP(reportTime), Timestamp: uint32(ticks)})
			return clock.GetCaptureTime(clock.Timestamps.GetHighest()).Sub(reportTime).Abs()
		}
		sendReport(audio, 0, 0, 0)
		sendReport(video, 0, 0, 0)
		for index, delay := range []time.Duration{queueDelay, queueDelay, 0} {
			elapsed := time.Duration(index+1) * time.Second
			audioError, videoError := sendReport(audio, elapsed, step, delay), sendReport(video, elapsed, 0, delay)
			if videoError > 5*time.Millisecond || delay == 0 && audioError > 5*time.Millisecond {
				t.Errorf("report %d with a queue of %v: video is off by %v and audio by %v", index, queueDelay, videoError, audioError)
			}
		}
	}
}
