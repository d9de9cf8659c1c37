package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

func TestLayersDoNotOscillateOnSteadyLink(t *testing.T) {
	t.Parallel()
	// Each rate is just under what the next layer needs at its full frame rate.
	for _, kbps := range []int{550, 1400} {
		verdict, result := runHealthyScenario(t, fmt.Sprintf(`{duration: 120s, rooms: [{size: 2, links: steady}],
links: {steady: {rtt: [60ms, 120ms], jitter: 10ms, loss: 2%%, down: {rate: %dkbps}, up: {rate: 8Mbps}}}}`, kbps))
		for _, subject := range verdict.Subjects {
			switchCount, layer := 0, 0
			for _, step := range subject.Tiles[0].Layers {
				if step.Value != layer && step.Value != testmedia.FallbackLayer {
					switchCount, layer = switchCount+1, step.Value
				}
			}
			if switchCount > 6 {
				t.Errorf("%d kbps: expected at most 6 switches between sharp layers, actual %d", kbps, switchCount)
			}
		}
		if actual := *result.VideoStall.Mean; actual > 0.005 {
			t.Errorf("%d kbps: expected a stall of at most 0.005, actual %.4f", kbps, actual)
		}
	}
}

func TestFallbackStreamsPlayThroughOverflowOfShortQueue(t *testing.T) {
	t.Parallel()
	// One room varies from 0 to 0.0016 between seeds. Without the resend after an overflow, the mean is 0.003.
	_, result := runHealthyScenario(t, `{duration: 60s,
rooms: [{count: 8, size: 5, links: falling, join: {over: 100ms}}],
links: {falling: {rtt: 100ms, queue: 200ms, loss: 1%, up: {rate: 8Mbps},
  down: {steps: [[0s, 3Mbps], [4s, 500kbps]], repeat: 6s}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.0007 {
		t.Errorf("expected a stall of at most 0.0007, actual %.4f", actual)
	}
}

func TestAudioSurvivesLossOnBothHops(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 120s, rooms: [{count: 4, size: 3, cameras: 0, links: lossy}],
links: {lossy: {rtt: 130ms, loss: 8%, burst_length: 2, down: {rate: 5Mbps}, up: {rate: 5Mbps}}}}`)
	if actual := *result.AudioLoss.Mean; actual > 0.006 {
		t.Errorf("expected an audio loss of at most 0.006, actual %.4f", actual)
	}
}

// The cluster has one node, so that the rooms cannot move.
func TestTilesPlayThroughHeavyLossAtTheNode(t *testing.T) {
	t.Parallel()
	run := runScenario(t, `{duration: 20s, cluster: {sfu_nodes: 1},
rooms: [{count: 4, size: 4, links: clean, join: {over: 1s}}],
links: {clean: {rtt: [20ms, 80ms], down: {rate: 2Mbps}, up: {rate: 1Mbps}}},
faults: [{at: 8s, action: packet-loss, share: 45%, target: "sfu:busiest", recover_after: 10s}]}`, Options{})
	for _, violation := range slices.Concat(run.Check().Listed[:]...) {
		t.Error(violation)
	}
	result := report.Build(run, report.Driver{Name: "sim"})
	if actual := *result.Links["clean"].PausedShare; actual > 0.1 {
		t.Errorf("expected a paused share of at most 0.1, actual %.3f", actual)
	}
}

func TestFallbackStreamsLeaveRoomForProbesNearTheLowestEstimate(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 19s, rooms: [{count: 12, size: 4, links: slow, join: {over: 1s}}],
links: {slow: {rtt: 80ms, jitter: 10ms, loss: 2%, up: {rate: 8Mbps},
  down: {steps: [[0s, 2Mbps], [5s, 135kbps], [13s, 2Mbps]]}}}}`)
	if actual := *result.Links["slow"].PausedShare; actual > 0.09 {
		t.Errorf("expected a paused share of at most 0.09, actual %.3f", actual)
	}
}
