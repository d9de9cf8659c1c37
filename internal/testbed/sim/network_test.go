package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// The cluster has one node, so that the room cannot move.
func TestNetworkFaultsImpairMediaUntilTheyEnd(t *testing.T) {
	for _, fault := range []string{"action: packet-loss, share: 80%", "action: rate-limit, rate: 300kbps"} {
		run := runScenario(t, `{duration: 25s, cluster: {sfu_nodes: 1},
links: {a: {rtt: 20ms, down: {rate: 1Mbps}, up: {rate: 1Mbps}}}, rooms: [{size: 2, links: a, join: {over: 0s}}],
faults: [{at: 6s, target: "sfu:busiest", recover_after: 4s, `+fault+`}]}`, Options{})
		countBytes := func(start time.Duration) float64 {
			return run.Records[0].Tiles[0].OnTimeBytes.Sum(checker.Spans{{Start: start, End: start + 2*time.Second}})
		}
		before, during, after := countBytes(3*time.Second), countBytes(7*time.Second), countBytes(22*time.Second)
		if during >= before/2 || after < before/2 {
			t.Errorf("%s: %.0f bytes of video before the fault, %.0f during it and %.0f after it",
				fault, before, during, after)
		}
	}
}
