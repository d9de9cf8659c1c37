package beacon

import (
	"cmp"
	"reflect"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const second, lag = eventloop.Time(time.Second), eventloop.Time(videoTermLag)

func TestRaise(t *testing.T) {
	type audioAndVideo [2]eventloop.Time
	const margin = eventloop.Time(maxCaptureError)
	healthy, stale := Term{10 * second, 20 * second}, Term{10 * second, 15 * second}
	for name, test := range map[string]struct {
		evidence Evidence
		// Zero terms are healthy.
		standby, cluster, roster Term
		expected                 audioAndVideo
	}{
		"nothing has flowed in this term": {
			evidence: Evidence{SilenceTime: 9 * second, PictureTime: 8 * second},
			expected: audioAndVideo{9 * second, 8*second - margin},
		},
		"senders that were heard in this term may fall silent": {
			evidence: Evidence{SilenceTime: 11 * second, MicrophonesTime: 11 * second, PictureTime: 11 * second},
			expected: audioAndVideo{20 * second, 20*second - lag},
		},
		"speech confirms no later audio while a microphone is missing": {
			evidence: Evidence{SpeechTime: 11 * second}, expected: audioAndVideo{11 * second, 0},
		},
		"speech that may have been captured before the term confirms nothing": {
			evidence: Evidence{SpeechTime: 10*second + second/10, MicrophonesTime: 11 * second},
			expected: audioAndVideo{10*second - 1, 0},
		},
		"speech confirms audio once every microphone has been heard": {
			evidence: Evidence{SpeechTime: 11 * second, MicrophonesTime: 11 * second},
			expected: audioAndVideo{20 * second, 0},
		},
		"a rejoin confirms nothing while a sender is missing": {
			evidence: Evidence{RejoinTime: 11 * second, WasSenderMissing: true},
		},
		"a tile that stays paused costs one rejoin a term": {
			evidence: Evidence{RejoinTime: 11 * second}, expected: audioAndVideo{20 * second, 20*second - lag},
		},
		"the term does not confirm a listed tile": {
			evidence: Evidence{RejoinTime: 11 * second, PictureTime: 19 * second, ListedTime: 17 * second},
			expected: audioAndVideo{20 * second, 17 * second},
		},
		"a rejoin of an earlier term confirms nothing": {
			evidence: Evidence{RejoinTime: 9 * second}, expected: audioAndVideo{9 * second, 9 * second},
		},
		"the term does not confirm video that has stopped altogether": {
			evidence: Evidence{RejoinTime: 11 * second, PictureTime: 12 * second, IsVideoStopped: true},
			expected: audioAndVideo{20 * second, 12*second - margin},
		},
		"only media counts while a standby is silent": {
			evidence: Evidence{SilenceTime: 17 * second, PictureTime: 11 * second}, standby: stale,
			expected: audioAndVideo{17 * second, 15*second - lag},
		},
		"frames that were sent into a failing network do not count": {
			evidence: Evidence{SilenceTime: 20 * second, PictureTime: 19 * second, DeliveryTerm: stale},
			expected: audioAndVideo{20 * second, 15*second - margin},
		},
		"silence needs a proof of the roster": {
			evidence: Evidence{SilenceTime: 20 * second, PictureTime: 19 * second}, roster: stale,
			expected: audioAndVideo{15 * second, 19*second - margin},
		},
		"a rejoin waives the proofs that were already missing": {
			evidence: Evidence{RejoinTime: 16 * second}, standby: stale, roster: stale,
			expected: audioAndVideo{20 * second, 20*second - lag},
		},
		"silence after a waiver needs the remaining proofs": {
			evidence: Evidence{RejoinTime: 16 * second, SilenceTime: 20 * second}, roster: stale,
			cluster: Term{10 * second, 18 * second}, expected: audioAndVideo{18 * second, 18*second - lag},
		},
		"a rejoin waives no proof that is lost later": {
			evidence: Evidence{RejoinTime: 16 * second}, standby: stale, cluster: Term{10 * second, 18 * second},
			expected: audioAndVideo{18 * second, 18*second - lag},
		},
	} {
		test.evidence.Term, test.evidence.ListedTime = healthy, cmp.Or(test.evidence.ListedTime, eventloop.Never)
		test.evidence.DeliveryTerm = cmp.Or(test.evidence.DeliveryTerm, healthy)
		var watermarks Watermarks
		watermarks.Raise(&test.evidence, &Proof{
			Ownership: []Term{cmp.Or(test.standby, healthy), cmp.Or(test.cluster, healthy)},
			Roster:    cmp.Or(test.roster, healthy),
		})
		actual := audioAndVideo{watermarks.Audio, watermarks.Video}
		if actual != test.expected {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}

func TestSilenceAfterAnInterruptionAssumesLostSpeech(t *testing.T) {
	const startTime = 10 * second
	for name, test := range map[string]struct {
		evidence Evidence
		expected time.Duration
	}{
		"start of the term":       {Evidence{SilenceTime: startTime + second/10}, maxLostSpeech},
		"silence":                 {Evidence{SilenceTime: startTime + second}, maxLostSpeech},
		"speech before the term":  {Evidence{SilenceTime: startTime + second, SpeechTime: startTime - 1}, maxLostSpeech},
		"only speech":             {Evidence{SpeechTime: startTime - 1}, 0},
		"speech in the term":      {Evidence{SilenceTime: startTime + second, SpeechTime: startTime}, 0},
		"rejoin in the term":      {Evidence{SilenceTime: startTime + second, RejoinTime: startTime}, 0},
		"end of lostSpeechPeriod": {Evidence{SilenceTime: startTime.Add(lostSpeechPeriod)}, 0},
	} {
		term := Term{startTime, 20 * second}
		test.evidence.Term, test.evidence.DeliveryTerm = term, term
		var watermarks Watermarks
		watermarks.Raise(&test.evidence, &Proof{Ownership: []Term{term}, Roster: term})
		if watermarks.LostSpeech != test.expected {
			t.Errorf("%s: expected LostSpeech %s, actual %s", name, test.expected, watermarks.LostSpeech)
		}
	}
}

func TestSpeechOfOneSectionDoesNotCoverTheSpeakerOfAnother(t *testing.T) {
	term := Term{second, 20 * second}
	evidence := Evidence{Term: term, DeliveryTerm: term, SpeechTime: term.End, SectionTimes: []eventloop.Time{10 * second}, SpeechLimit: 10 * second}
	var watermarks Watermarks
	if watermarks.Raise(&evidence, &Proof{Ownership: []Term{term}, Roster: term}); watermarks.Audio != evidence.SpeechLimit {
		t.Errorf("expected the audio watermark at the section's last report, %v, actual %v", evidence.SpeechLimit, watermarks.Audio)
	}
}

func TestGapStartsNewTerm(t *testing.T) {
	term := Term{second, 2 * second}
	for _, step := range []struct {
		at       eventloop.Time
		expected Term
	}{{3 * second, Term{second, 3 * second}}, {0, Term{second, 3 * second}}, {5 * second, Term{5 * second, 5 * second}}} {
		term.Extend(step.at, time.Second)
		if term != step.expected {
			t.Fatalf("after evidence at %v: expected %v, actual %v", step.at, step.expected, term)
		}
	}
}

func TestAgesSaturate(t *testing.T) {
	var parsed Beacon
	err := parsed.Parse((&Beacon{AudioAge: time.Hour, VideoAge: -time.Second}).Append(nil))
	if err != nil || parsed.AudioAge != 65535*time.Millisecond || parsed.VideoAge != 0 {
		t.Errorf("expected ages of 65.535s and 0s, actual %+v with error %v", parsed, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add((&Beacon{SendMillis: 7, AudioAge: time.Second, HasSpeech: true, Tiles: []Tile{{1, 19}}}).Append(nil))
	f.Add(make([]byte, headerSize+1))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second Beacon
		if first.Parse(payload) != nil {
			return
		}
		err := second.Parse(first.Append(nil))
		if err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("round trip of %+v yields %+v with error %v", first, second, err)
		}
	})
}
