package bwe_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestCollapseBehindPolicerIsFollowedWithinThreeRoundTrips(t *testing.T) {
	link := scenario.Link{Rate: newSteps(30*bwe.Mbps, 500*bwe.Kbps), Policer: 50 * time.Millisecond, Loss: 0.02}
	newPath(link, 2*bwe.Mbps).expectEstimate(t, collapseAt+6*oneWayDelay, 500*bwe.Kbps, 0.6, 1.3)
}

func TestEstimateRecoversPromptlyFromSpellOfHeavyLoss(t *testing.T) {
	p := newPath(scenario.Link{Rate: newSteps(2 * bwe.Mbps)}, 5*bwe.Mbps)
	p.minBitrate = 600 * bwe.Kbps
	p.loop.RunFor(collapseAt)
	p.extraLoss = 0.6
	p.loop.RunFor(4 * time.Second)
	p.extraLoss = 0
	p.expectEstimate(t, collapseAt+7*time.Second, 2*bwe.Mbps, 0.6, 1.1)
}

func TestHeavyRandomLossIsNotAPolicer(t *testing.T) {
	for _, loss := range []float64{0.3, 0.45, 0.6} {
		p := newPath(scenario.Link{Rate: newSteps(2 * bwe.Mbps)}, bwe.Mbps)
		p.loop.RunFor(collapseAt)
		p.extraLoss = loss
		for elapsed := 3 * time.Second; elapsed <= 10*time.Second; elapsed += time.Second {
			p.expectEstimate(t, collapseAt+elapsed, 2*bwe.Mbps, 0.3, 1.1)
		}
	}
}

func TestPolicerIsFollowedAfterHeavyRandomLoss(t *testing.T) {
	link := scenario.Link{Rate: newSteps(30*bwe.Mbps, 30*bwe.Mbps, 400*bwe.Kbps), Policer: 50 * time.Millisecond}
	p := newPath(link, 2*bwe.Mbps)
	p.loop.RunFor(collapseAt)
	p.extraLoss = 0.4
	p.loop.RunFor(collapseAt)
	p.extraLoss = 0
	p.expectEstimate(t, 2*collapseAt+1500*time.Millisecond, 400*bwe.Kbps, 0.6, 1.3)
}

func TestSteadyPolicerIsRarelyExceededAndItsRiseIsFound(t *testing.T) {
	const riseTime = 2 * time.Minute
	schedule := scenario.RateSchedule{{Rate: bwe.Mbps}, {At: riseTime, Rate: 3 * bwe.Mbps}}
	p := newPath(scenario.Link{Rate: schedule, Policer: 100 * time.Millisecond}, 5*bwe.Mbps)
	excessCount, wasExceeded := 0, false
	for elapsed := time.Minute; elapsed < riseTime; elapsed += 50 * time.Millisecond {
		p.loop.RunUntil(startTime.Add(elapsed))
		isExceeded := p.estimator.GetEstimate() > bwe.Mbps.Scale(1.2)
		if isExceeded && !wasExceeded {
			excessCount++
		}
		wasExceeded = isExceeded
	}
	if excessCount > 2 {
		t.Errorf("expected at most 2 estimates above the policer's rate in the second minute, actual %d", excessCount)
	}
	p.loop.RunUntil(startTime.Add(riseTime + 33*time.Second))
	if actual := p.estimator.GetEstimate(); actual < 2*bwe.Mbps {
		t.Errorf("expected at least 2 Mbps 33 s after the rise, actual %d", actual)
	}
}
