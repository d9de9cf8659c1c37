package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestSpeakerStaysSharpBesideManyFallbackStreams(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s,
rooms: [{count: 2, size: 12, links: slow, speaker_turn: 15s, join: {over: 1s}}],
links: {slow: {rtt: 120ms, loss: 4%, down: {rate: 520kbps}, up: {rate: 8Mbps}}}}`)
	if actual := *result.Links["slow"].SpeakerFallbackShare; actual > 0.15 {
		t.Errorf("expected the speaker at the fallback for at most 0.15 of the time, actual %.3f", actual)
	}
}

func TestReportedEstimateFallsAtTheFirstSignOfACollapse(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 40s, rooms: [{count: 3, size: 6, links: falling, join: {over: 1s}}],
links: {falling: {synchronized: true, rtt: 165ms, loss: 4%,
  down: {steps: [[0s, 2500kbps], [4s, 400kbps]], repeat: 7s}, up: {rate: 8Mbps}}}}`)
	collapseCount, reportedCount := 0, 0
	for _, subject := range verdict.Subjects {
		for _, step := range subject.Down.Rate {
			// A sample has the estimate at the end of its 250 ms.
			if step.Rate == 400*bwe.Kbps && step.At > 3*time.Second && step.At < 39*time.Second {
				collapseCount++
				if subject.Record.Samples[step.At/(250*time.Millisecond)].EstimateKbps < 800 {
					reportedCount++
				}
			}
		}
	}
	if reportedCount <= collapseCount/2 {
		t.Errorf("expected an estimate under 800 kbps within 250 ms of most of %d collapses, actual %d",
			collapseCount, reportedCount)
	}
}

// The downlinks carry about half of the fallback streams, and no sharp one.
func TestTilesKeepTheirBudgetThroughTheirSendersTakeover(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 12s, cluster: {sfu_nodes: 4, node_section_size: 3},
links: {slow: {rtt: 40ms, down: {rate: 250kbps}, up: {rate: 1Mbps}}},
rooms: [{count: 2, size: 12, links: slow, speaker_turn: 20s, join: {over: 1s}}],
faults: [{at: 9s, action: kill, target: "sfu:busiest", recover_after: 1s}]}`)
	displacedCount := 0
	for _, subject := range verdict.Subjects {
		if slices.ContainsFunc(verdict.Failovers, func(f checker.Failover) bool { return f.Subject == subject }) {
			continue
		}
		for _, tile := range subject.Tiles {
			if !tile.Paused.Contains(9*time.Second) && tile.Paused.Contains(11*time.Second) {
				displacedCount++
			}
		}
	}
	if displacedCount > 1 {
		t.Errorf("expected at most 1 tile on a healthy node to stay paused after the fault, actual %d", displacedCount)
	}
}
