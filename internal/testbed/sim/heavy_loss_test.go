package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
)

func TestHeavyRandomLossDoesNotStopVideoOnAFastLink(t *testing.T) {
	expectedfailure.Mark(t, "at 45% loss, a join and its first picture take most of the run")
	run := runScenario(t, `{duration: 20s, cluster: {sfu_nodes: 1}, links: {lossy: {rtt: 40ms, loss: 45%, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{count: 2, size: 4, max_tile_height: 180, links: lossy, join: {over: 1s}}]}`, Options{})
	if stall := *report.Build(run, report.Driver{Name: "sim"}).VideoStall.Mean; stall > 0.2 {
		t.Errorf("expected a stall of at most 0.2, actual %.2f", stall)
	}
}
