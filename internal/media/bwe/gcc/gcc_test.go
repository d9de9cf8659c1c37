package gcc

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	packetSize       = 1000
	feedbackInterval = 50 * time.Millisecond
	rtt              = 100 * time.Millisecond
	maxQueueDelay    = 300 * time.Millisecond
)

// testPath sends at the estimate, and sends each probe, through a drop-tail bottleneck.
type testPath struct {
	*Estimator
	now, idleTime, feedbackTime eventloop.Time
	capacity                    bwe.Bitrate
	dropsFeedback               bool
	probe                       bwe.Probe
	inFlight                    []bwe.PacketResult
}

func newTestPath(capacity bwe.Bitrate) *testPath {
	return &testPath{Estimator: New(Config{StartBitrate: 300 * bwe.Kbps, MinBitrate: 30 * bwe.Kbps}), now: eventloop.Time(time.Hour), capacity: capacity}
}

func (p *testPath) runFor(duration time.Duration) {
	for end := p.now.Add(duration); p.now < end; {
		if p.probe.MinBytes <= 0 && p.probe.MinPackets <= 0 {
			p.probe, _ = p.PollProbe(p.now, 10*bwe.Mbps)
		}
		p.sendPacket()
		if p.now >= p.feedbackTime {
			p.deliverFeedback()
		}
	}
}

func (p *testPath) sendPacket() {
	result := bwe.PacketResult{SendTime: p.now, Size: packetSize, ProbeID: p.probe.ID, IsReceived: p.idleTime.Sub(p.now) < maxQueueDelay}
	if result.IsReceived {
		p.idleTime = max(p.idleTime, p.now).Add(p.capacity.GetDuration(packetSize))
	}
	result.ArrivalTime = time.Duration(p.idleTime)
	p.inFlight = append(p.inFlight, result)
	p.HandleSent(p.now, packetSize)
	p.now = p.now.Add(max(p.GetEstimate(), p.probe.Bitrate).GetDuration(packetSize))
	p.probe.MinBytes -= packetSize
	p.probe.MinPackets--
}

func (p *testPath) deliverFeedback() {
	count := 0
	for count < len(p.inFlight) && p.inFlight[count].ArrivalTime+rtt <= time.Duration(p.now) {
		count++
	}
	if !p.dropsFeedback {
		p.HandleFeedback(p.now, p.inFlight[:count])
	}
	p.inFlight, p.feedbackTime = slices.Delete(p.inFlight, 0, count), p.now.Add(feedbackInterval)
}

func (p *testPath) expectEstimate(t *testing.T, minimum, maximum bwe.Bitrate) {
	t.Helper()
	if actual := p.GetEstimate(); actual < minimum || actual > maximum {
		t.Errorf("expected an estimate from %d to %d, actual %d", minimum, maximum, actual)
	}
}

func TestInitialProbesFindTheCapacity(t *testing.T) {
	for _, capacity := range []bwe.Bitrate{500 * bwe.Kbps, 1500 * bwe.Kbps, 4 * bwe.Mbps} {
		path := newTestPath(capacity)
		path.runFor(time.Second)
		path.expectEstimate(t, capacity.Scale(0.75), capacity.Scale(1.1))
	}
}

func TestEstimateFollowsADropAndRecoversSlowly(t *testing.T) {
	path := newTestPath(4 * bwe.Mbps)
	path.runFor(5 * time.Second)
	path.capacity = 500 * bwe.Kbps
	path.runFor(5 * time.Second)
	path.expectEstimate(t, 250*bwe.Kbps, 550*bwe.Kbps)
	path.capacity = 4 * bwe.Mbps
	path.runFor(5 * time.Second)
	path.expectEstimate(t, 400*bwe.Kbps, 1500*bwe.Kbps)
	path.runFor(time.Minute)
	path.expectEstimate(t, 3*bwe.Mbps, 4400*bwe.Kbps)
}

func TestReceiverLimitCapsWithoutLoweringTheEstimate(t *testing.T) {
	path := newTestPath(4 * bwe.Mbps)
	path.runFor(2 * time.Second)
	path.SetReceiverLimit(path.now, 400*bwe.Kbps)
	path.runFor(2 * time.Second)
	path.expectEstimate(t, 400*bwe.Kbps, 400*bwe.Kbps)
	path.SetReceiverLimit(path.now, 0)
	path.expectEstimate(t, 3*bwe.Mbps, 4400*bwe.Kbps)
}

func TestEstimateBacksOffWithoutFeedback(t *testing.T) {
	path := newTestPath(4 * bwe.Mbps)
	path.runFor(2 * time.Second)
	before := path.GetEstimate()
	path.dropsFeedback = true
	path.runFor(backoffRTT - 200*time.Millisecond)
	path.expectEstimate(t, before, before)
	path.runFor(3 * time.Second)
	path.expectEstimate(t, before.Scale(0.5), before.Scale(0.52))
}
