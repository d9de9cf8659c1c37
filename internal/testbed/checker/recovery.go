package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// recovery is how one medium resumed after a fault.
type recovery struct {
	// resumeAt is scenario.Forever if it did not.
	resumeAt time.Duration
	gap      time.Duration
	// clock holds the times before resumeAt that count against the promise.
	clock Spans
	// detail says what was missing last.
	detail string
}

// GetAudioGap returns the time from the given instant to the receiver's first
// spoken frame that was captured after it, less any time in which nobody else
// spoke. It is NoGap unless somebody else speaks at that instant.
func (s *Subject) GetAudioGap(at time.Duration) time.Duration {
	first := s.Record.AudioArrivals.FindFirstAfter(at)
	speech := s.getOthersSpeech(Span{at, min(first.CaptureAt, s.Record.EndAt)})
	switch gap := speech.GetDuration(); {
	case !speech.Contains(at), first.At == scenario.Forever && gap <= maxAudioGap:
		return NoGap
	case first.At == scenario.Forever:
		return gap
	default:
		return gap + first.At - first.CaptureAt
	}
}

func findAudioRecovery(subject *Subject, faultAt time.Duration, excuse senderExcuse) recovery {
	result := recovery{resumeAt: subject.Record.AudioArrivals.FindFirstAfter(faultAt).At, gap: subject.GetAudioGap(faultAt)}
	window := Span{faultAt, min(result.resumeAt, subject.Record.EndAt)}
	var speakers []int
	for _, sender := range subject.Roommates {
		speech := sender.Record.Spoken.Clip(sender.connected.Intersect(window)).Subtract(excuse(sender))
		if sender != subject && len(speech) > 0 {
			result.clock, speakers = result.clock.Unite(speech), append(speakers, sender.Index)
		}
	}
	result.clock = result.clock.Subtract(subject.excused)
	result.detail = fmt.Sprintf("participants %v were speaking", speakers)
	return result
}

// findVideoRecovery finds the first time at which every unpaused tile, and at
// least the owed number, has shown a frame captured after the fault. A tile
// that appears after the fault is not awaited, but counts as an owed one once it plays.
func findVideoRecovery(subject *Subject, faultAt time.Duration, excuse senderExcuse) recovery {
	var tiles []recoveringTile
	edges := []Spans{subject.excused}
	for _, tile := range subject.Tiles {
		resumeAt := tile.Arrivals.FindFirstAfter(faultAt).At
		if pause, isPaused := tile.Paused.Find(resumeAt); isPaused {
			resumeAt = pause.End
		}
		if isOld := tile.IsShown(faultAt) && tile.Sender.connected.Contains(faultAt); isOld || resumeAt != scenario.Forever {
			tiles = append(tiles, recoveringTile{tile, resumeAt, excuse(tile.Sender), isOld})
			edges = append(edges, excuse(tile.Sender), Spans{{faultAt, resumeAt}})
		}
	}
	result := recovery{resumeAt: scenario.Forever, gap: NoGap}
	if !slices.ContainsFunc(tiles, func(tile recoveringTile) bool { return tile.isOld }) {
		return result
	}
	for _, segment := range subject.Partition(Span{faultAt, subject.Record.EndAt}, edges...) {
		owedCount := subject.GetOwedTiles(segment.Start)
		if hasResumed(tiles, segment.Start, owedCount, false) {
			result.resumeAt, result.gap = segment.Start, segment.Start-faultAt
			return result
		}
		if !subject.excused.Contains(segment.Start) && !hasResumed(tiles, segment.Start, owedCount, true) {
			result.clock.Add(segment)
			if result.clock.GetDuration() > maxVideoGap && result.detail == "" {
				result.detail = describeMissingTiles(tiles, segment.Start, owedCount)
			}
		}
	}
	if gap := subject.Record.EndAt - faultAt; gap > maxVideoGap {
		result.gap = gap
	}
	return result
}

type recoveringTile struct {
	*TileView
	resumeAt time.Duration
	excused  Spans
	// isOld means that it was shown at the fault.
	isOld bool
}

// hasResumed applies the definition of resumed video. With excusesSenders, a
// tile whose sender stops the clock counts as resumed.
func hasResumed(tiles []recoveringTile, at time.Duration, owedCount int, excusesSenders bool) bool {
	shownCount, resumedCount := 0, 0
	for _, tile := range tiles {
		if !tile.IsShown(at) || !tile.isOld && tile.resumeAt > at {
			continue
		}
		shownCount++
		if tile.resumeAt <= at || excusesSenders && tile.excused.Contains(at) {
			resumedCount++
		} else if !tile.Paused.Contains(at) {
			return false
		}
	}
	return resumedCount >= min(owedCount, shownCount)
}

func describeMissingTiles(tiles []recoveringTile, at time.Duration, owedCount int) string {
	var missing []string
	for _, tile := range tiles {
		if tile.isOld && tile.IsShown(at) && tile.resumeAt > at {
			missing = append(missing, fmt.Sprintf("%s of %d (paused %t, resumed at %s)",
				tile.Source, tile.Sender.Index, tile.Paused.Contains(at), formatTime(tile.resumeAt)))
		}
	}
	return fmt.Sprintf("at %s, %d of %d tiles were owed, and missing were: %s",
		formatTime(at), min(owedCount, len(tiles)), len(tiles), strings.Join(missing, ", "))
}
