package recording

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/protocol"
)

func TestClockStepDiscardsOnlyListedAudio(t *testing.T) {
	const stepTime = 3 * time.Second
	for _, changesNode := range []bool{false, true} {
		for step := 10 * time.Millisecond; step <= 300*time.Millisecond; step += 10 * time.Millisecond {
			f := startFixture(t, speaker)
			f.runFor(4*time.Second, func() {
				audio := newAudio(1, f.now)
				if f.now >= stepTime {
					audio.CaptureTime = audio.CaptureTime.Add(-step)
					if changesNode {
						audio.Sequence += 1000
					}
				}
				f.addInput(audio)
			})
			track := f.finishRecording().Tracks[0]
			missingTime := time.Duration(200-f.checkTimes(track, step)) * frameInterval
			var expected []Gap
			if step > maxAudioLag {
				expected = []Gap{{(stepTime - step).Milliseconds(), (stepTime - step + missingTime).Milliseconds(), GapLost}}
			}
			if !slices.Equal(track.Gaps, expected) || (missingTime > 0) != (step > maxAudioLag) || missingTime > step+frameInterval {
				t.Errorf("step %s, changesNode %t: %s are missing and the gaps are %v, expected %v", step, changesNode, missingTime, track.Gaps, expected)
			}
		}
	}
}

func TestRepeatedAudioPacketIsStoredOnce(t *testing.T) {
	f := startFixture(t, speaker)
	f.runFor(time.Second, f.sendSpeech)
	f.addInput(newAudio(1, f.now-frameInterval))
	f.runFor(time.Second, f.sendSpeech)
	track := f.finishRecording().Tracks[0]
	if checkGaps(t, track.Gaps); f.checkTimes(track, 0) != 100 {
		t.Errorf("the file has %d packets, expected 100", f.checkTimes(track, 0))
	}
}

func TestShortSoundIsStoredUnlessItsEncoderMarksAPause(t *testing.T) {
	// These are the first bytes of Opus packets of 20 ms.
	voice, inactive, celt, dtx := []byte{0x78, 0x80}, []byte{0x78, 0}, []byte{0xf8, 0}, []byte{0xf8}
	for name, test := range map[string]struct {
		headers       [][]byte
		expectedCount int
	}{
		"voice":               {[][]byte{voice}, 1},
		"voice and its decay": {[][]byte{voice, inactive}, 2},
		"CELT":                {[][]byte{celt, celt}, 2},
		"SILK noise":          {[][]byte{inactive, inactive}, 0},
		"CELT noise":          {[][]byte{celt, dtx}, 0},
	} {
		f := startFixture(t, speaker)
		f.runFor(time.Second, f.sendSpeech)
		f.runFor(time.Second, nil)
		for _, header := range test.headers {
			f.runFor(frameInterval, func() {
				audio := newAudio(1, f.now)
				if audio.Data = append(slices.Clone(header), audio.Data[1:]...); len(header) == 1 {
					audio.Data = header
				}
				f.addInput(audio)
			})
		}
		f.runFor(time.Second, nil)
		f.addReports(newReport(activity.Microphone, newPeriod(2*time.Second, f.now)))
		if count := f.checkTimes(f.finishRecording().Tracks[0], 0) - 50; count != test.expectedCount {
			t.Errorf("%s: the file has %d packets of the sound, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestScreenAudioIsAccountedForFromTheStartOfItsShare(t *testing.T) {
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Screen: true}})
	f.runFor(200*time.Millisecond, nil)
	f.runFor(time.Second, func() {
		audio := newAudio(1, f.now)
		audio.IsScreen = true
		f.addInput(audio)
	})
	if track, expected := f.finishRecording().Tracks[1], []Period{{1000, 1200}}; !slices.Equal(track.Unproven, expected) {
		t.Errorf("the unproven periods of the %s are %v, expected %v", track.Source, track.Unproven, expected)
	}
}

func TestLateSpeechTakesTheCorrectedClockOfANewOwner(t *testing.T) {
	const latency, takeoverTime = 400 * time.Millisecond, 3 * time.Second
	for _, reportDelay := range []time.Duration{frameInterval, 300 * time.Millisecond, time.Second} {
		f := startFixture(t, speaker)
		f.runFor(time.Second, nil)
		f.runFor(4*time.Second, func() {
			audio := newAudio(1, f.now-latency)
			if f.now >= takeoverTime {
				audio.Sequence += 1000
			}
			// The SDK's timestamps follow a large step of the capture times.
			if f.now >= takeoverTime && f.now < takeoverTime+reportDelay {
				dated := newAudio(1, f.now)
				audio.CaptureTime, audio.Timestamp = dated.CaptureTime, dated.Timestamp
			}
			f.addInput(audio)
		})
		track := f.finishRecording().Tracks[0]
		if reportDelay >= reorderDelay {
			// The misdated packets are in the file by then. The gaps are their true time, and that of the discarded ones.
			checkGaps(t, track.Gaps, Gap{2600, 3000, GapLost}, Gap{3600, 4000, GapLost})
		} else if count := f.checkTimes(track, 0); count != 200 || len(track.Gaps) > 0 {
			t.Errorf("with a reportDelay of %s the file has %d packets and the gaps %v, expected 200 and none", reportDelay, count, track.Gaps)
		}
	}
}

func TestLostPacketIsAGapWhileTheFileLagsBehindTheClock(t *testing.T) {
	const stepTime, lossTime = 3 * time.Second, 4 * time.Second
	for lag := -maxAudioError; lag <= maxAudioLag; lag += 5 * time.Millisecond {
		f := startFixture(t, speaker)
		f.runFor(4*time.Second, func() {
			audio := newAudio(1, f.now)
			if f.now >= stepTime {
				audio.CaptureTime = audio.CaptureTime.Add(-lag)
			}
			if f.now != lossTime {
				f.addInput(audio)
			}
		})
		gaps, lost := f.finishRecording().Tracks[0].Gaps, (lossTime - lag + frameInterval/2).Milliseconds()
		if len(gaps) != 1 || gaps[0].StartMillis > lost || gaps[0].EndMillis < lost || gaps[0].EndMillis-gaps[0].StartMillis > 40 {
			t.Errorf("lag %s: the gaps are %v, expected one of at most 40 ms around %d ms", lag, gaps, lost)
		}
	}
}
