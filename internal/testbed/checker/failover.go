package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Parameters of promise 3.
const (
	maxAudioGap = time.Second
	maxVideoGap = 3 * time.Second
	// halvingStopLength is how long the clock stops after a link falls by half or more.
	halvingStopLength = time.Second
	// AttributionPeriod is how long after a fault, or after its recovery, its effects are attributed to it.
	AttributionPeriod = 5 * time.Second
)

// NoGap is the gap of a receiver that had nothing to resume, or that left before it could be checked.
const NoGap time.Duration = -1

// Failover is the effect of one fault on one receiver whose forwarding node it hit.
type Failover struct {
	Subject *Subject
	Fault   *Fault
	// AudioGap and VideoGap are raw: no link stops their clock. Media that
	// never resumes counts until the receiver leaves.
	AudioGap, VideoGap time.Duration
	// HasNewSession means that the rejoin replaced the peer connection.
	HasRejoined, HasNewSession bool
	// MovedAt is when media first came on a new path because of the fault, or scenario.Forever.
	MovedAt time.Duration
}

// FailoverClocks holds durations that promise 3 limits.
type FailoverClocks struct {
	// Audio and Video end when that medium resumes or a rejoin starts. Rejoin ends when a rejoin has restored both.
	Audio, Video, Rejoin time.Duration
}

// senderStopFinder returns the times at which a sender stops the clock.
type senderStopFinder func(sender *Subject) Spans

func findLinkStops(sender *Subject) Spans { return sender.clockStops }

// findLinkAndRejoinStops only classifies violations. It adds the time from the last packet
// before each rejoin of the sender until its next path.
func findLinkAndRejoinStops(sender *Subject) Spans {
	clockStops := slices.Clone(sender.clockStops)
	for _, rejoin := range sender.Record.Rejoins {
		if !rejoin.HasNewSession {
			continue
		}
		span := Span{sender.Record.LastPacketAt, scenario.Forever}
		if paths := sender.Record.Paths[sender.findPathIndex(rejoin.At)+1:]; len(paths) > 0 {
			span = Span{paths[0].PreviousAt, paths[0].At}
		}
		clockStops.Add(span)
	}
	return clockStops
}

// failoverCheck checks promise 3 for one receiver.
type failoverCheck struct {
	subject       *Subject
	faults        []Fault
	outages       outages
	longestClocks *FailoverClocks
}

// isAffectedBy reports whether fault hit the node that was sending the receiver's media.
func (s *Subject) isAffectedBy(fault *Fault) bool {
	path, hasPath := s.FindPath(fault.At)
	return hasPath && fault.HasHit(s, path.Address) && fault.At < s.Record.EndAt
}

func (c *failoverCheck) checkFaults(verdict *Verdict) {
	for index := range c.faults {
		fault := &c.faults[index]
		if !c.subject.isAffectedBy(fault) {
			continue
		}
		outcome, err := c.evaluateFault(fault, findLinkStops)
		verdict.Failovers = append(verdict.Failovers, outcome)
		if err == nil {
			continue
		}
		if _, remaining := c.evaluateFault(fault, findLinkAndRejoinStops); remaining == nil {
			verdict.RejoiningSenderViolations++
			err = fmt.Errorf("%w; the missing media was that of a sender who was rejoining", err)
		}
		path, _ := c.subject.FindPath(fault.At)
		verdict.add(PromiseFailover, DescribeParticipant(c.subject.Participant), fault.At,
			"after %s of node %s, %v", fault.Action, path.Address, err)
	}
}

func (c *failoverCheck) evaluateFault(fault *Fault, findStops senderStopFinder) (outcome Failover, err error) {
	subject := c.subject
	audio, video := c.findRecoveries(fault.At, findStops)
	outcome = Failover{Subject: subject, Fault: fault, AudioGap: audio.gap, VideoGap: video.gap, MovedAt: scenario.Forever}
	err = c.checkInterruption(&outcome, fault.At, audio, video)
	laterPaths := subject.Record.Paths[subject.findPathIndex(fault.At)+1:]
	if len(laterPaths) == 0 || laterPaths[0].At >= fault.RecoverAt+AttributionPeriod {
		return outcome, err
	}
	outcome.MovedAt = laterPaths[0].At
	// A node that is throttled or cut off from its peers may forward for a while, and fail its receivers later.
	lastAt := laterPaths[0].PreviousAt
	if err != nil || lastAt <= min(audio.resumeAt, video.resumeAt) {
		return outcome, err
	}
	audio, video = c.findRecoveries(lastAt, findStops)
	err = c.checkInterruption(&outcome, lastAt, audio, video)
	if err != nil {
		return outcome, fmt.Errorf("whose last packet came at %s, %w", formatTime(lastAt), err)
	}
	return outcome, nil
}

// findRecoveries returns how the media resumed after a failure. Speech that follows both a
// pause and a further fault, of the receiver's node or address, counts only against that fault.
func (c *failoverCheck) findRecoveries(at time.Duration, findStops senderStopFinder) (audio, video recovery) {
	audio, video = findAudioRecovery(c.subject, at, findStops), findVideoRecovery(c.subject, at, findStops)
	faultTimes := slices.Clone(c.subject.AddressChanges)
	for index := range c.faults {
		if fault := &c.faults[index]; c.subject.isAffectedBy(fault) {
			faultTimes = append(faultTimes, fault.At)
		}
	}
	speech := c.subject.getOthersSpeech(Span{at, audio.resumeAt})
	faultTimes = slices.DeleteFunc(faultTimes, func(faultAt time.Duration) bool { return faultAt <= at })
	if len(faultTimes) > 0 {
		nextAt := slices.Min(faultTimes)
		ongoing, isSpeaking := speech.Find(nextAt)
		audio.clock = audio.clock.Clip(Span{at, max(nextAt, ongoing.End)})
		if isSpeaking && ongoing != speech[0] {
			audio.speechStartAt, audio.nextFaultAt = ongoing.Start, nextAt
		}
	}
	return audio, video
}

// checkRecovery applies the limits to the part of the clocks that lies in window, which ends with a rejoin.
func (c *failoverCheck) checkRecovery(audio, video recovery, window Span) error {
	checkMedium := func(medium string, result recovery, limit time.Duration, longest *time.Duration) error {
		elapsed := result.getElapsed(window)
		*longest = max(*longest, elapsed)
		if elapsed > limit {
			return fmt.Errorf("%s resumed at %s and a rejoin came at %s: the clock ran for %s, over the limit of %s; %s",
				medium, formatTime(result.resumeAt), formatTime(window.End), formatTime(elapsed), limit, result.detail)
		}
		return nil
	}
	return cmp.Or(checkMedium("audio", audio, maxAudioGap, &c.longestClocks.Audio),
		checkMedium("video", video, maxVideoGap, &c.longestClocks.Video))
}

// checkInterruption checks the promise from one instant, and adds the rejoins that followed it to outcome.
func (c *failoverCheck) checkInterruption(outcome *Failover, at time.Duration, audio, video recovery) error {
	for _, rejoin := range c.subject.Record.Rejoins {
		if rejoin.EndAt > at && rejoin.At < at+max(AttributionPeriod, audio.gap, video.gap) {
			outcome.HasRejoined, outcome.HasNewSession = true, outcome.HasNewSession || rejoin.HasNewSession
		}
	}
	rejoin := c.subject.findRejoin(at)
	if rejoin == nil {
		return c.checkRecovery(audio, video, Span{at, scenario.Forever})
	}
	return cmp.Or(c.checkRecovery(audio, video, Span{at, rejoin.At}), c.checkRejoinGap(max(at, rejoin.At), audio, video))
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

// getPathSpan returns the time from the first packet on a path to the last.
func (s *Subject) getPathSpan(index int) Span {
	paths := s.Record.Paths
	if index+1 < len(paths) {
		return Span{paths[index].At, paths[index+1].PreviousAt}
	}
	return Span{paths[index].At, s.Record.LastPacketAt}
}
