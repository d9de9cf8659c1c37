package pacer

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A greedy, bursty sender whose estimate jumps at random must stay within 110%
// in every window, by a direct sum, and must still get most of the estimate.
func TestLimiterBoundsEveryWindow(t *testing.T) {
	const stepCount, windowSteps = 60_000, 2000
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		var limiter Limiter
		sentBytes, estimatedBytes := make([]float64, stepCount+1), make([]float64, stepCount+1)
		estimate, reported, idleSteps, activeBytes := bwe.MinEstimate, bwe.MinEstimate, 0, 0.0
		for step := range stepCount {
			now := eventloop.Time(1e18).Add(time.Duration(step) * time.Millisecond)
			if random.IntN(700) == 0 {
				estimate = bwe.MinEstimate.Scale(math.Pow(100, random.Float64()))
			}
			if idleSteps--; random.IntN(5000) == 0 {
				idleSteps = random.IntN(3000)
			}
			sentBytes[step+1] = sentBytes[step]
			for size := 100 + random.IntN(1100); idleSteps <= 0 && limiter.GetHeadroom(now) >= size; {
				reported = estimate
				limiter.ReportEstimate(now, reported)
				limiter.Charge(now, size)
				sentBytes[step+1] += float64(size)
			}
			estimatedBytes[step+1] = estimatedBytes[step] + float64(reported)/8000
			if idleSteps <= 0 {
				activeBytes += float64(estimate) / 8000
			}
		}
		for end := windowSteps; end <= stepCount; end++ {
			start := end - windowSteps
			if ratio := (sentBytes[end] - sentBytes[start]) / (estimatedBytes[end] - estimatedBytes[start]); ratio > 1.1 {
				t.Fatalf("seed %d: window ending at %d ms carries %.3f of the estimate", seed, end, ratio)
			}
		}
		if share := sentBytes[stepCount] / activeBytes; share < 1 {
			t.Errorf("seed %d: expected at least the whole estimate, actual %.3f", seed, share)
		}
	}
}

func TestPacerDrainsAtBitrate(t *testing.T) {
	var pacer Pacer
	pacer.Charge(0, 1000, 800*bwe.Kbps)
	pacer.Charge(0, 1000, 400*bwe.Kbps)
	if actual := pacer.GetBacklog(eventloop.Time(5 * time.Millisecond)); actual != 25*time.Millisecond {
		t.Errorf("GetBacklog: expected 25ms, actual %v", actual)
	}
}
