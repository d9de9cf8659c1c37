package checker

import (
	"cmp"
	"fmt"
	"sort"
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
	// Aftermath is how long after a fault, or after its recovery, its effects are attributed to it.
	Aftermath = 5 * time.Second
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
	// MovedAt is when media first came on a new path because of the fault, or scenario.Forever.
	MovedAt time.Duration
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
		position := subject.findPathIndex(fault.At)
		if position < 0 || !fault.HasHit(subject, subject.Record.Paths[position].Address) || fault.At >= subject.Record.EndAt {
			continue
		}
		audio, video := findAudioRecovery(subject, fault.At), findVideoRecovery(subject, fault.At)
		outcome := Failover{Subject: subject, Fault: fault, AudioGap: audio.gap, VideoGap: video.gap, MovedAt: scenario.Forever}
		hasRejoined, err := judgeInterruption(subject, fault.At, audio, video)
		outcome.HasRejoined = hasRejoined
		interruptedAt := fault.At
		if paths := subject.Record.Paths[position+1:]; len(paths) > 0 && paths[0].At < fault.RecoverAt+Aftermath {
			outcome.MovedAt = paths[0].At
			// A node that is throttled or cut off from its peers may forward for a while, and fail its receivers later.
			if lastAt := paths[0].PreviousAt; err == nil && lastAt > min(audio.resumeAt, video.resumeAt) {
				interruptedAt = lastAt
				hasRejoined, err = judgeInterruption(subject, lastAt, findAudioRecovery(subject, lastAt), findVideoRecovery(subject, lastAt))
				outcome.HasRejoined = outcome.HasRejoined || hasRejoined
			}
		}
		verdict.Failovers = append(verdict.Failovers, outcome)
		if err != nil {
			verdict.add(PromiseFailover, DescribeParticipant(subject.Participant), interruptedAt, "after %s of node %s at %s, %v",
				fault.Action, subject.Record.Paths[position].Address, formatTime(fault.At), err)
		}
	}
}

// judgeRecovery applies the limits to the part of the clocks that lies in window, which ends with a rejoin.
func judgeRecovery(audio, video recovery, window Span) error {
	judge := func(medium string, result recovery, limit time.Duration) error {
		if elapsed := result.clock.Clip(window).GetDuration(); elapsed > limit {
			return fmt.Errorf("%s resumed at %s and a rejoin came at %s: the clock ran for %s, over the limit of %s; %s",
				medium, formatTime(result.resumeAt), formatTime(window.End), formatTime(elapsed), limit, result.detail)
		}
		return nil
	}
	return cmp.Or(judge("audio", audio, maxAudioGap), judge("video", video, maxVideoGap))
}

// judgeInterruption checks the promise from one instant. A cancelled rejoin
// restarts the clock, and counts as a rejoin if the promise needed it.
func judgeInterruption(subject *Subject, at time.Duration, audio, video recovery) (hasRejoined bool, err error) {
	first, actedAt := subject.findRejoin(at)
	hasRejoined = actedAt < at+max(Aftermath, audio.gap, video.gap)
	if err = judgeRecovery(audio, video, Span{at, actedAt}); err == nil || !first.IsCancelled {
		return hasRejoined, err
	}
	err = cmp.Or(judgeRecovery(audio, video, Span{at, first.At}), judgeRecovery(audio, video, Span{first.CancelledAt, actedAt}))
	return hasRejoined || err == nil, err
}

// FindPath returns the path on which the participant's media arrived at the given time.
func (s *Subject) FindPath(at time.Duration) (path Path, isFound bool) {
	if index := s.findPathIndex(at); index >= 0 {
		return s.Record.Paths[index], true
	}
	return Path{}, false
}

// findPathIndex returns the index of that path, or -1.
func (s *Subject) findPathIndex(at time.Duration) int {
	return sort.Search(len(s.Record.Paths), func(i int) bool { return s.Record.Paths[i].At > at }) - 1
}

// findRejoin returns the first rejoin that was neither complete nor cancelled at
// the given time, and the first of those that the client acted on. Either may be at scenario.Forever.
func (s *Subject) findRejoin(at time.Duration) (first Rejoin, actedAt time.Duration) {
	first.At = scenario.Forever
	earliestAt := max(s.Record.Paths[s.findPathIndex(at)].At, at-Aftermath)
	for _, rejoin := range s.Record.Rejoins {
		if rejoin.At < earliestAt || rejoin.IsCancelled && rejoin.CancelledAt < at {
			continue
		}
		if rejoin.At < first.At {
			first = rejoin
		}
		if !rejoin.IsCancelled {
			return first, rejoin.At
		}
	}
	return first, scenario.Forever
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

func findAudioRecovery(subject *Subject, faultAt time.Duration) recovery {
	result := recovery{resumeAt: subject.Record.AudioArrivals.FindFirstAfter(faultAt).At, gap: subject.GetAudioGap(faultAt)}
	window := Span{faultAt, min(result.resumeAt, subject.Record.EndAt)}
	var speakers []int
	for _, sender := range subject.Roommates {
		speech := sender.Record.Spoken.Clip(sender.connected.Intersect(window)).Subtract(sender.excused)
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
		if tile.IsShown(faultAt) && tile.Sender.connected.Contains(faultAt) {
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
