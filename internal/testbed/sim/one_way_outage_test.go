package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestSpeakerIsHeardThroughAnOutageOfOnlyItsDownlink(t *testing.T) {
	plan := buildPlan(t, `{duration: 30s, links: {good: `+goodLink+`}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 0s}}]}`)
	speaker, listener := plan.Participants[0], plan.Participants[1]
	rate := speaker.Down.Rate[0].Rate
	speaker.Down.Rate = scenario.RateSchedule{{Rate: rate}, {At: 6 * time.Second}, {At: 20 * time.Second, Rate: rate}}
	speaker.Speech, listener.Speech = []scenario.Interval{{End: 30 * time.Second}}, nil
	run, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if audioLoss := *report.Build(run, report.Driver{Name: "sim"}).AudioLoss.Mean; audioLoss > 0.05 {
		t.Errorf("expected at most 5%% audio loss, actual %.3f", audioLoss)
	}
}
