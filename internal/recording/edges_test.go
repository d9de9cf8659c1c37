package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
)

// recordPause records speech with a pause from 2 to 4 s, which a Tracker proves with timeError. The packet that was
// captured at affectedTime is delayed by delay, or lost if that is 0.
func recordPause(t *testing.T, timeError, affectedTime, delay time.Duration) []Gap {
	f := startFixture(t, speaker)
	var tracker activity.Tracker
	var delayed any
	f.runFor(4*time.Second, func() {
		if f.now < 2*time.Second || f.now >= 4*time.Second {
			audio := newAudio(1, f.now)
			f.sequence++
			audio.Sequence = f.sequence
			captureTime := audio.CaptureTime.Add(timeError)
			tracker.AddFrame(activity.Frame{Start: captureTime, End: captureTime.Add(frameInterval), Checksum: activity.ComputeChecksum(audio.Data)})
			if f.now == affectedTime {
				delayed = audio
			} else {
				f.addInput(audio)
			}
		}
		if delay != 0 && f.now == affectedTime+delay {
			f.addInput(delayed)
		}
		f.addReports(newReport(activity.Microphone, tracker.ListPeriods(startTime.Add(f.now))...))
	})
	return f.finishRecording().Tracks[0].Gaps
}

func TestLostPacketBesideAProvenPauseIsAGap(t *testing.T) {
	for _, timeError := range []time.Duration{-10 * time.Millisecond, 0, 10 * time.Millisecond} {
		for _, lostMillis := range []int64{1960, 1980, 4000, 4020} {
			gaps := recordPause(t, timeError, time.Duration(lostMillis)*time.Millisecond, 0)
			if !slices.ContainsFunc(gaps, func(gap Gap) bool {
				return gap.StartMillis <= lostMillis && gap.EndMillis >= lostMillis+20 && gap.EndMillis-gap.StartMillis <= 50
			}) {
				t.Errorf("time error %v: expected a gap around the packet of %d ms, actual %v", timeError, lostMillis, gaps)
			}
		}
	}
}

func TestRepairedPacketBesideAProvenPauseIsNoGap(t *testing.T) {
	for _, timeError := range []time.Duration{-40 * time.Millisecond, 0, 40 * time.Millisecond} {
		checkGaps(t, recordPause(t, timeError, 4*time.Second, 200*time.Millisecond))
	}
}
