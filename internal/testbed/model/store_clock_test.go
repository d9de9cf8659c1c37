package model

import "testing"

// This models the store's clock, a counter that gateways advance, and one revocation that expires by it. The counter
// may lag without a limit. It must never expire the revocation before its lifetime has passed in true time.
//
// A gateway adds the time since its read, which can precede the revocation. So each step is bounded, and the
// expiry includes one step more than the lifetime. The owner adds the time since its own read.

const (
	maxGatewayCount    = 3
	maxClockStep       = 2
	revocationLifetime = 3
)

type clockGateway struct {
	hasRead bool
	// value is the counter at its read. elapsed is the time since then.
	value, elapsed int8
}

type clockState struct {
	now      int8
	gateways [maxGatewayCount]clockGateway
	// ownerView is the counter at the last read by the room's owner, plus the time since then.
	ownerView int8
	// These are in the store. expiry is 0 until the revocation commits at revokedAt.
	counter, expiry, revokedAt int8
}

type clockModel struct {
	gatewayCount int
	duration     int8
	mutant       string
}

func (clockModel) getInitialState() clockState { return clockState{} }

func (clockModel) findViolation(state clockState) string {
	switch {
	case state.counter > state.now:
		return "the counter is ahead of true time"
	case state.expiry != 0 && state.counter >= state.expiry && state.now-state.revokedAt < revocationLifetime:
		return "the revocation has expired early"
	}
	return ""
}

func (m clockModel) listSuccessors(state clockState, emit func(step, clockState)) {
	next, apply := newStepper(state, emit)
	apply(state.now < m.duration, step{"time passes", 0, 0}, func() {
		next.now++
		if state.expiry == 0 && m.mutant != "expiry starts from an earlier read" {
			next.ownerView++
		}
		for index, gateway := range state.gateways {
			if gateway.hasRead && (gateway.elapsed < maxClockStep || m.mutant == "step has no bound") {
				next.gateways[index].elapsed++
			}
		}
	})
	for index, gateway := range state.gateways[:m.gatewayCount] {
		apply(true, step{"%d reads the counter", index, 0}, func() {
			next.gateways[index] = clockGateway{hasRead: true, value: state.counter}
		})
		apply(gateway.hasRead, step{"%d writes the counter", index, 0}, func() {
			next.gateways[index] = clockGateway{}
			switch {
			case m.mutant == "gateways add to the current value":
				next.counter += gateway.elapsed
			case gateway.value == state.counter || m.mutant == "write has no comparison":
				next.counter = gateway.value + gateway.elapsed
			}
		})
	}
	apply(state.expiry == 0, step{"the owner reads the counter", 0, 0}, func() { next.ownerView = state.counter })
	apply(state.expiry == 0, step{"the revocation commits", 0, 0}, func() {
		next.revokedAt, next.expiry = state.now, state.ownerView+revocationLifetime
		if m.mutant != "expiry has no margin" {
			next.expiry += maxClockStep
		}
	})
}

func TestStoreClock(t *testing.T) {
	for _, mutant := range []string{
		"gateways add to the current value", "write has no comparison", "step has no bound", "expiry has no margin",
		"expiry starts from an earlier read",
	} {
		checkMutant(t, mutant, clockModel{2, 8, mutant})
	}
	checkSmallModel(t, "2 gateways", clockModel{2, 8, ""})
	checkLargeModel(t, "3 gateways", clockModel{3, 12, ""})
}
