package report

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// videoMeasurement is the stall of one receiver. Ratios are in tile seconds.
type videoMeasurement struct {
	stall ratio
	// slowStall covers the tiles whose link was under checker.MinMeasuredRate at either end.
	slowStall ratio
	// arrivalStall is stall with gaps measured between decode times, as if there were no playout buffer.
	arrivalStall ratio
	// settledStall is stall if a tile counts as playing until its sender is measured too.
	settledStall ratio
	// switches is layer changes over tile minutes.
	switches ratio
	// pausedSeconds is the tile time that was left out as paused.
	pausedSeconds float64
	// stalls itemizes stall.part.
	stalls []stall
}

// stall is a period in which one tile counts as stalled.
type stall struct {
	checker.Span
	tile *checker.TileView
	// gap is the whole gap between on-time frames that the period is part of.
	gap checker.Span
	// isPaused means that the tile was paused, and counts because it was owed.
	isPaused bool
	// weight is below 1 if only some of the receiver's paused tiles were owed.
	weight float64
}

func measureVideo(subject *checker.Subject, window checker.Span) (result videoMeasurement) {
	tileCount := len(subject.Tiles)
	gaps, arrivalGaps, settledGaps := make([]checker.Spans, tileCount), make([]checker.Spans, tileCount), make([]checker.Spans, tileCount)
	for index, tile := range subject.Tiles {
		gaps[index] = findGaps(subject, tile, tile.Playing.Shift(getPlayoutOffset(tile)))
		arrivalGaps[index] = findGaps(subject, tile, tile.PlayingByArrival)
		settledGaps[index] = gaps[index].Clip(tile.Sender.Measured)
		shown := tile.Subscribed.Clip(window.Intersect(tile.Sender.Sending))
		result.switches.whole += shown.GetDuration().Minutes()
		for _, step := range tile.Layers[min(1, len(tile.Layers)):] {
			if shown.Contains(step.At) {
				result.switches.part++
			}
		}
	}
	result.countStalls(subject, window, gaps)
	var byArrival, settled videoMeasurement
	byArrival.countStalls(subject, window, arrivalGaps)
	settled.countStalls(subject, window, settledGaps)
	result.arrivalStall, result.settledStall = byArrival.stall, settled.stall
	return result
}

// getPlayoutOffset maps a tile's capture times onto the receiver's clock. Gaps keep
// their length in capture time, as behind a playout buffer, but line up with the
// subscriptions and pause messages, which travel the same path as the frames.
func getPlayoutOffset(tile *checker.TileView) time.Duration {
	if tile.MinDelay == scenario.Forever {
		return 0
	}
	return tile.MinDelay
}

// findGaps returns the gaps of a tile that are stalls. The start and end of a
// subscription bound a gap as a frame would.
func findGaps(subject *checker.Subject, tile *checker.TileView, playing checker.Spans) checker.Spans {
	// Frames captured after end could still be on time when the recording stops.
	end := min(subject.Measured.End-checker.GetDeadline(tile.Source), tile.Sender.Sending.End)
	return slices.DeleteFunc(tile.Subscribed.Clip(checker.Span{End: end}).Subtract(playing), func(gap checker.Span) bool {
		return gap.GetDuration() <= checker.GetStallThreshold(tile.Source)
	})
}

// tileCounts classifies the shown tiles of one segment.
type tileCounts struct{ playing, stalled, paused int }

// getOwedPaused returns how many of the paused tiles count as stalled, given that other tiles already meet part of what is owed.
func (c tileCounts) getOwedPaused(owedCount int) int {
	return max(0, min(c.paused, owedCount-c.playing-c.stalled))
}

func (v *videoMeasurement) countStalls(subject *checker.Subject, window checker.Span, gaps []checker.Spans) {
	var candidates []stall
	for _, segment := range subject.Partition(window, gaps...) {
		at, seconds := segment.Start, segment.GetDuration().Seconds()
		var normal, slow tileCounts
		candidates = candidates[:0]
		for index, tile := range subject.Tiles {
			if !tile.IsShown(at) {
				continue
			}
			counts := &normal
			if subject.SlowDown.Contains(at) || tile.Sender.SlowUp.Contains(at) {
				counts = &slow
			}
			gap, isStalled := gaps[index].Find(at)
			isPaused := tile.Paused.Contains(at)
			switch {
			case !isStalled:
				counts.playing++
			case isPaused:
				counts.paused++
			default:
				counts.stalled++
			}
			if isStalled && counts == &normal {
				candidates = append(candidates, stall{Span: segment, tile: tile, gap: gap, isPaused: isPaused, weight: 1})
			}
		}
		owedCount := subject.GetOwedTiles(at)
		owedPaused, slowOwedPaused := normal.getOwedPaused(owedCount-slow.playing), slow.getOwedPaused(owedCount-normal.playing)
		v.stall.add(ratio{float64(normal.stalled+owedPaused) * seconds, float64(normal.playing+normal.stalled+owedPaused) * seconds})
		v.slowStall.add(ratio{float64(slow.stalled+slowOwedPaused) * seconds, float64(slow.playing+slow.stalled+slowOwedPaused) * seconds})
		v.pausedSeconds += float64(normal.paused-owedPaused) * seconds
		for _, candidate := range candidates {
			if candidate.isPaused {
				candidate.weight = float64(owedPaused) / float64(normal.paused)
			}
			if candidate.weight > 0 {
				v.stalls = append(v.stalls, candidate)
			}
		}
	}
}
