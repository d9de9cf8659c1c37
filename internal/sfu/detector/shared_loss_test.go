package detector

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

func TestLossIsSharedOnlyIfManySessionsHaveIt(t *testing.T) {
	for _, test := range []struct {
		sessionCount, lossyCount uint64
		expected, isLasting      bool
	}{
		{2, 1, false, false}, {2, 2, true, false}, {5, 3, false, false}, {180, 60, false, false}, {180, 90, true, true},
	} {
		var loss SharedLoss
		now, totals := startTime, LossReports{TotalCount: 100_000}
		for range lossWindowTicks {
			loss.HandleTotals(now, totals)
			now = now.Add(liveness.TickInterval)
		}
		totals.TotalCount, totals.UnusualCount = totals.TotalCount+test.sessionCount, test.lossyCount
		loss.HandleTotals(now, totals)
		actual := loss.IsRecent(now)
		if actual != test.expected || loss.IsRecent(now.Add(sharedLossMemory)) ||
			loss.IsRecent(now.Add(coincidenceMemory)) != test.isLasting {
			t.Errorf("%+v: actual %t with state %+v", test, actual, loss)
		}
	}
}
