package bwe

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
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
