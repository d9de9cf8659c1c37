package recording

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/recording/webm/webmtest"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

var speaker = protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Microphone: true}}

func newPeriod(start, end time.Duration) activity.Period {
	return activity.Period{Start: startTime.Add(start), End: startTime.Add(end), FollowsFrame: true}
}

// newReport returns one on a source of member 1 that has been on since the fixture's start.
func newReport(source activity.Source, periods ...activity.Period) activity.Report {
	return activity.Report{MemberID: 1, Source: source, OnTime: startTime.Add(time.Second), Periods: periods}
}

// sendSpeech numbers its packets without a step, as a node does after a long outage.
func (f *fixture) sendSpeech() {
	audio := newAudio(1, f.now)
	f.sequence++
	audio.Sequence = f.sequence
	f.addInput(audio)
}

func (f *fixture) sendScreen() {
	frame := newVideo(f.now, 180)
	frame.Source = protocol.SourceScreen
	f.addInput(frame)
}

func TestPauseIsAGapUnlessItIsProvenSilent(t *testing.T) {
	lost := newPeriod(3*time.Second, 5*time.Second)
	lost.IsLost = true
	for name, test := range map[string]struct {
		periods  []activity.Period
		expected []Gap
	}{
		"unproven": {nil, []Gap{{2000, 5000, GapLost}}},
		"proven":   {[]activity.Period{newPeriod(2*time.Second, 5*time.Second)}, nil},
		"partly":   {[]activity.Period{newPeriod(2*time.Second, 4*time.Second)}, []Gap{{4050, 5000, GapLost}}},
		"revoked":  {[]activity.Period{newPeriod(2*time.Second, 5*time.Second), lost}, []Gap{{3000, 5000, GapLost}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, speaker)
			f.runFor(time.Second, f.sendSpeech)
			f.runFor(3*time.Second, nil)
			f.addReports(newReport(activity.Microphone, test.periods...))
			f.runFor(time.Second, f.sendSpeech)
			manifest := f.finishRecording()
			checkGaps(t, manifest.Gaps)
			checkGaps(t, manifest.Tracks[0].Gaps, test.expected...)
		})
	}
}

func TestInterruptionIsListedAtTheStartAndAtTheEnd(t *testing.T) {
	f := startFixture(t, speaker)
	f.isCutOff = true
	f.runFor(4*time.Second, nil)
	f.isCutOff = false
	f.runFor(2*time.Second, f.sendSpeech)
	f.isCutOff = true
	f.runFor(20*time.Second, nil)
	manifest := f.finishRecording()
	checkGaps(t, manifest.Gaps, Gap{500, 5000, GapInterruption}, Gap{6900, 27_000, GapInterruption})
	checkGaps(t, manifest.Tracks[0].Gaps, Gap{1000, 5000, GapLost}, Gap{7000, 27_000, GapLost})
}

func TestSourceThatTheRosterShowsLateHasItsGapAndItsIdentity(t *testing.T) {
	f := startFixture(t)
	f.runFor(time.Second, f.sendSpeech)
	f.runFor(7*time.Second, func() {
		f.addReports(newReport(activity.Camera), newReport(activity.Microphone, newPeriod(2*time.Second, f.now)))
	})
	f.changeMember(protocol.ChangeJoin, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera})
	f.runFor(time.Second, f.sendMedia)
	tracks := f.finishRecording().Tracks
	if len(tracks) != 2 || tracks[0].Identity != "ada" || tracks[1].Identity != "ada" {
		t.Fatalf("the tracks are %+v, expected two of ada", tracks)
	}
	checkGaps(t, tracks[0].Gaps)
	checkGaps(t, tracks[1].Gaps, Gap{1000, 9000, GapNoMedia})
}

func TestScreenIsIdleOnlyAfterItsLastPicture(t *testing.T) {
	for name, test := range map[string]struct {
		periods  []activity.Period
		expected []Gap
	}{
		"idle":                {[]activity.Period{newPeriod(1980*time.Millisecond, 6*time.Second)}, nil},
		"frozen":              {nil, []Gap{{1981, 6000, GapNoMedia}}},
		"missed next picture": {[]activity.Period{newPeriod(2050*time.Millisecond, 6*time.Second)}, []Gap{{1981, 2050, GapNoMedia}}},
		"missed last picture": {[]activity.Period{newPeriod(3*time.Second, 6*time.Second)}, []Gap{{1981, 6000, GapNoMedia}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Screen: true}})
			f.runFor(time.Second, f.sendScreen)
			f.runFor(4*time.Second, nil)
			f.runFor(time.Second, func() {
				f.sendScreen()
				f.addReports(newReport(activity.Screen, test.periods...))
			})
			checkGaps(t, f.finishRecording().Tracks[0].Gaps, test.expected...)
		})
	}
}

func TestOneMissingPictureIsAGap(t *testing.T) {
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Camera: true}})
	f.runFor(3*time.Second, func() {
		if f.now != 2*time.Second {
			f.addInput(newVideo(f.now, 180))
		}
	})
	checkGaps(t, f.finishRecording().Tracks[0].Gaps, Gap{1981, 2020, GapNoMedia})
}

func TestShortUnprovenEdgesAreListed(t *testing.T) {
	f := startFixture(t, speaker)
	f.runFor(800*time.Millisecond, nil)
	f.runFor(time.Second, f.sendSpeech)
	f.runFor(900*time.Millisecond, nil)
	track := f.finishRecording().Tracks[0]
	checkGaps(t, track.Gaps)
	if expected := []Period{{1000, 1800}, {2800, 3700}}; !slices.Equal(track.Unproven, expected) {
		t.Errorf("the unproven periods are %v, expected %v", track.Unproven, expected)
	}
}

func TestSenderPauseBeforeTheEndOfASourceIsNoFailure(t *testing.T) {
	for delay, expected := range map[time.Duration][]Gap{
		500 * time.Millisecond: {{1981, 3520, GapOff}},
		2 * time.Second:        {{1981, 4000, GapNoMedia}, {4000, 5020, GapOff}},
	} {
		f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Camera: true}})
		f.runFor(time.Second, func() { f.addInput(newVideo(f.now, 180)) })
		f.runFor(delay, nil)
		f.pauses[protocol.Track{MemberID: 1, Source: protocol.SourceCamera}] = protocol.PauseSender
		f.updateReasons(f.now, f.members[1])
		f.runFor(frameInterval, nil)
		f.changeMember(protocol.ChangeUpdate, protocol.Member{ID: 1, Identity: "ada"})
		f.runFor(time.Second, nil)
		checkGaps(t, f.finishRecording().Tracks[0].Gaps, expected...)
	}
}

func TestMediaIsAGapUntilTheNoticeHasArrived(t *testing.T) {
	f := startFixture(t)
	later := protocol.Member{ID: 9, Identity: "bob", Publishing: protocol.Publishing{Camera: true}}
	f.addInput(client.Joined{MemberID: 5, Members: []protocol.Member{{ID: 1, Identity: "ada", Publishing: microphoneAndCamera}, later}})
	f.addInput(sdk.RecorderStatusReceived{Status: protocol.RecorderStatus{Unnotified: []protocol.MemberID{1}}})
	f.runFor(3*time.Second, f.sendMedia)
	if len(f.tiles) != 1 || f.tiles[0].MemberID != later.ID || !f.tiles[0].OmitsHistory {
		t.Errorf("the subscription is %+v, expected only member %d, without its history", f.tiles, later.ID)
	}
	f.addInput(sdk.RecorderStatusReceived{})
	// These were captured before the notice.
	f.addInput(newAudio(1, f.now-frameInterval))
	f.addInput(newVideo(f.now-100*time.Millisecond, 180))
	f.runFor(time.Second, f.sendMedia)
	for _, track := range f.finishRecording().Tracks[:2] {
		checkGaps(t, track.Gaps, Gap{1000, 4000, GapNoNotice})
		if count := f.checkTimes(track, 0); count != 50 || track.StartMillis != 4000 {
			t.Errorf("the %s has %d frames from %d ms on, expected 50 from 4000 ms on", track.Source, count, track.StartMillis)
		}
	}
}

func TestComfortNoiseIsNotWrittenBetweenSilentFrames(t *testing.T) {
	f := startFixture(t, speaker)
	f.runFor(time.Second, f.sendSpeech)
	f.runFor(4*time.Second, func() {
		// The encoder sends one or two frames at a time.
		if offset := (f.now - 2*time.Second) % (420 * time.Millisecond); offset == 400*time.Millisecond || offset == 0 && f.now > 4*time.Second {
			f.sendSpeech()
		}
	})
	f.addReports(newReport(activity.Microphone, newPeriod(2*time.Second, f.now)))
	f.runFor(time.Second, f.sendSpeech)
	track := f.finishRecording().Tracks[0]
	if checkGaps(t, track.Gaps); f.checkTimes(track, 0) != 100 {
		_, frames := webmtest.ReadFile(t, filepath.Join(f.directory.path, track.File))
		t.Errorf("%d of %d frames are not silent, expected the 100 of the speech", f.checkTimes(track, 0), len(frames))
	}
}

func TestSuccessorListsTheTimeWithoutARecorder(t *testing.T) {
	for ageMillis, expectedMillis := range map[int64]int64{3000: -3500, 65_000: -61_000} {
		f := startFixture(t, speaker)
		f.addInput(client.RoomStateChanged{State: protocol.RoomState{RecordingVersion: 7}})
		// Its predecessor has ended a minute ago, with the whole cluster.
		previous, err := createDirectory(filepath.Dir(f.directory.path), time.Now().Add(-time.Hour))
		if err == nil {
			err = previous.writeManifest(&Manifest{Room: hostileName, RecordingVersion: 7, StartTime: f.manifest.StartTime.Add(-70 * time.Second), DurationMillis: 10_000})
		}
		if err != nil {
			t.Fatal(err)
		}
		f.addInput(sdk.RecorderStatusReceived{Status: protocol.RecorderStatus{PredecessorAgeMillis: ageMillis}})
		checkGaps(t, f.finishRecording().Gaps, Gap{expectedMillis, 0, GapInterruption})
	}
}

func TestPeriodSetAgreesWithABitmap(t *testing.T) {
	const size = 64
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var sets [2]periodSet
		var bitmaps [2]uint64
		for range random.IntN(16) {
			index, start := random.IntN(2), random.IntN(size)
			end := min(start+random.IntN(12), size)
			sets[index].addPeriod(time.Duration(start), time.Duration(end))
			bitmaps[index] |= (1<<(end-start) - 1) << start
		}
		var actual uint64
		for _, rest := range sets[0].subtract(sets[1]) {
			actual |= (1<<(rest.end-rest.start) - 1) << rest.start
		}
		if expected := bitmaps[0] &^ bitmaps[1]; actual != expected {
			t.Fatalf("%v less %v is %064b, expected %064b", sets[0], sets[1], actual, expected)
		}
	}
}

func TestStartOfAStreamTakesItsCorrectedClock(t *testing.T) {
	const latency = 400 * time.Millisecond
	f := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: protocol.Publishing{Microphone: true}})
	f.runFor(time.Second, nil)
	reportTime := f.now + 100*time.Millisecond
	f.runFor(2*time.Second, func() {
		audio := newAudio(1, f.now-latency)
		if f.now < reportTime {
			audio.CaptureTime = startTime.Add(f.now)
		}
		f.addInput(audio)
	})
	if count := f.checkTimes(f.finishRecording().Tracks[0], 0); count != 100 {
		t.Errorf("%d packets are in the file, expected 100", count)
	}
}

// The pause ends with a packet before its proof has arrived.
func TestPauseInTheLastSecondIsUnproven(t *testing.T) {
	c := coverage{reasons: []reasonChange{{}}, written: periodSet{{0, 4600 * time.Millisecond}, {4800 * time.Millisecond, 5 * time.Second}}}
	getReason := func(period) GapReason { return GapLost }
	if gaps, edges := c.listGaps(5*time.Second, false, getReason); len(gaps) > 0 || !slices.Equal(edges, []Period{{4600, 4800}}) {
		t.Errorf("the gaps are %v and the unproven periods %v, expected only the unproven 4600 to 4800", gaps, edges)
	}
	c.lost.addPeriod(4600*time.Millisecond, 4800*time.Millisecond)
	if gaps, _ := c.listGaps(5*time.Second, false, getReason); !slices.Equal(gaps, []Gap{{4600, 4800, GapLost}}) {
		t.Errorf("after a reported loss the gaps are %v, expected 4600 to 4800", gaps)
	}
}

// The node and the file date a repaired packet a few milliseconds apart.
func TestRevocationForAPacketThatTheFileHasIsNoGap(t *testing.T) {
	for lostEnd, expected := range map[time.Duration][]Gap{2005 * time.Millisecond: {}, 2020 * time.Millisecond: {{2000, 2020, GapLost}}} {
		c := coverage{
			reasons: []reasonChange{{}}, written: periodSet{{0, 2 * time.Second}},
			quiet: periodSet{{1900 * time.Millisecond, 5 * time.Second}}, lost: periodSet{{1985 * time.Millisecond, lostEnd}},
		}
		if gaps, _ := c.listGaps(5*time.Second, false, func(period) GapReason { return GapLost }); !slices.Equal(gaps, expected) {
			t.Errorf("with a revocation until %v the gaps are %v, expected %v", lostEnd, gaps, expected)
		}
	}
}
