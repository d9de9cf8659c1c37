package report

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

func TestPathBeyondTheDeadlineIsTheCauseOfItsStallAndLoss(t *testing.T) {
	run := newSpeechRun(50)
	for _, participant := range run.Plan.Participants {
		participant.Up.Delay, participant.Down.Delay = 225*time.Millisecond, 225*time.Millisecond
	}
	run.Records[0].Tiles[0].Playing = nil
	breakdown := Build(run, Driver{}).Breakdown
	for _, causes := range []map[Cause]float64{breakdown.AudioLoss.ByLinks["sender>receiver"], breakdown.VideoStall.ByLinks["sender>receiver"]} {
		if len(causes) != 1 || causes[CauseDistance] == 0 {
			t.Errorf("expected only the cause %q, actual %v", CauseDistance, causes)
		}
	}
}

func TestChartNamesTheFallbackStream(t *testing.T) {
	run := newTestRun()
	pauseTile(run, 1, 12, 200)
	tile := run.Records[0].Tiles[0]
	tile.Layers = append(tile.Layers[:0], checker.Step{Value: testmedia.FallbackLayer})
	if _, page := formatReport(t, Build(run, Driver{})); strings.Contains(page, "layer3") || strings.Count(page, "fallback stream") < 2 {
		t.Error("expected the fallback stream in the legend and the chart, and no layer 3")
	}
}
