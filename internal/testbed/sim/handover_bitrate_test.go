package sim

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestOldAndNewOwnerTogetherStayWithinTheEstimate(t *testing.T) {
	for seed := 1; seed <= 6; seed++ {
		checkTotalBitrate(t, seed, "drain")
	}
}

func TestCutOffOwnerAndItsSuccessorTogetherStayWithinTheEstimate(t *testing.T) {
	for seed := 1; seed <= 6; seed++ {
		checkTotalBitrate(t, seed, "isolate-peers")
	}
}

func TestOwnersStayWithinTheEstimateDuringALongOverlap(t *testing.T) {
	for _, seed := range []int{21, 38, 47, 68} {
		checkTotalBitrate(t, seed, "isolate-peers")
	}
}

func TestOwnersWithSeparateLimitersStayWithinTheEstimate(t *testing.T) {
	checkTotalBitrate(t, 153, "isolate-peers")
}

func checkTotalBitrate(t *testing.T, seed int, action string) {
	t.Helper()
	run := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 16s, cluster: {sfu_nodes: 2},
links: {slow: {rtt: [60ms, 160ms], down: {rate: 700kbps}, up: {rate: 500kbps}}},
rooms: [{count: 4, size: 6, cameras: 3, screen_shares: 1, links: slow, join: {over: 1s}}],
faults: [{at: 12s, action: %s, target: "sfu:busiest"}]}`, seed, action), Options{})
	verdict := run.Check()
	run.CheckTotalBitrate(verdict)
	for _, violation := range verdict.Listed[checker.PromiseBitrate] {
		t.Error(violation)
	}
}

// The checks, beacons and probes of the other nodes are a large share of such a link.
func TestNodesTogetherStayWithinTheEstimateOfASlowLink(t *testing.T) {
	for _, fault := range []string{`action: isolate-peers, target: "sfu:busiest"`, `action: partition, target: "zone:random"`} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			for _, seed := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 37, 53} {
				run := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 11s, cluster: {sfu_nodes: 5, zones: 2},
links: {slow: {rtt: [100ms, 200ms], loss: [1%%, 3%%], down: {rate: 320kbps}, up: {rate: 500kbps}}},
rooms: [{count: 4, size: 4, cameras: 2, screen_shares: 1, links: slow, join: {over: 1s}}], faults: [{at: 7s, %s}]}`, seed, fault), Options{})
				verdict := run.Check()
				run.CheckTotalBitrate(verdict)
				for _, violation := range verdict.Listed[checker.PromiseBitrate] {
					t.Errorf("seed %d: %v", seed, violation)
				}
			}
		})
	}
}
