package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestClosedBrowserCausesNoRejoinAtADrain(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 16s, links: {good: `+goodLink+`},
rooms: [{size: 3, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: drain, target: "sfu:busiest"}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	closed := s.clients[0]
	closed.loop.RunAfter(4*time.Second, closed.participant.CloseBrowser)
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Check()
	if len(verdict.Failovers) != 2 {
		t.Errorf("expected 2 moved members, actual %d", len(verdict.Failovers))
	}
	checkNoRejoin(t, verdict)
}

func TestStallOfNodeThatHasShedTilesCostsEachClientOneRestart(t *testing.T) {
	t.Parallel()
	s, err := newSimulation(buildPlan(t, `{duration: 26s, cluster: {sfu_nodes: 1}, links: {good: `+goodLink+`},
rooms: [{size: 12, links: good, join: {over: 1s}}],
faults: [{at: 18s, action: pause, target: "sfu:busiest", recover_after: 400ms}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.Loop.RunAfter(3*time.Second, func() { s.Costs.Packet = 600 * time.Microsecond })
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	verdict := run.Check()
	if !slices.ContainsFunc(verdict.Failovers, func(f checker.Failover) bool { return f.VideoGap > 3*time.Second }) {
		t.Error("no tile stayed paused for 3 s")
	}
	for _, violation := range verdict.Listed[checker.PromiseFailover] {
		t.Error(violation)
	}
	checkAtMostOneRestart(t, verdict, checker.Span{Start: 18 * time.Second, End: 21 * time.Second})
}
