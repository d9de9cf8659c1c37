package bwe

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestPolicerLowersEstimateAfterAnExternalDelay(t *testing.T) {
	const policedRate, packetSize, packetInterval = 240 * Kbps, 600, 10 * time.Millisecond
	now, estimator := eventloop.Time(time.Hour), NewBacklogEstimator(800*Kbps, 0)
	estimator.externalUntil = now.Add(externalDelayMemory)
	for sequence := range int64(400) {
		now = now.Add(packetInterval)
		estimator.HandleFeedback(now.Add(100*time.Millisecond), []PacketResult{
			{Sequence: sequence, SendTime: now, Size: packetSize, IsReceived: sequence%2 == 0, ArrivalTime: time.Duration(now)},
		})
	}
	if actual := estimator.GetEstimate(); actual > policedRate.Scale(1.2) {
		t.Errorf("expected an estimate of at most 1.2 times %d, actual %d", policedRate, actual)
	}
}

// A TCP transfer fills a queue of 300 ms beside one voice, once a second.
func TestExternalDelayDoesNotShortenTheProbeInterval(t *testing.T) {
	const duration, packetInterval = 20 * time.Second, 20 * time.Millisecond
	estimator, probeCount := NewBacklogEstimator(500*Kbps, 0), 0
	for sequence := range int64(duration / packetInterval) {
		elapsed := time.Duration(sequence) * packetInterval
		sendTime := eventloop.Time(time.Hour + elapsed)
		now, queueDelay := sendTime.Add(400*time.Millisecond), 300*time.Millisecond-(elapsed%time.Second-time.Second/2).Abs()*3/5
		estimator.HandleFeedback(now, []PacketResult{
			{Sequence: sequence, SendTime: sendTime, Size: 80 + 240*int(sequence%2), IsReceived: true, ArrivalTime: time.Duration(sendTime) + queueDelay},
		})
		if _, isDue := estimator.PollProbe(now, 196*Kbps); isDue {
			probeCount++
		}
	}
	if maxCount := int(duration / probeInterval); probeCount > maxCount {
		t.Errorf("%d probes in %v, expected at most %d", probeCount, duration, maxCount)
	}
}
