package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// The distant links are lossy and limit the quality, so their tiles have the longest playout delay and a saturated estimate.
const crashScenario = `{seed: 1, duration: 14s, cluster: {sfu_nodes: 2},
links: {near: {rtt: 20ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}, distant: {rtt: 160ms, loss: 2%, down: {rate: 900kbps}, up: {rate: 2Mbps}}},
rooms: [{count: 8, size: 4, links: {near: 1, distant: 1}, join: {over: 1s}}],
faults: [{at: 8s, action: kill, target: "sfu:busiest", recover_after: 1s}]}`

func TestDistantReceiversRecoverFromACrashWithinTheirRoundTrips(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, crashScenario)
	t.Run("video", func(t *testing.T) {
		// Two members at 160 ms need 310 ms, and the keyframes' transfer.
		const maxGapMillis = 450
		if actual := *result.Failover.VideoGapP99Millis; actual > maxGapMillis {
			t.Errorf("video gap: expected at most %d ms, actual %.0f", maxGapMillis, actual)
		}
	})
	t.Run("audio", func(t *testing.T) {
		// A near speaker's frames reach the new owner 20 ms after the crash, and 140 ms before a distant receiver's connection.
		const maxLostTime = 60 * time.Millisecond
		pairCount := 0
		for _, failover := range verdict.Failovers {
			receiver, window := failover.Subject, checker.Span{Start: failover.Fault.At, End: failover.Fault.At + 200*time.Millisecond}
			for _, sender := range receiver.Roommates {
				speech := sender.Record.Spoken.Clip(window)
				if receiver.Profile != "distant" || sender.Profile != "near" || speech.GetDuration() < window.GetDuration() {
					continue
				}
				pairCount++
				if actual := speech.Subtract(receiver.Record.FindVoice(sender.Index).OnTime).GetDuration(); actual > maxLostTime {
					t.Errorf("speech of %d at %d: expected at most %s lost, actual %s", sender.Index, receiver.Index, maxLostTime, actual)
				}
			}
		}
		if pairCount == 0 {
			t.Error("expected a near speaker with a distant receiver at the crash, actual none")
		}
	})
}
