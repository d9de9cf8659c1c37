package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/move"
	"github.com/curvato/steadycall/internal/sfu/section"
)

// This file is the new owner's side of a move.Room.StartTrial.

// observationPeriod is how long packets must have flowed before the lack of a loss shows a recovery.
const observationPeriod = 700 * time.Millisecond

// observeTrial tells the previous owner, at address, when the room has recovered, or that it has not within move.TrialTimeout.
func (r *ownedRoom) observeTrial(address string, trial *wire.Trial) {
	n := r.node
	r.judgeTrial(trial, func(outcome wire.TrialOutcome) {
		if outcome != wire.TrialHelped && !r.isClosed && n.loop.Now().Sub(r.takeover.Time) < move.TrialTimeout {
			n.loop.RunAfter(liveness.TickInterval, func() { r.observeTrial(address, trial) })
		} else {
			n.send(address, &wire.Envelope{TrialResult: &wire.TrialResult{Room: r.key.Name, Outcome: outcome}})
		}
	})
}

// judgeTrial calls done with the outcome so far.
func (r *ownedRoom) judgeTrial(trial *wire.Trial, done func(wire.TrialOutcome)) {
	getOutcome := func(hasHelped, isConclusive bool) wire.TrialOutcome {
		switch {
		case hasHelped:
			return wire.TrialHelped
		case isConclusive:
			return wire.TrialFailed
		default:
			return wire.TrialInconclusive
		}
	}
	switch {
	case r.isClosed:
		done(wire.TrialInconclusive)
	case trial.Fault == wire.FaultStore:
		done(getOutcome(r.roster.GetWriter() != nil, true))
	case trial.Fault == wire.FaultGateways:
		done(getOutcome(r.media.HasAttachedMember(), !r.node.gateways.HasWorkingLink()))
	case trial.Fault != wire.FaultConnection && r.node.loop.Now().Sub(r.takeover.Time) < observationPeriod:
		done(wire.TrialInconclusive)
	default:
		r.media.CountRecovered(trial, func(counts section.RecoveryCounts) {
			outcome := getOutcome(2*counts.RecoveredCount > counts.PresentCount, counts.PresentCount > 0)
			if outcome == wire.TrialFailed && 2*(counts.RecoveredCount+counts.ConnectingCount) > counts.PresentCount {
				outcome = wire.TrialTooSlow
			}
			done(outcome)
		})
	}
}
