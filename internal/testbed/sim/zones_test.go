package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// Members join until just before the fault, so that some have no standby yet.
const zoneScenario = `
seed: %d
duration: 24s
cluster: {sfu_nodes: %d, zones: %d, gateways: %[3]d}
links:
  good: {rtt: [100ms, 160ms], down: {rate: 700kbps}, up: {rate: 500kbps}}
rooms:
  - {name: early, count: 6, size: 2, cameras: 0, speaker_turn: [1s, 2s], links: good, join: {over: 1s}}
  - {name: late, count: 6, size: 4, cameras: 0, speaker_turn: [1s, 2s], links: good, join: {over: 2600ms}}
faults:
  - {at: 3s, action: %s, target: "zone:random", recover_after: 18s}
`

func TestZoneFaultSplitsNoRoom(t *testing.T) {
	for _, action := range []string{"partition", "pause"} {
		for seed := range 8 {
			zoneCount := 2 + seed%2
			t.Run(fmt.Sprintf("%s of one of %d zones, seed %d", action, zoneCount, seed), func(t *testing.T) {
				t.Parallel()
				run := runScenario(t, fmt.Sprintf(zoneScenario, seed, 2*zoneCount, zoneCount, action), Options{})
				for _, violations := range run.Check().Listed {
					for _, violation := range violations {
						t.Error(violation)
					}
				}
				// A split costs a member most of its audio.
				result := report.Build(run, report.Driver{Name: "sim"})
				if audioLoss := *result.AudioLoss.Mean; audioLoss > 0.02 {
					t.Errorf("expected at most 2%% audio loss, actual %.4f", audioLoss)
				}
			})
		}
	}
}

// After the heal the store answers at once, while the connections between nodes are still retransmitting.
func TestShortPartitionMovesNoRoomToTheZoneThatWasCutOff(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(zoneScenario, seed, 6, 3, "partition")
			text = strings.NewReplacer("at: 3s", "at: 6s", "recover_after: 18s", "recover_after: 700ms", "duration: 24s", "duration: 12s").Replace(text)
			if count := report.Build(runScenario(t, text, Options{}), report.Driver{Name: "sim"}).Failover.SpuriousTakeovers; count > 0 {
				t.Errorf("expected no spurious takeover, actual %d", count)
			}
		})
	}
}
