package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestVideoPlaysThroughDelaySpikesOfAFastLink(t *testing.T) {
	for name, getLink := range map[string]func(*scenario.Participant) *scenario.Link{
		"downlink": func(participant *scenario.Participant) *scenario.Link { return &participant.Down },
		"uplink":   func(participant *scenario.Participant) *scenario.Link { return &participant.Up },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := buildPlan(t, `{duration: 30s, links: {good: `+goodLink+`},
rooms: [{count: 3, size: 3, cameras: 1, max_tile_height: 180, links: good, join: {over: 100ms}}]}`)
			for _, participant := range plan.Participants {
				getLink(participant).Spikes = scenario.DelaySpikes{
					Period: 1500 * time.Millisecond, Length: 900 * time.Millisecond, RiseTime: 500 * time.Millisecond, Peak: 200 * time.Millisecond,
				}
			}
			run, err := Run(t.Context(), plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			checkNoRejoin(t, run.Check())
			result := report.Build(run, report.Driver{Name: "sim"})
			stall, quality := *result.VideoStall.Mean, *result.Links["good"].QualityMean
			if stall > 0.02 || quality < 0.85 {
				t.Errorf("expected a stall of at most 0.02 and a quality of at least 0.85, actual %.4f and %.2f", stall, quality)
			}
		})
	}
}
