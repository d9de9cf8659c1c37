package sim

import (
	"fmt"
	"testing"
	"time"
)

// A repeated keyframe request adds 350 ms to the gap.
func TestLostRequestOrKeyframeRarelyCostsARepeatedRequestAfterACrash(t *testing.T) {
	t.Parallel()
	run := runScenario(t, `{duration: 9s, cluster: {sfu_nodes: 2},
links: {lossy: {rtt: 60ms, loss: 12%, burst_length: 2, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{count: 80, size: 2, max_tile_height: 180, links: lossy, join: {over: 1s}}],
faults: [{at: 7s, action: kill, target: "sfu:busiest"}]}`, Options{})
	failovers, slowCount := run.Check().Failovers, 0
	for _, failover := range failovers {
		if failover.VideoGap > 450*time.Millisecond {
			slowCount++
		}
	}
	if len(failovers) < 80 || slowCount > len(failovers)/20 {
		t.Errorf("expected at most 5%% of 80 or more video gaps over 450 ms, actual %d of %d", slowCount, len(failovers))
	}
}

func TestDistantClientsDoNotDelayTheTakeoverOfANodeThatCannotSend(t *testing.T) {
	t.Parallel()
	_, log := runLoggedScenario(t, fmt.Sprintf(`{duration: 9s, cluster: {sfu_nodes: 2},
links: {good: %s, far: {rtt: 400ms, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{size: 10, max_tile_height: 180, links: {good: 80, far: 20}, join: {over: 1s}}],
faults: [{at: 7s, action: isolate-clients-outbound, target: "sfu:busiest"}]}`, goodLink))
	if times := listLogTimes(log, "room taken over"); len(times) != 1 || times[0] > 7.4 {
		t.Errorf("expected one takeover by 7.4 s, actual times %v", times)
	}
}

// Each room has its own worker.
func TestStandingQueuesInOneRoomCauseNoRejoinWhileAnotherRoomLosesNothing(t *testing.T) {
	t.Parallel()
	result, _ := runLoggedScenario(t, fmt.Sprintf(`{duration: 30s, cluster: {sfu_nodes: 1},
links: {good: %s, shared: {rtt: 100ms, down: {rate: 2Mbps, tcp_flow: {start: 0s}}, up: {rate: 8Mbps}}},
rooms: [{size: 2, max_tile_height: 180, links: good, join: {over: 1s}},
  {count: 3, size: 2, links: shared, join: {start: 5s, over: 1s}}]}`, goodLink))
	if actual := result.Failover.AllRejoins; actual != 0 {
		t.Errorf("expected no rejoin, actual %d", actual)
	}
}

func TestTilesThatWerePausedBeforeACrashRarelyCauseARejoin(t *testing.T) {
	t.Parallel()
	result, _ := runLoggedScenario(t, fmt.Sprintf(`{duration: 14s, cluster: {sfu_nodes: 2},
links: {good: %s, slow: {rtt: 100ms, loss: 5%%, down: {rate: 320kbps}, up: {rate: 1Mbps}}},
rooms: [{count: 2, size: 18, max_tile_height: 180, links: {good: 20, slow: 80}, join: {over: 1s}}],
faults: [{at: 10s, action: kill, target: "sfu:busiest"}]}`, goodLink))
	if actual := result.Failover.Rejoins; actual > 1 {
		t.Errorf("expected at most 1 rejoin, actual %d of %d", actual, result.Failover.Affected)
	}
}
