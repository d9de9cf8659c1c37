package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

// The checker keeps a window for each node. This test adds up the bytes of all nodes, and compares
// them with the highest estimate that the window's samples hold.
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
	expectedfailure.Mark(t, "a new owner's limiter does not count the bytes that a cut-off owner has sent")
	checkTotalBitrate(t, 153, "isolate-peers")
}

func checkTotalBitrate(t *testing.T, seed int, action string) {
	t.Helper()
	run := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 16s, cluster: {sfu_nodes: 2},
links: {slow: {rtt: [60ms, 160ms], down: {rate: 700kbps}, up: {rate: 500kbps}}},
rooms: [{count: 4, size: 6, cameras: 3, screen_shares: 1, links: slow, join: {over: 1s}}],
faults: [{at: 12s, action: %s, target: "sfu:busiest"}]}`, seed, action), Options{})
	sampleCount := int(checker.WindowLength / checker.GetSampleInterval(run.Plan))
	for _, record := range run.Records {
		for start := 0; start+sampleCount <= len(record.Samples); start++ {
			var byteCount uint32
			var estimateKbps uint16
			for _, sample := range record.Samples[start : start+sampleCount] {
				estimateKbps = max(estimateKbps, sample.EstimateKbps)
				for _, count := range sample.Bytes {
					byteCount += count
				}
			}
			sentKbps := 8 * float64(byteCount) / float64(checker.WindowLength.Milliseconds())
			if estimateKbps > 0 && sentKbps > checker.MaxWindowRatio*float64(estimateKbps) {
				t.Errorf("participant %d: sent %.0f kbps in the window from %s, expected at most 110%% of %d kbps",
					record.Index, sentKbps, time.Duration(start)*checker.GetSampleInterval(run.Plan), estimateKbps)
			}
		}
	}
}
