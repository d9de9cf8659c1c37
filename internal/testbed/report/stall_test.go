package report

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const gridStep = 100 * time.Millisecond

// computeStallOnGrid applies the definition of stall to each gridStep, without interval arithmetic.
func computeStallOnGrid(run *checker.Run) float64 {
	down := run.Plan.Participants[0].Down.Rate
	var stalled, total float64
	for at := 2*time.Second + gridStep/2; at < 102*time.Second; at += gridStep {
		if down.GetRate(at) < 300*bwe.Kbps {
			continue
		}
		lowest := down.GetRate(at)
		for back := range 31 {
			lowest = min(lowest, down.GetRate(at-time.Duration(back)*gridStep))
		}
		var playing, unpaused float64
		for _, tile := range run.Records[0].Tiles {
			start, end := at, at
			for start > 0 && !tile.Playing.Contains(start) {
				start -= gridStep
			}
			for end < 102*time.Second && !tile.Playing.Contains(end) {
				end += gridStep
			}
			isPlaying, isPaused := end-start-gridStep <= 200*time.Millisecond, false
			for _, pause := range tile.Pauses {
				isPaused = isPaused || pause.Contains(at)
			}
			if isPlaying {
				playing++
			}
			if isPlaying || !isPaused {
				unpaused++
			}
		}
		counted := max(unpaused, min(3, max(1, math.Floor((0.7*float64(lowest)-100e3)/100e3))))
		stalled, total = stalled+counted-playing, total+counted
	}
	return stalled / total
}

func TestVideoStallMatchesItsDefinitionOnRandomRecords(t *testing.T) {
	for seed := range uint64(20) {
		random, run := rand.New(rand.NewPCG(seed, 0)), newTestRun()
		drawSeconds := func(maxSteps int) float64 { return float64(1+random.IntN(maxSteps)) * gridStep.Seconds() }
		var rates scenario.RateSchedule
		for at := 0.0; at < 102; at += drawSeconds(60) {
			rates = append(rates, scenario.RateStep{At: convertSeconds(at), Rate: bwe.Bitrate(251+random.IntN(450)) * bwe.Kbps})
		}
		run.Plan.Participants[0].Down.Rate = rates
		for range 60 {
			start := drawSeconds(1000)
			if position := random.IntN(3); random.IntN(2) == 0 {
				stopTile(run, position, start, start+drawSeconds(5))
			} else {
				pauseTile(run, position, start, start+drawSeconds(50))
			}
		}
		report, expected := Build(run, Driver{}), computeStallOnGrid(run)
		expectFigure(t, fmt.Sprint("stall of seed ", seed), expected, report.VideoStall.Mean)
		expectFigure(t, fmt.Sprint("sum of causes of seed ", seed), expected, new(report.Breakdown.VideoStall.Mean.getTotal()))
	}
}
