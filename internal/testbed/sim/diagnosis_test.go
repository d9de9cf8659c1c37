package sim

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// diagnosedCall is the record of one member of a simulated room.
type diagnosedCall struct {
	identity string
	*calls.Summary
}

// diagnoseRoom runs a room of four for 30 s, in which one member has link and the others have goodLink.
// It returns the record of that member and those of the others, as a search finds them.
func diagnoseRoom(t *testing.T, link, cluster, faults string, prepare func(*simulation)) (subject diagnosedCall, others []diagnosedCall) {
	t.Helper()
	// The links are drawn, so this takes the first seed that gives link to one member.
	var plan *scenario.Plan
	for seed, subjectCount := 1, 0; subjectCount != 1; seed++ {
		plan, subjectCount = buildPlan(t, fmt.Sprintf(`{seed: %d, duration: 31s, cluster: %s, links: {good: %s, subject: %s},
rooms: [{size: 4, links: {good: 3, subject: 1}, join: {over: 1s}}], faults: %s}`, seed, cluster, goodLink, link, faults)), 0
		for _, member := range plan.Participants {
			if member.Profile == "subject" {
				subjectCount++
			}
		}
	}
	s, err := newSimulation(plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if prepare != nil {
		prepare(s)
	}
	summaries := map[string]*calls.Summary{}
	s.scheduler.NewTimer(func() {
		instance := s.gateways[0].instance
		instance.handleInput(func() {
			instance.gateway.SearchCalls("group", func(matches []calls.Match, _ []string, _ *protocol.Error) {
				for _, match := range matches {
					summaries[match.Call.Identity] = match.Call.Summarize()
				}
			})
		})
	}).SetAt(startTime.Add(30 * time.Second))
	if _, err := s.runPlan(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, member := range plan.Participants {
		call := diagnosedCall{member.Identity, summaries[member.Identity]}
		if call.Summary == nil {
			t.Fatalf("the search did not find %s", member.Identity)
		}
		text, _ := json.Marshal(call.Summary)
		t.Logf("%s %s: %s", member.Profile, member.Identity, text)
		if member.Profile == "subject" {
			subject = call
		} else {
			others = append(others, call)
		}
	}
	return subject, others
}

func (c diagnosedCall) expectCause(t *testing.T, cause calls.Cause, text string) {
	t.Helper()
	if c.Cause != cause || !strings.Contains(c.Findings[0], text) {
		t.Errorf("%s: expected cause %q with %q, actual %q with %q", c.identity, cause, text, c.Cause, c.Findings)
	}
}

func expectFigure[Number int64 | float64](t *testing.T, name string, actual *Number, expected, tolerance float64) {
	t.Helper()
	if actual == nil || math.Abs(float64(*actual)-expected) > tolerance {
		text, _ := json.Marshal(actual)
		t.Errorf("%s: expected %g ± %g, actual %s", name, expected, tolerance, text)
	}
}

func TestRecordNamesTheImpairedLink(t *testing.T) {
	t.Parallel()
	const outage = `{steps: [[0s, 10Mbps], [12s, 0kbps], [17s, 10Mbps]]}`
	for _, test := range []struct {
		name, link string
		cause      calls.Cause
		text       string
		// isSenderBlamed means that the others' records must name the member. Otherwise they must have no finding.
		isSenderBlamed bool
		check          func(*testing.T, *calls.Summary)
	}{
		{"good", goodLink, calls.CauseNone, "Nothing", false, func(t *testing.T, summary *calls.Summary) {
			expectFigure(t, "videoStall", summary.VideoStall, 0, 0.01)
			expectFigure(t, "downlink.lossRate", summary.Downlink.LossRate, 0, 0)
			expectFigure(t, "measuredMs", &summary.MeasuredMillis, float64(summary.DurationMillis), 1500)
		}},
		{"narrow downlink", `{rtt: 40ms, down: {rate: 900kbps}, up: {rate: 8Mbps}}`, calls.CauseDownlink, "carried only about", false,
			func(t *testing.T, summary *calls.Summary) {
				expectFigure(t, "downlink.throughput", summary.Downlink.Throughput, 750e3, 150e3)
			}},
		{"starved downlink", `{rtt: 40ms, down: {rate: 120kbps}, up: {rate: 8Mbps}}`, calls.CauseDownlink, "frozen or paused", false, nil},
		{"narrow uplink", `{rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 450kbps}}`, calls.CauseUplink, "carried only about", false, nil},
		{"starved uplink", `{rtt: 40ms, down: {rate: 20Mbps}, up: {steps: [[0s, 8Mbps], [8s, 70kbps]]}}`, calls.CauseUplink, "uplink", true, nil},
		{"loss", `{rtt: 40ms, loss: 10%, down: {rate: 20Mbps}, up: {rate: 8Mbps}}`, "", "lost", false, func(t *testing.T, summary *calls.Summary) {
			expectFigure(t, "downlink.lossRate", summary.Downlink.LossRate, 0.1, 0.015)
			expectFigure(t, "uplink.lossRate", summary.Uplink.LossRate, 0.1, 0.015)
		}},
		{"distance", `{rtt: 300ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}`, calls.CauseDistance, "round trip", false,
			func(t *testing.T, summary *calls.Summary) { expectFigure(t, "rttMs", summary.RTTMillis, 300, 20) }},
		{"outage", `{rtt: 40ms, down: ` + outage + `, up: ` + outage + `}`, calls.CauseOutage, "was down for about", true,
			func(t *testing.T, summary *calls.Summary) {
				expectFigure(t, "outageMs", summary.OutageMillis, 5000, 1200)
			}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			subject, others := diagnoseRoom(t, test.link, "{sfu_nodes: 1}", "[]", nil)
			// Equal loss in both directions makes either of them right.
			if test.cause == "" && (subject.Cause == calls.CauseDownlink || subject.Cause == calls.CauseUplink) {
				test.cause = subject.Cause
			}
			subject.expectCause(t, test.cause, test.text)
			if test.check != nil {
				test.check(t, subject.Summary)
			}
			for _, other := range others {
				if test.isSenderBlamed {
					other.expectCause(t, calls.CauseSender, `"`+subject.identity+`"`)
				} else {
					other.expectCause(t, calls.CauseNone, "")
				}
			}
		})
	}
}

func TestRecordNamesTheFailedNode(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"kill", "pause", "isolate"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			subject, others := diagnoseRoom(t, goodLink, "{sfu_nodes: 3}", `[{at: 15s, action: `+action+`, target: "sfu:busiest"}]`, nil)
			for _, call := range append(others, subject) {
				call.expectCause(t, calls.CauseFailover, "Server sfu-")
				if call.TakeoverCount != 1 || call.RejoinCount != 0 || call.IsPartial || len(call.Findings) != 1 || strings.Contains(call.Findings[0], call.Node) {
					t.Errorf("%s: expected one takeover from another node than %s and nothing else, actual %+v", call.identity, call.Node, call.Summary)
				}
				expectFigure(t, "failoverGapMs", call.FailoverGapMillis, 400, 390)
				// The standby lacks up to 2 s, and a call without a takeover as much.
				expectFigure(t, "measuredMs", &call.MeasuredMillis, float64(call.DurationMillis-2250), 2250)
			}
		})
	}
}

func TestRecordBlamesNobodyForADrain(t *testing.T) {
	t.Parallel()
	subject, _ := diagnoseRoom(t, goodLink, "{sfu_nodes: 3}", `[{at: 15s, action: drain, target: "sfu:busiest"}]`, nil)
	if subject.expectCause(t, calls.CauseNone, ""); subject.MoveCount != 1 || subject.TakeoverCount != 0 {
		t.Errorf("expected 1 move and no takeover, actual %d and %d", subject.MoveCount, subject.TakeoverCount)
	}
}

func TestRecordNamesTheOverloadedNode(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cluster string
		prepare func(*simulation)
	}{
		"egress": {"{sfu_nodes: 1, node_egress: 3Mbps}", nil},
		"CPU":    {"{sfu_nodes: 1}", func(s *simulation) { s.cpuPerPacket = time.Millisecond }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			subject, others := diagnoseRoom(t, goodLink, test.cluster, "[]", test.prepare)
			for _, call := range append(others, subject) {
				call.expectCause(t, calls.CauseOverload, "Server "+call.Node+" lacked")
			}
		})
	}
}

func TestRecordsOfARoomThatSpansNodesNameTheSameLink(t *testing.T) {
	t.Parallel()
	const outage = `{steps: [[0s, 10Mbps], [12s, 0kbps], [17s, 10Mbps]]}`
	subject, others := diagnoseRoom(t, `{rtt: 40ms, down: `+outage+`, up: `+outage+`}`, "{sfu_nodes: 4, section_size: 1}", "[]", nil)
	subject.expectCause(t, calls.CauseOutage, "was down for about")
	for _, other := range others {
		other.expectCause(t, calls.CauseSender, "the link, device or server of member")
	}
}
