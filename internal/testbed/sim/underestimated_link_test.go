package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// checkTakeoverWithDelaySpikes adds spikes to downlinks of 4 Mbps, kills the room's owner, and expects no violation.
func checkTakeoverWithDelaySpikes(t *testing.T, seed int, shareWithoutFallback string, spikes scenario.DelaySpikes) {
	t.Helper()
	plan := buildPlan(t, `{seed: `+strconv.Itoa(seed)+`, duration: 14s, cluster: {sfu_nodes: 2},
links: {lossy: {rtt: [40ms, 120ms], jitter: 5ms, loss: [2%, 4%], burst_length: 2, down: {rate: 4Mbps}, up: {rate: 3Mbps}}},
rooms: [{size: 30, cameras: 8, without_fallback: `+shareWithoutFallback+`, links: lossy, join: {over: 1s}}], faults: [{at: 8s, action: kill, target: "sfu:busiest"}]}`)
	for _, participant := range plan.Participants {
		participant.Down.Spikes = spikes
	}
	run, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range slices.Concat(run.Check().Listed[:]...) {
		t.Error(violation)
	}
}

var delaySpikes = scenario.DelaySpikes{
	Period: 750 * time.Millisecond, Length: 500 * time.Millisecond, RiseTime: 30 * time.Millisecond, Peak: 40 * time.Millisecond,
}

func TestTakeoverKeepsTheVideoDeadlineOnFastLossyLinks(t *testing.T) {
	t.Parallel()
	checkTakeoverWithDelaySpikes(t, 1, "0%", scenario.DelaySpikes{})
}

func TestTakeoverKeepsTheVideoDeadlineOnUnderestimatedLinks(t *testing.T) {
	t.Parallel()
	checkTakeoverWithDelaySpikes(t, 1, "0%", delaySpikes)
}

// Half of the seeds fail.
func TestTakeoverKeepsTheVideoDeadlineOnUnderestimatedLinksWithoutFallback(t *testing.T) {
	expectedfailure.Mark(t, "a delay outside the link lowers the estimate, from which the video watermark takes the number of owed tiles")
	for seed := 1; seed <= 20 && !t.Failed(); seed++ {
		checkTakeoverWithDelaySpikes(t, seed, "100%", delaySpikes)
	}
}
