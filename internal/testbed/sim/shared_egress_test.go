package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestNodeAtItsEgressLimitLowersQualityInsteadOfPausing(t *testing.T) {
	expectedfailure.Mark(t, "a receiver's share of the egress gets the margins of a weak link, and a tile has no layer below its lowest")
	_, result := runHealthyScenario(t, `{duration: 15s, cluster: {sfu_nodes: 1, node_egress: 10Mbps}, links: {good: `+goodLink+`},
rooms: [{size: 12, links: good, join: {over: 1s}}]}`)
	if actual := *result.Links["good"].VideoStallMean; actual > 0.005 {
		t.Errorf("expected a stall of at most 0.005, actual %.3f", actual)
	}
}

func TestAudienceWhoseLinksShiftTogetherRarelyStalls(t *testing.T) {
	expectedfailure.Mark(t, "video stalls at each fall of the links, until the estimate has followed")
	_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{size: 16, cameras: 8, links: shifting, join: {over: 2s}}],
links: {shifting: {rtt: 80ms, jitter: 5ms, loss: 3%, burst_length: 2, synchronized: true, down: `+swingingRate+`, up: {rate: 3Mbps}}}}`)
	if actual := *result.Links["shifting"].VideoStallMean; actual > 0.01 {
		t.Errorf("expected a stall of at most 0.01, actual %.3f", actual)
	}
}
