package sim

import (
	"testing"
)

// The mesh closes the connection to the paused node at 9 s.
func TestDrainWaitsForItsOnlyPeerBeyondTheIdleTimeout(t *testing.T) {
	for _, drainTime := range []string{"5s", "10s"} {
		t.Run(drainTime, func(t *testing.T) {
			t.Parallel()
			verdict, _ := runHealthyScenario(t, `{duration: 30s, cluster: {sfu_nodes: 2}, links: {good: `+goodLink+`},
rooms: [{size: 3, cameras: 0, links: good, join: {over: 0s}}],
faults: [{at: 4s, action: pause, target: "sfu:standby-of-busiest", recover_after: 9s},
  {at: `+drainTime+`, action: drain, target: "sfu:busiest", recover_after: 12s}]}`)
			checkNoRejoin(t, verdict)
		})
	}
}
