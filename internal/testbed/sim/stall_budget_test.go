package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// Four collapses overdraw the stall budget of the grids, and the link is then fast until the end.
func TestPausedTilesResumeWhileTheStallBudgetLimitsAFastLink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{seed: 1, duration: 36s, cluster: {sfu_nodes: 2},
links: {good: {rtt: 40ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}, weak: {rtt: 160ms, loss: 8%, up: {rate: 4Mbps}, down: {steps: [
  [0s, 4Mbps], [5s, 320kbps], [7s, 4Mbps], [10s, 320kbps], [12s, 4Mbps], [15s, 320kbps], [17s, 4Mbps], [20s, 320kbps], [22s, 4Mbps]]}}},
rooms: [{size: 17, links: {good: 3, weak: 1}, join: {over: 1s}}]}`)
	const maxShare = 0.008
	if actual := result.Breakdown.VideoStall.ByLinks["good>weak"][report.CauseDownlinkPaused]; actual > maxShare {
		t.Errorf("tile time that is paused although owed: expected at most %.3f, actual %.4f", maxShare, actual)
	}
}
