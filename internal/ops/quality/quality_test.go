package quality

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// addSeconds records count seconds with one tile, which is paused or stalled for the given reasons.
func (r *Recorder) addSeconds(count int, uplinkLossRate float64, pauseReason, stallReason protocol.PauseReason) {
	for range count {
		r.loop.RunFor(SampleInterval)
		samples := Samples{Duration: SampleInterval, Count: 1, RTTMillisSum: 40}
		samples.Downlink.AddSample(100_000, 0, 2*bwe.Mbps)
		samples.Uplink.AddSample(50_000, uplinkLossRate, 0)
		samples.AddTile(pauseReason, stallReason)
		r.AddSamples(&samples)
	}
}

func newTestRecorder() *Recorder {
	return NewRecorder(eventloop.New(1), &Record{IsComplete: true}, NewHistograms())
}

func TestRecordNamesTheMainCause(t *testing.T) {
	for expected, recordCall := range map[string]func(*Recorder){
		"No media was measured": func(*Recorder) {},
		"Nothing noticeably limited": func(r *Recorder) {
			r.addSeconds(100, 0, "", "")
			r.AddSamples(&Samples{DisconnectedCount: 30}) // The browser was closed.
		},
		"connection was down for 20%": func(r *Recorder) {
			r.AddSamples(&Samples{DisconnectedCount: 20})
			r.addSeconds(80, 0, "", "")
		},
		"30% of the time: the downlink is too slow": func(r *Recorder) {
			r.addSeconds(50, 0.05, "", "")
			r.addSeconds(20, 0, protocol.PauseSender, "")
			r.addSeconds(15, 0, protocol.PauseDownlink, "")
			r.addSeconds(15, 0, "", protocol.PauseDownlink)
		},
		"uplink was too slow for video for 20%": func(r *Recorder) {
			slow := &Samples{Count: 20}
			for range 20 {
				slow.Uplink.AddSample(15_000, 0, 120_000)
			}
			r.AddSamples(slow)
			r.addSeconds(80, 0, "", "")
		},
		"The uplink loses 5%": func(r *Recorder) { r.addSeconds(100, 0.05, "", "") },
		"lacked the CPU to send full video for 100%": func(r *Recorder) {
			r.addSeconds(100, 0, "", "")
			r.HandleClientReport(protocol.ClientQuality{CPULimitedMillis: math.MaxUint64, StalledMillis: math.MaxUint64})
		},
		"Playback had gaps": func(r *Recorder) {
			r.addSeconds(100, 0, "", "")
			r.HandleClientReport(protocol.ClientQuality{AudioMillis: 100, ConcealedMillis: 10})
		},
	} {
		recorder := newTestRecorder()
		recordCall(recorder)
		summary := recorder.EndCall()
		_, err := json.Marshal(summary)
		if err != nil || !strings.Contains(summary.Cause, expected) {
			t.Errorf("cause is %q with error %v, expected it to contain %q", summary.Cause, err, expected)
		}
	}
}

func TestNextOwnerContinuesTheRecordOnItsOwnClock(t *testing.T) {
	first := newTestRecorder()
	first.addSeconds(10, 0, "", protocol.PauseSender)
	first.HandleClientReport(protocol.ClientQuality{JoinMillis: 400})
	next := NewRecorder(eventloop.New(eventloop.Time(time.Hour)), new(*first.record), NewHistograms())
	next.HandleTakeover(next.loop.Now().Add(-300 * time.Millisecond))
	next.HandleNomination()
	next.addSeconds(30, 0, "", "")
	next.HandleNomination()
	next.HandleClientReport(protocol.ClientQuality{JoinMillis: 400})
	summary, histograms := next.EndCall(), next.histograms
	if summary.DurationMillis != 40_000 || *summary.VideoStall != 0.25 || summary.FailoverGapMillis != 300 ||
		*summary.Downlink.Bitrate != 800_000 || summary.Uplink.Estimate != nil {
		encoded, _ := json.Marshal(summary)
		t.Errorf("summary is %s, expected 40 s at 800 kbps, 25%% stall and a gap of 300 ms", encoded)
	}
	if histograms.NodeJoinTime.Count+histograms.ClientJoinTime.Count != 0 ||
		histograms.FailoverGap.GetBuckets()[0.3] != 1 ||
		histograms.NodeStall.GetBuckets()[0.2] != 0 || histograms.NodeStall.GetBuckets()[0.5] != 1 {
		t.Errorf("histograms are %+v, expected one gap, one stall and no second join", histograms)
	}
}
