package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/report"
)

// TestUpgradeRarelyStallsATileWithoutFallback has a link that needs up to 330 ms for a keyframe of the top layer.
func TestUpgradeRarelyStallsATileWithoutFallback(t *testing.T) {
	t.Parallel()
	const maxStall, minQuality = 0.005, 0.48
	_, result := runHealthyScenario(t, `{duration: 30s, rooms: [{count: 16, size: 2, without_fallback: 100%, links: poor, join: {over: 1s}}],
links: {poor: {rtt: 80ms, jitter: 10ms, loss: 2%, down: {rate: 1600kbps}, up: {rate: 10Mbps}}}}`)
	if stall, quality := *result.VideoStall.Mean, *result.Links["poor"].QualityMean; stall > maxStall || quality < minQuality {
		t.Errorf("expected a stall of at most %.3f and a quality of at least %.2f, actual %.4f and %.2f", maxStall, minQuality, stall, quality)
	}
}

func TestTileWithoutFallbackLeavesALayerThatLossMakesLate(t *testing.T) {
	t.Parallel()
	const maxStall = 0.14
	run := runScenario(t, `{duration: 40s, rooms: [{count: 6, size: 2, without_fallback: 100%, links: lossy, join: {over: 1s}}],
links: {lossy: {rtt: 100ms, loss: 15%, down: {rate: 30Mbps}, up: {rate: 4Mbps}}}}`, Options{})
	if stall := *report.Build(run, report.Driver{Name: "sim"}).VideoStall.Mean; stall > maxStall {
		t.Errorf("expected a stall of at most %.2f, actual %.3f", maxStall, stall)
	}
}
