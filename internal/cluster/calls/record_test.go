package calls

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// testCall has two tiles, and takes one sample a second over TCP.
type testCall struct {
	Call
	recorder Recorder
	now      eventloop.Time
}

func startTestCall() *testCall {
	c := &testCall{Call: Call{MemberRegion: "in"}, now: 1}
	c.recorder = NewRecorder(&c.Record)
	c.recorder.Start(Node{"sfu-1", "eu"}, 1, false)
	c.Record.SessionCount = 1
	return c
}

func (c *testCall) addSamples(count int, isOut bool) {
	for range count {
		sample := quality.Sample{TileTime: 2000}
		if sample.TransportTimes[quality.TransportTCP] = 1000; isOut {
			sample.OutageTime, sample.StalledTime, sample.CauseTimes[quality.CauseDownlink] = 1000, 2000, 2000
		}
		c.now = c.now.Add(time.Second)
		c.recorder.AddSample(c.now, &sample, isOut)
	}
}

func TestOutageIncludesTheTimeBetweenTwoSessions(t *testing.T) {
	c := startTestCall()
	c.addSamples(10, false)
	c.addSamples(1, true)
	c.now, c.Record.SessionCount = c.now.Add(3*time.Second), 2
	c.addSamples(6, false)
	summary := c.Summarize()
	if summary.Cause != CauseOutage || len(summary.Findings) != 1 || *summary.OutageMillis != 4000 || *summary.VideoStall != 0.2 || summary.RejoinCount != 1 {
		t.Errorf("expected one outage of 4 s in 20 s with one rejoin, actual %+v", summary)
	}
	if *summary.Transport != "tcp" || summary.Region != "in" || summary.NodeRegion != "eu" {
		t.Errorf("expected tcp from in to eu, actual %+v", summary)
	}
}

func TestSilenceAtTheEndIsNoStall(t *testing.T) {
	c := startTestCall()
	c.addSamples(10, false)
	c.addSamples(30, true)
	if summary := c.Summarize(); summary.Cause != CauseOutage || *summary.VideoStall != 0 || summary.MeasuredMillis != 10_000 {
		t.Errorf("expected a vanished member after 10 s without stall, actual %+v", summary)
	}
}

func TestMeasuredLossOutranksATimeout(t *testing.T) {
	c := startTestCall()
	c.addSamples(10, false)
	c.Record.Sample.Uplink = quality.LinkSample{SentCount: 1000, ReceivedCount: 900}
	c.addSamples(30, true)
	if summary := c.Summarize(); summary.Cause != CauseUplink || len(summary.Findings) != 2 {
		t.Errorf("expected the uplink's loss, and then the silence, actual %+v", summary)
	}
}

func TestFailoverGapIsNilUntilItIsMeasured(t *testing.T) {
	c := startTestCall()
	c.addSamples(10, false)
	c.recorder.Inherit(Node{"sfu-2", "eu"}, c.now.Add(300*time.Millisecond), c.now)
	if summary := c.Summarize(); summary.FailoverGapMillis != nil || summary.Cause != CauseFailover {
		t.Errorf("expected a failover without a gap before the nomination, actual %+v", summary)
	}
	c.recorder.HandleNomination(c.now.Add(400 * time.Millisecond))
	if gapMillis := getOrZero(c.Summarize().FailoverGapMillis); gapMillis != 400 {
		t.Errorf("the gap is %d ms, expected 400", gapMillis)
	}
}

func TestCPULimitedIsNilUnlessTheClientHasMeasuredIt(t *testing.T) {
	for _, isUnmeasured := range []bool{false, true} {
		c := startTestCall()
		c.addSamples(10, false)
		c.recorder.HandlePlayback(1, protocol.Playback{AudioMillis: 1000, IsCPUUnmeasured: isUnmeasured})
		if share := c.Summarize().Client.CPULimited; (share == nil) != isUnmeasured {
			t.Errorf("CPULimited is %v with IsCPUUnmeasured %t", share, isUnmeasured)
		}
	}
}
