package move

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A node that suspects a fault of its own may be wrong: the cause may be with the clients, the gateways or the store.
// It therefore moves one room, whose new owner reports whether that has helped, and moves more only while it does.

const (
	// TrialTimeout is how long a room may take to recover at its new owner. It covers a handshake at a round trip of 600 ms.
	TrialTimeout = 2500 * time.Millisecond
	// resultTimeout also covers the report's path. A trial without a report has failed.
	resultTimeout = TrialTimeout + time.Second
	// trialIncrement is added to the limit for each move that helps, so each round moves four times as many rooms.
	trialIncrement = 3
	// One room may have a bad link beside a real fault. So a suspicion is refuted only at maxDoubt, to which a
	// failed trial adds failureDoubt, and one that is only too slow adds 1.
	maxDoubt, failureDoubt = 4, 2
	// trialLimitLifetime after the latest result, the limit returns to one room.
	trialLimitLifetime = time.Minute
	// The pause after a refuted suspicion doubles from minTrialPause to maxTrialPause. It is how long a real fault
	// of the same kind can then keep its rooms.
	minTrialPause, maxTrialPause = 15 * time.Second, 5 * time.Minute
	// abortedTrialDelay gives the other rooms their turn after a move that has not completed.
	abortedTrialDelay = time.Second
)

// trialSeries is the state of the trials for one wire.Fault.
type trialSeries struct {
	// pendingCount trials have no result yet. extraCount more than one may be pending.
	pendingCount, extraCount int
	// doubt is from the trials since the latest success.
	doubt                  int
	resultTime, resumeTime eventloop.Time
	pause                  time.Duration
}

// awaitedTrial is a room that has been handed over as a trial.
type awaitedTrial struct {
	fault wire.Fault
	timer *eventloop.Timer
}

func (p *Planner) getSeries(fault wire.Fault) *trialSeries {
	series := &p.trials[fault]
	if p.Loop.Now().Sub(series.resultTime) > trialLimitLifetime {
		series.extraCount, series.doubt = 0, 0
	}
	return series
}

// IsConfirmed reports whether the recent moves for fault have helped.
func (p *Planner) IsConfirmed(fault wire.Fault) bool { return p.getSeries(fault).extraCount > 0 }

// IsRefuted reports whether they have not, so that no room moves for fault at present.
func (p *Planner) IsRefuted(fault wire.Fault) bool { return p.Loop.Now() < p.trials[fault].resumeTime }

// IsOnTrial reports whether rooms have moved for fault, and none is known to have recovered.
func (p *Planner) IsOnTrial(fault wire.Fault) bool {
	series := p.getSeries(fault)
	return series.pendingCount+series.doubt > 0 && !p.IsConfirmed(fault)
}

// StartTrial moves the room away from a suspected fault of this node, if the results so far allow one more.
// The caller repeats it while the suspicion lasts.
func (r *Room) StartTrial(trial wire.Trial) (hasStarted bool) {
	p, now := r.planner, r.planner.Loop.Now()
	if r.move != nil || now < r.trialRetryTime || p.IsRefuted(trial.Fault) {
		return false
	}
	if now.Sub(r.trialRequestTime) > abortTimeout {
		r.trialWaitTime = now
	}
	r.trialRequestTime = now
	series := p.getSeries(trial.Fault)
	if series.pendingCount > series.extraCount && (!trial.IsWidespread || series.pendingCount > trialIncrement) {
		return false
	}
	// The clients have had the wait for this turn to check their paths.
	started := &move{startTime: max(r.trialWaitTime, now.Add(-protectionTimeout)), trial: &trial}
	if r.chooseTarget(started) == nil {
		return false
	}
	series.pendingCount++
	r.move = started
	r.Advance()
	return true
}

// endTrial follows the end of the room's move, which has reached its target if isHandedOver.
func (r *Room) endTrial(isHandedOver bool) {
	p, trial := r.planner, r.move.trial
	if trial == nil {
		return
	}
	if r.move.trial = nil; !isHandedOver {
		p.trials[trial.Fault].pendingCount--
		r.trialRetryTime, r.trialRequestTime = p.Loop.Now().Add(abortedTrialDelay), 0
		return
	}
	p.HandleTrialResult(&wire.TrialResult{Room: r.Name})
	timer := p.Loop.RunAfter(resultTimeout, func() { p.HandleTrialResult(&wire.TrialResult{Room: r.Name, Outcome: wire.TrialFailed}) })
	p.awaitedTrials[r.Name] = awaitedTrial{trial.Fault, timer}
}

// HandleTrialResult takes the report of a room's new owner.
func (p *Planner) HandleTrialResult(result *wire.TrialResult) {
	awaited, isAwaited := p.awaitedTrials[result.Room]
	if !isAwaited {
		return
	}
	awaited.timer.Stop()
	delete(p.awaitedTrials, result.Room)
	series, now := p.getSeries(awaited.fault), p.Loop.Now()
	series.pendingCount--
	switch {
	case result.Outcome == wire.TrialInconclusive || p.IsRefuted(awaited.fault):
		return
	case result.Outcome == wire.TrialHelped:
		series.extraCount, series.doubt = series.extraCount+trialIncrement, 0
	case series.extraCount > 0:
		series.extraCount /= 2
	case result.Outcome == wire.TrialTooSlow:
		series.doubt++
	default:
		series.doubt += failureDoubt
	}
	if series.resultTime = now; series.doubt < maxDoubt {
		return
	}
	if now.Sub(series.resumeTime) > maxTrialPause {
		series.pause = 0
	}
	series.pause = min(max(2*series.pause, minTrialPause), maxTrialPause)
	series.resumeTime, series.doubt = now.Add(series.pause), 0
	p.Logger.Warn("moved rooms are no better at other nodes, so this one keeps the rest", "room", result.Room, "duration", series.pause)
}
