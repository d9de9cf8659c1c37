package transmit

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestStallBudgetLimitsTheRateOnlyWhileOverdrawn(t *testing.T) {
	budget := newStallBudget(0, connection.StallReplica{})
	for _, step := range []struct {
		at, stall          time.Duration
		estimate, expected bwe.Bitrate
	}{
		{0, 500 * time.Millisecond, 500 * bwe.Kbps, bwe.MaxEstimate},
		{time.Second, 2 * time.Second, 600 * bwe.Kbps, (500 * bwe.Kbps).Scale(safeRateGain)},
		{2 * time.Second, time.Hour, bwe.MinEstimate, minSafeRate},
		{30 * time.Second, 0, 0, minSafeRate},
		// The debt is bounded, and so is the credit.
		{4 * time.Minute, 0, 0, bwe.MaxEstimate},
		{time.Hour, 4 * time.Second, 2 * bwe.Mbps, (2 * bwe.Mbps).Scale(safeRateGain)},
	} {
		budget.refillCredit(eventloop.Time(step.at))
		if step.stall > 0 {
			budget.ChargeStall(step.stall, step.estimate)
		}
		// A takeover changes nothing.
		budget = newStallBudget(eventloop.Time(step.at), budget.getReplica())
		if actual := budget.GetRateLimit(); actual != step.expected {
			t.Errorf("at %s: expected a limit of %d, actual %d", step.at, step.expected, actual)
		}
	}
}
