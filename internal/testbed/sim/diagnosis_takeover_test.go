package sim

import (
	"fmt"
	"testing"
)

func TestRecordCoversTheTimeBeforeATakeover(t *testing.T) {
	// The loss depends on the age of the latest replica.
	for _, faultSeconds := range []int{15, 17} {
		subject, others := diagnoseRoom(t, goodLink, "{sfu_nodes: 3}", fmt.Sprintf(`[{at: %ds, action: kill, target: "sfu:busiest"}]`, faultSeconds), nil)
		for _, call := range append(others, subject) {
			// A call without a takeover lacks up to 2 s too: its connection's setup and the present sample.
			expectFigure(t, "measuredMs", &call.MeasuredMillis, float64(call.DurationMillis-1500), 1500)
		}
	}
}
