package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
)

func TestTakeoverLosesTheDocumentedRoundTripsOfAudio(t *testing.T) {
	t.Parallel()
	const roundTripMillis = 40
	run := runScenario(t, `
seed: 1
duration: 26s
links: {good: {rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}}
rooms: [{count: 6, size: 3, links: good, max_tile_height: 180, join: {over: 1s}}]
faults: [{at: 8s, action: drain, target: "sfu:busiest", recover_after: 5s}, {at: 20s, action: kill, target: "sfu:busiest"}]
`, Options{})
	faults := report.Build(run, report.Driver{Name: "sim"}).Failover.Faults
	for index, maxRoundTripCount := range []float64{1, 1.5} {
		fault := faults[index]
		if actual, isMeasured := fault.LongestAudioGapMillis["good"]; !isMeasured || actual > maxRoundTripCount*roundTripMillis {
			t.Errorf("%s: expected at most %g round trips of lost audio, actual %v", fault.Action, maxRoundTripCount, fault.LongestAudioGapMillis)
		}
	}
}

func TestDrainDuringJoinsAndLeavesLosesAtMostOneRoundTripOfAudio(t *testing.T) {
	const roundTripMillis = 40
	for seed := range 30 {
		run := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 14s, links: {good: {rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{count: 3, size: 4, links: good, max_tile_height: 180, join: {over: 1s}, stay: [3s, 20s], replace: true}],
faults: [{at: 9s, action: drain, target: "sfu:busiest"}]}`, seed), Options{})
		// Speech counts from the acknowledgement of the join, which precedes the two round trips of the first handshake.
		for _, record := range run.Records {
			record.Spoken = record.Spoken.Subtract(checker.Spans{{End: record.History.JoinAckAt + 2*roundTripMillis*time.Millisecond}})
		}
		if actual := report.Build(run, report.Driver{Name: "sim"}).Failover.Faults[0].LongestAudioGapMillis["good"]; actual > roundTripMillis {
			t.Fatalf("seed %d: expected at most %d ms of lost audio, actual %g", seed, roundTripMillis, actual)
		}
	}
}
