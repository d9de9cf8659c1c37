package checker

import (
	"fmt"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Parameters of promise 3.
const (
	maxAudioGap = time.Second
	maxVideoGap = 3 * time.Second
	// halvingExcuse is how long the clock stops after a link falls by half or more.
	halvingExcuse = time.Second
	// rejoinAttribution is the least time after a fault in which a rejoin is attributed to it.
	rejoinAttribution = 5 * time.Second
)

// NoGap is the gap of a receiver that had nothing to resume, or that left before it could be judged.
const NoGap time.Duration = -1

// Failover is the effect of one fault on one receiver whose forwarding node it hit.
type Failover struct {
	Subject *Subject
	Fault   *Fault
	// AudioGap and VideoGap are raw: no link stops their clock. Media that
	// never resumes counts until the receiver leaves.
	AudioGap, VideoGap time.Duration
	HasRejoined        bool
}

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

func checkFailovers(subject *Subject, faults []Fault, verdict *Verdict) {
	for index := range faults {
		fault := &faults[index]
		path, hasPath := subject.FindPath(fault.At)
		if !hasPath || !fault.HasHit(subject, path.Address) || fault.At >= subject.Record.EndAt {
			continue
		}
		audio, video := findAudioRecovery(subject, fault.At), findVideoRecovery(subject, fault.At)
		outcome := Failover{Subject: subject, Fault: fault, AudioGap: audio.gap, VideoGap: video.gap}

		rejoinAt := scenario.Forever
		attribution := Span{fault.At, fault.At + max(rejoinAttribution, audio.gap, video.gap)}
		for _, rejoin := range subject.Record.Rejoins {
			if attribution.Contains(rejoin.At) && !rejoin.IsCancelled {
				rejoinAt, outcome.HasRejoined = min(rejoinAt, rejoin.At), true
			}
		}
		verdict.Failovers = append(verdict.Failovers, outcome)

		check := func(medium string, result recovery, limit time.Duration) bool {
			elapsed := result.clock.Clip(Span{fault.At, rejoinAt}).GetDuration()
			if elapsed > limit {
				verdict.add(PromiseFailover, DescribeParticipant(subject.Participant), fault.At,
					"after %s of node %s, %s resumed at %s and a rejoin came at %s: the clock ran for %s, over the limit of %s; %s",
					fault.Action, path.Address, medium, formatTime(result.resumeAt), formatTime(rejoinAt), formatTime(elapsed), limit, result.detail)
			}
			return elapsed <= limit
		}
		if check("audio", audio, maxAudioGap) {
			check("video", video, maxVideoGap)
		}
	}
}

// GetAudioGap returns the time from the given instant to the receiver's first
// spoken frame that was captured after it, less any time in which nobody else
// spoke. It is NoGap unless somebody else speaks at that instant.
func (s *Subject) GetAudioGap(at time.Duration) time.Duration {
	first := s.Record.AudioArrivals.FindFirstAfter(at)
	speech := s.GetOthersSpeech(Span{at, min(first.CaptureAt, s.Record.EndAt)})
	switch gap := speech.GetDuration(); {
	case !speech.Contains(at), first.At == scenario.Forever && gap <= maxAudioGap:
		return NoGap
	case first.At == scenario.Forever:
		return gap
	default:
		return gap + first.At - first.CaptureAt
	}
}

func findAudioRecovery(subject *Subject, faultAt time.Duration) recovery {
	result := recovery{resumeAt: subject.Record.AudioArrivals.FindFirstAfter(faultAt).At, gap: subject.GetAudioGap(faultAt)}
	window := Span{faultAt, min(result.resumeAt, subject.Record.EndAt)}
	var speakers []int
	for _, sender := range subject.Roommates {
		speech := sender.Record.Spoken.Clip(sender.Measured.Intersect(window)).Subtract(sender.excused)
		if sender != subject && len(speech) > 0 {
			result.clock, speakers = result.clock.Unite(speech), append(speakers, sender.Index)
		}
	}
	result.clock = result.clock.Subtract(subject.excused)
	result.detail = fmt.Sprintf("participants %v were speaking", speakers)
	return result
}

// findVideoRecovery finds the first time at which every unpaused tile, and at
// least the owed number, has decoded a frame captured after the fault. Only
// tiles that were shown at the fault take part.
func findVideoRecovery(subject *Subject, faultAt time.Duration) recovery {
	var tiles []recoveringTile
	edges := []Spans{subject.excused}
	for _, tile := range subject.Tiles {
		if tile.IsShown(faultAt) {
			resumeAt := tile.Arrivals.FindFirstAfter(faultAt).At
			tiles = append(tiles, recoveringTile{tile, resumeAt})
			edges = append(edges, tile.Sender.excused, Spans{{faultAt, resumeAt}})
		}
	}
	result := recovery{resumeAt: scenario.Forever, gap: NoGap}
	if len(tiles) == 0 {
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
}

// hasResumed applies the definition of resumed video. With excusesSenders, a
// tile whose sender's link stops the clock counts as resumed.
func hasResumed(tiles []recoveringTile, at time.Duration, owedCount int, excusesSenders bool) bool {
	shownCount, resumedCount := 0, 0
	for _, tile := range tiles {
		if !tile.IsShown(at) {
			continue
		}
		shownCount++
		if tile.resumeAt <= at || excusesSenders && tile.Sender.excused.Contains(at) {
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
		if tile.IsShown(at) && tile.resumeAt > at {
			missing = append(missing, fmt.Sprintf("%s of %d (paused %t, resumed at %s)",
				tile.Source, tile.Sender.Index, tile.Paused.Contains(at), formatTime(tile.resumeAt)))
		}
	}
	return fmt.Sprintf("at %s, %d of %d tiles were owed, and missing were: %s",
		formatTime(at), min(owedCount, len(tiles)), len(tiles), strings.Join(missing, ", "))
}
