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
	// halvingExcuse is how long the clock stops after a link falls by half or more.
	halvingExcuse = time.Second
	// Aftermath is how long after a fault, or after its recovery, its effects are attributed to it.
	Aftermath = 5 * time.Second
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
	// HasRestartedICE means that the media needed an ICE restart to return, with or without a rejoin.
	HasRestartedICE bool
	// MovedAt is when media first came on a new path because of the fault, or scenario.Forever.
	MovedAt time.Duration
}

// senderExcuse returns the times at which a sender stops the clock.
type senderExcuse func(sender *Subject) Spans

func excuseLink(sender *Subject) Spans { return sender.excused }

// excuseRejoins only classifies violations. It adds the time from the last packet
// before each rejoin of the sender until its next path.
func excuseRejoins(sender *Subject) Spans {
	excused := slices.Clone(sender.excused)
	for _, rejoin := range sender.Record.Rejoins {
		if !rejoin.HasNewSession {
			continue
		}
		span := Span{sender.Record.LastPacketAt, scenario.Forever}
		if paths := sender.Record.Paths[sender.findPathIndex(rejoin.At)+1:]; len(paths) > 0 {
			span = Span{paths[0].PreviousAt, paths[0].At}
		}
		excused.Add(span)
	}
	return excused
}

func (r *Run) checkFailovers(subject *Subject, verdict *Verdict) {
	for _, fault := range subject.Faults {
		path, isOwnNode, isHit := subject.findHitPath(fault)
		if !isHit {
			continue
		}
		outcome, err := r.evaluateFailover(subject, fault, excuseLink)
		if isOwnNode {
			verdict.Failovers = append(verdict.Failovers, outcome)
		}
		if err == nil {
			continue
		}
		if _, remaining := r.evaluateFailover(subject, fault, excuseRejoins); remaining == nil {
			verdict.RejoiningSenderViolations++
			err = fmt.Errorf("%w; the missing media was that of a sender who was rejoining", err)
		}
		if !isOwnNode {
			err = fmt.Errorf("which served another member, %w", err)
		}
		verdict.add(PromiseFailover, DescribeParticipant(subject.Participant), fault.At, "after %s of node %s, %v", fault.Action, path.Address, err)
	}
}

// findHitPath returns the participant's path if fault hits its node, and otherwise that of a sender on another node.
func (s *Subject) findHitPath(fault *Fault) (path Path, isOwnNode, isHit bool) {
	own, hasPath := s.FindPath(fault.At)
	if !hasPath || fault.At >= s.Record.EndAt {
		return Path{}, false, false
	}
	if fault.HasHit(s, own.Address) {
		return own, true, true
	}
	for _, sender := range s.Roommates {
		path, hasPath := sender.FindPath(fault.At)
		if hasPath && path.Address != own.Address && fault.At < sender.Record.EndAt && fault.HasHit(sender, path.Address) {
			return path, false, true
		}
	}
	return Path{}, false, false
}

func (r *Run) evaluateFailover(subject *Subject, fault *Fault, excuse senderExcuse) (outcome Failover, err error) {
	audio, video := findAudioRecovery(subject, fault.At, excuse), findVideoRecovery(subject, fault.At, excuse)
	outcome = Failover{Subject: subject, Fault: fault, AudioGap: audio.gap, VideoGap: video.gap, MovedAt: scenario.Forever}
	err = cmp.Or(outcome.checkInterruption(fault.At, audio, video), r.checkRejoinGap(subject, fault, excuse))
	laterPaths := subject.Record.Paths[subject.findPathIndex(fault.At)+1:]
	if len(laterPaths) == 0 || laterPaths[0].At >= fault.RecoverAt+Aftermath {
		return outcome, err
	}
	outcome.MovedAt = laterPaths[0].At
	// A node that is throttled or cut off from its peers may forward for a while, and fail its receivers later.
	lastAt := laterPaths[0].PreviousAt
	if err != nil || lastAt <= min(audio.resumeAt, video.resumeAt) {
		return outcome, err
	}
	err = outcome.checkInterruption(lastAt, findAudioRecovery(subject, lastAt, excuse), findVideoRecovery(subject, lastAt, excuse))
	if err != nil {
		return outcome, fmt.Errorf("whose last packet came at %s, %w", formatTime(lastAt), err)
	}
	return outcome, nil
}

// checkRecovery applies the limits to the part of the clocks that lies in window, which ends with a rejoin.
func checkRecovery(audio, video recovery, window Span) error {
	checkMedium := func(medium string, result recovery, limit time.Duration) error {
		if elapsed := result.clock.Clip(window).GetDuration(); elapsed > limit {
			return fmt.Errorf("%s resumed at %s and a rejoin came at %s: the clock ran for %s, over the limit of %s; %s",
				medium, formatTime(result.resumeAt), formatTime(window.End), formatTime(elapsed), limit, result.detail)
		}
		return nil
	}
	return cmp.Or(checkMedium("audio", audio, maxAudioGap), checkMedium("video", video, maxVideoGap))
}

// checkInterruption checks the promise from one instant, and adds the rejoins that followed it to the outcome.
func (f *Failover) checkInterruption(at time.Duration, audio, video recovery) error {
	window := Span{at, at + max(Aftermath, audio.gap, video.gap)}
	f.HasRestartedICE = f.HasRestartedICE || slices.ContainsFunc(f.Subject.Record.RecoveryOffers, window.Contains)
	for _, rejoin := range f.Subject.Record.Rejoins {
		if rejoin.EndAt > at && rejoin.At < window.End {
			f.HasRejoined, f.HasNewSession = true, f.HasNewSession || rejoin.HasNewSession
		}
	}
	return checkRecovery(audio, video, Span{at, f.Subject.findRejoinTime(at)})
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
