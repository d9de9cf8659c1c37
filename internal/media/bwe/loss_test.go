package bwe_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// findLowestEstimate sends 4 Mbps over a faster link for 30 s. isLost applies after the first 10 s.
func findLowestEstimate(initial bwe.Bitrate, isLost func(elapsed time.Duration) bool) bwe.Bitrate {
	const packetInterval, feedbackPackets = 2 * time.Millisecond, 25
	estimator, lowest := bwe.NewBacklogEstimator(initial, 0), initial
	var results []bwe.PacketResult
	for sequence := int64(1); time.Duration(sequence)*packetInterval < 30*time.Second; sequence++ {
		elapsed := time.Duration(sequence) * packetInterval
		isReceived := elapsed < 10*time.Second || !isLost(elapsed)
		results = append(results, bwe.PacketResult{
			Sequence: sequence, SendTime: startTime.Add(elapsed), ArrivalTime: elapsed + oneWayDelay, IsReceived: isReceived, Size: 1000,
		})
		if isReceived && len(results) >= feedbackPackets {
			estimator.HandleFeedback(startTime.Add(elapsed+2*oneWayDelay), results)
			results, lowest = nil, min(lowest, estimator.GetEstimate())
		}
	}
	return lowest
}

func TestShortOutagesAndRisingRandomLossDoNotLowerEstimate(t *testing.T) {
	const initial = 18 * bwe.Mbps
	random := rand.New(rand.NewPCG(1, 1))
	for name, isLost := range map[string]func(time.Duration) bool{
		"outages of 60 ms":  func(elapsed time.Duration) bool { return elapsed%(3100*time.Millisecond) < 60*time.Millisecond },
		"outages of 150 ms": func(elapsed time.Duration) bool { return elapsed%(3100*time.Millisecond) < 150*time.Millisecond },
		"outages of 190 ms": func(elapsed time.Duration) bool { return elapsed%(3100*time.Millisecond) < 190*time.Millisecond },
		"15% loss":          func(time.Duration) bool { return random.Float64() < 0.15 },
	} {
		if actual := findLowestEstimate(initial, isLost); actual < initial.Scale(0.99) {
			t.Errorf("%s: expected an estimate of %d, actual %d", name, initial, actual)
		}
	}
}
