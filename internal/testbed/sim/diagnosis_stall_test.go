package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/protocol"
)

func TestRecordedStallMatchesTheCheckersOnALossyDistantLink(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the node does not count the frames that are lost or repaired late after it has sent them")
	s, err := newSimulation(buildPlan(t, `{seed: 1, duration: 61s, cluster: {sfu_nodes: 1},
links: {lossy: {rtt: 260ms, loss: 20%, burst_length: 4, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{count: 3, size: 2, links: {lossy: 1}, join: {over: 1s}}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var actual float64
	s.scheduler.NewTimer(func() {
		instance := s.gateways[0].instance
		instance.handleInput(func() {
			instance.gateway.SearchCalls("group", func(matches []calls.Match, _ []string, _ *protocol.Error) {
				for _, match := range matches {
					actual += *match.Call.Summarize().VideoStall / float64(len(matches))
				}
			})
		})
	}).SetAt(startTime.Add(60 * time.Second))
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	expected := *report.Build(run, report.Driver{}).VideoStall.Mean
	expectFigure(t, "videoStall", &actual, expected, expected/10)
}
