package sim

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func buildPlan(t *testing.T, text string) *scenario.Plan {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func runScenario(t *testing.T, text string, options Options) *checker.Run {
	t.Helper()
	run, err := Run(t.Context(), buildPlan(t, text), options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestResultIsIndependentOfThreadCount(t *testing.T) {
	const text = `
duration: 16s
cluster: {sfu_nodes: 4, zones: 2, node_egress: 3Mbps}
links:
  weak:
    rtt: [20ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    down: {swing: {min: 300kbps, max: 2Mbps, every: [1s, 3s]}}
    up: {rate: 800kbps}
rooms:
  - {count: 6, size: {2: 1, 4: 1}, links: weak, join: {over: 2s}, stay: [5s, 20s], replace: true}
faults:
  - {at: 4s, action: kill, target: "sfu:busiest", recover_after: 2s}
  - {at: 6s, action: wipe, target: "store:leader", recover_after: 1s}
  - {at: 7s, action: pause, target: "sfu:busiest", recover_after: 1s}
  - {at: 9s, action: crash, target: "gateway:busiest", recover_after: 2s}
  - {at: 10s, action: rebind, target: "client:random", count: 3}
  - {at: 12s, action: drain, target: "sfu:busiest"}
`
	var expectedLog, actualLog bytes.Buffer
	expected := runScenario(t, text, Options{ThreadCount: 1, Log: &expectedLog})
	actual := runScenario(t, text, Options{ThreadCount: 4, Log: &actualLog})
	if !slices.ContainsFunc(expected.Records, func(record *checker.Record) bool { return len(record.Paths) > 1 }) {
		t.Fatal("no participant's media moved to another node")
	}
	if !reflect.DeepEqual(expected, actual) {
		t.Error("1 and 4 threads gave different records")
	}
	if !bytes.Equal(expectedLog.Bytes(), actualLog.Bytes()) {
		t.Error("1 and 4 threads gave different logs")
	}
}

func TestJoinTakesTwoRoundTrips(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	run := runScenario(t, `
duration: 3s
links: {distant: {rtt: 100ms, down: {rate: 10Mbps}, up: {rate: 10Mbps}}}
rooms: [{size: 2, cameras: 0, links: distant, join: {over: 1s}}]
`, Options{})
	history := &run.Records[0].History
	if actual := history.JoinAckAt - history.AdmissionRequestAt; actual.Round(roundTripTime) != 2*roundTripTime {
		t.Errorf("join took %s, expected two round trips of %s: TCP, and the upgrade with the join", actual, roundTripTime)
	}
}

func TestFirstAudioTakesFourRoundTrips(t *testing.T) {
	const roundTripTime = 200 * time.Millisecond
	run := runScenario(t, `
duration: 12s
links: {distant: {rtt: 200ms, down: {rate: 10Mbps}, up: {rate: 10Mbps}}}
rooms: [{size: 8, cameras: 0, links: distant, join: {over: 10s}}]
`, Options{})
	actual := scenario.Forever
	for _, record := range run.Records {
		requestTime := record.History.AdmissionRequestAt
		actual = min(actual, record.AudioArrivals.FindFirstAfter(requestTime).At-requestTime)
	}
	if actual.Round(roundTripTime) != 4*roundTripTime {
		t.Errorf("first audio took %s, expected four round trips of %s: two for the join, two for DTLS",
			actual, roundTripTime)
	}
}
