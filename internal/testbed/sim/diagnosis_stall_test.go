package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/protocol"
)

func measureLossyDistantStall(t *testing.T, seed int) (actual, expected float64) {
	return measureRecordedStall(t, seed, `{rtt: 260ms, loss: 20%, burst_length: 4, down: {rate: 2Mbps}, up: {rate: 2Mbps}}`)
}

// measureRecordedStall returns the mean videoStall of the call records, and the checker's.
func measureRecordedStall(t *testing.T, seed int, link string) (actual, expected float64) {
	s, err := newSimulation(buildPlan(t, fmt.Sprintf(`{seed: %d, duration: 61s, cluster: {sfu_nodes: 1},
links: {lossy: %s},
rooms: [{count: 3, size: 3, links: {lossy: 1}, join: {over: 1s}}]}`, seed, link)), Options{})
	if err != nil {
		t.Fatal(err)
	}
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
	return actual, *report.Build(run, report.Driver{}).VideoStall.Mean
}

func TestRecordedStallIncludesFramesThatAreRepairedLate(t *testing.T) {
	t.Parallel()
	actual, expected := measureLossyDistantStall(t, 1)
	expectFigure(t, "videoStall", &actual, expected, expected/3)
}

func TestRecordedStallOmitsFramesThatLeaveJustInTime(t *testing.T) {
	t.Parallel()
	const swingingLink = `{rtt: 100ms, loss: 5%, burst_length: 2, down: ` + swingingRate + `, up: ` + swingingRate + `}`
	actual, expected := measureRecordedStall(t, 3, swingingLink)
	expectFigure(t, "videoStall", &actual, expected, 0.0075)
}

func TestRecordedStallMatchesTheCheckersOnALossyDistantLink(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the node knows that a frame is late only while the client repeats its NACK")
	for seed := 1; seed <= 3 && !t.Failed(); seed++ {
		actual, expected := measureLossyDistantStall(t, seed)
		expectFigure(t, "videoStall", &actual, expected, expected/10)
	}
}
