package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// The four survivors end at 85% of their limit.
func TestJoinsAreAdmittedAfterTheLossOfAZone(t *testing.T) {
	t.Parallel()
	run := runScenario(t, `{duration: 18s, cluster: {sfu_nodes: 6, zones: 3, gateways: 3, node_max_participants: 60},
links: {good: `+goodLink+`}, faults: [{at: 5s, action: crash, target: "zone:random"}],
rooms: [{name: early, count: 18, size: 6, cameras: 0, links: good, join: {over: 2s}},
  {name: late, count: 16, size: 6, cameras: 0, links: good, join: {start: 9s, over: 6s}}]}`, Options{})
	joins := report.Build(run, report.Driver{Name: "sim"}).Joins
	checkRange(t, "refused joins", float64(joins.Refused), 0, 0)
}
