package sim

import "testing"

const risingDelay = "spikes: {every: [100ms, 1s], length: [200ms, 1s], delay: 200ms, rise: 500ms}"

func TestOnlyTilePlaysThroughDelaySpikesOfDownlink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s,
rooms: [{count: 3, size: 3, cameras: 1, max_tile_height: 180, links: delayed, join: {over: 100ms}}],
links: {delayed: {rtt: [20ms, 60ms], down: {rate: 8Mbps, `+risingDelay+`}, up: {rate: 8Mbps}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.02 {
		t.Errorf("expected a stall of at most 0.02, actual %.4f", actual)
	}
}

func TestSenderKeepsItsLayersThroughDelaySpikesOfUplink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s, rooms: [{count: 2, size: 3, links: delayed, join: {over: 100ms}}],
links: {delayed: {rtt: [20ms, 60ms], up: {rate: 8Mbps, `+risingDelay+`}, down: {rate: 8Mbps}}}}`)
	if actual := *result.Links["delayed"].QualityMean; actual < 0.3 {
		t.Errorf("expected a quality of at least 0.3, actual %.3f", actual)
	}
}

func TestVideoResumesSoonAfterDownlinkWasBelowTheFloor(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{count: 4, size: 3, links: {good: 1, fading: 1}}],
links: {good: `+goodLink+`, fading: {rtt: 100ms, jitter: 10ms, loss: 4%, queue: 800ms, up: {rate: 1Mbps},
  down: {steps: [[0s, 1Mbps], [6s, 25kbps]], repeat: 8s}}}}`)
	if actual := *result.Links["fading"].VideoStallMean; actual > 0.06 {
		t.Errorf("expected a stall of at most 0.06, actual %.4f", actual)
	}
}

func TestDeepUplinkQueueDrainsSoonAfterCollapse(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{count: 2, size: 3, links: falling, join: {over: 100ms}}],
links: {falling: {rtt: 120ms, jitter: 10ms, loss: 4%, queue: 900ms, down: {rate: 8Mbps},
  up: {steps: [[0s, 1500kbps], [6s, 320kbps]], repeat: 9s}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.038 {
		t.Errorf("expected a stall of at most 0.038, actual %.4f", actual)
	}
}
