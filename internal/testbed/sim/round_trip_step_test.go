package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// checkRoundTripStep raises the round trip of changedCount of a pair's links from 40 ms to 250 ms at 15 s, and expects no rejoin.
func checkRoundTripStep(t *testing.T, changedCount int) {
	t.Helper()
	plan := buildPlan(t, `{duration: 29s, links: {good: {rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{size: 2, links: good, join: {over: 1s}}]}`)
	step := scenario.DelaySpikes{Period: 15 * time.Second, Length: time.Minute, RiseTime: time.Millisecond, Peak: 105 * time.Millisecond}
	for _, participant := range plan.Participants[:changedCount] {
		participant.Down.Spikes, participant.Up.Spikes = step, step
	}
	run, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	checkNoRejoin(t, run.Check())
}

func TestRoundTripStepOfOneClientCausesNoRejoin(t *testing.T) {
	t.Parallel()
	checkRoundTripStep(t, 1)
}

func TestRoundTripStepOfAllClientsCausesNoRejoin(t *testing.T) {
	expectedfailure.Mark(t, "the added delay counts as a queue in the node's network until the delay baseline follows, which ends the delivery term")
	checkRoundTripStep(t, 2)
}
