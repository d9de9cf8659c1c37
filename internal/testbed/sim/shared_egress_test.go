package sim

import (
	"testing"
)

func TestNodeAtItsEgressLimitLowersQualityInsteadOfPausing(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 15s, cluster: {sfu_nodes: 1, node_egress: 10Mbps}, links: {good: `+goodLink+`},
rooms: [{size: 12, links: good, join: {over: 1s}}]}`)
	if actual := *result.Links["good"].VideoStallMean; actual > 0.005 {
		t.Errorf("expected a stall of at most 0.005, actual %.3f", actual)
	}
}

func TestAudienceWhoseLinksShiftTogetherRarelyStalls(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{size: 16, cameras: 8, links: shifting, join: {over: 2s}}],
links: {shifting: {rtt: 80ms, jitter: 5ms, loss: 3%, burst_length: 2, synchronized: true, down: `+swingingRate+`, up: {rate: 3Mbps}}}}`)
	if actual := *result.Links["shifting"].VideoStallMean; actual > 0.01 {
		t.Errorf("expected a stall of at most 0.01, actual %.3f", actual)
	}
}
