package sim

import (
	"fmt"
	"testing"
	"time"
)

// TCP, the WebSocket upgrade and the join take one round trip each.
func TestJoinIsAcknowledgedAfterTwoRoundTrips(t *testing.T) {
	t.Parallel()
	record := runScenario(t, `{duration: 3s, links: {distant: {rtt: 100ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{size: 2, cameras: 0, links: distant, join: {start: 1s, over: 0s}}]}`, Options{}).Records[0]
	if latency := record.History.JoinAckAt - record.History.JoinRequestAt; latency < 200*time.Millisecond || latency > 250*time.Millisecond {
		t.Errorf("expected the acknowledgement after 200ms to 250ms, actual %s", latency)
	}
}

// The fault times cover the members' first subscriptions.
func TestSubscriptionInFlightSurvivesTheLossOfGatewaysOrOwner(t *testing.T) {
	for target, count := range map[string]int{"gateway:random": 2, "sfu:busiest": 1} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			for faultTime := 1100 * time.Millisecond; faultTime < 1500*time.Millisecond; faultTime += 20 * time.Millisecond {
				_, result := runHealthyScenario(t, fmt.Sprintf(`{duration: 20s, cluster: {gateways: 2}, links: {good: %s},
rooms: [{size: 2, max_tile_height: 180, links: good, join: {start: 1s, over: 0s}}],
faults: [{at: %s, action: kill, target: %q, count: %d, recover_after: 500ms}]}`, goodLink, faultTime, target, count))
				// One lost subscription would stall half of the tile time.
				if stall := *result.VideoStall.Mean; stall > 0.2 {
					t.Errorf("fault at %s: expected a stall of at most 0.2, actual %.2f", faultTime, stall)
				}
			}
		})
	}
}
