package sim

import (
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// A cluster that lacks a node does not converge, so this checks only the promises.
func TestSecondStandbyProtectsWhileTheFirstStaysDead(t *testing.T) {
	t.Parallel()
	run, _, err := RunToConvergence(t.Context(), buildPlan(t, `{duration: 40s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{count: 9, size: 2, cameras: 0, links: good}], faults: [{at: 10s, action: kill, target: "sfu:busiest"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range slices.Concat(run.Check().Listed[:]...) {
		t.Error(violation)
	}
	if actual := *report.Build(run, report.Driver{Name: "sim"}).Failover.UnprotectedShare; actual > 0.06 {
		t.Errorf("unprotected share: expected at most 0.06, actual %.3f", actual)
	}
}
