package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The limits drop media, and too few heartbeats for a takeover.
func TestCappedNodeLosesItsRoomsWithinTheDeadlineOfARejoin(t *testing.T) {
	for _, rate := range []string{"7Mbps", "9Mbps"} {
		t.Run(rate, func(t *testing.T) {
			t.Parallel()
			verdict := runScenario(t, fmt.Sprintf(`{duration: 15s, links: {good: %s},
rooms: [{count: 15, size: 4, max_tile_height: 180, links: good, join: {over: 2s}}],
faults: [{at: 8s, action: rate-limit, rate: %s, target: "sfu:busiest"}]}`, goodLink, rate), Options{}).Check()
			for _, violation := range slices.Concat(verdict.Listed[:]...) {
				t.Error(violation)
			}
			var lastMoveDelay time.Duration
			for _, failover := range verdict.Failovers {
				lastMoveDelay = max(lastMoveDelay, failover.MovedAt-failover.Fault.At)
			}
			checkRange(t, "delay of the last move, s", lastMoveDelay.Seconds(), 0.1, 4.5)
		})
	}
}
