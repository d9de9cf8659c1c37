package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// successionDelay is how long the second standby waits for the first to take over, besides two round trips.
// It adds to the gap when both the owner and the first have failed. With less, a busy first standby causes two moves.
const successionDelay = 150 * time.Millisecond

// unprotectedTimeout is the least delay after which a standby takes a room in which no client knows it yet. Their
// handshakes may be what delays the owner's replies, and a takeover would only make them start again.
const unprotectedTimeout = 700 * time.Millisecond

// Action is what a standby must do about one room.
type Action uint8

// The actions.
const (
	ActionWait Action = iota
	// ActionCheckClients leads to Succession.HandleClientResponse.
	ActionCheckClients
	ActionTakeOver
)

// Succession decides when a standby takes one room. The zero value is that of a first standby.
type Succession struct {
	// IsSecond means that another standby ranks first, and may take over.
	IsSecond bool

	checkTime, responseTime eventloop.Time
	// failureTime is since when the owner has been at least in StateFailed, or 0.
	failureTime eventloop.Time
}

// HandleClientResponse notes that a client of the room has answered the standby.
func (s *Succession) HandleClientResponse(now eventloop.Time) { s.responseTime = now }

// HasOwnerFailed reports whether the latest ChooseAction had at least StateFailed.
func (s *Succession) HasOwnerFailed() bool { return s.failureTime != 0 }

// ChooseAction takes the owner's state. hasClients reports whether any client could answer the standby.
func (s *Succession) ChooseAction(o *Observation, state State, hasClients func() bool) Action {
	if state < StateFailed {
		s.failureTime = 0
	} else if s.failureTime == 0 {
		s.failureTime = o.Now
	}
	var turnDelay time.Duration
	if s.IsSecond {
		turnDelay = successionDelay - tickTolerance + 2*o.MaxRoundTrip + o.RecentStall
	}
	isTurnDue := state >= StateFailed && o.Now.Sub(s.failureTime) >= turnDelay
	hasResponse := o.Now.Sub(s.responseTime) < evidenceLifetime
	if isTurnDue && (state == StateGone || hasResponse || o.Delay >= unprotectedTimeout+turnDelay && !hasClients()) {
		return ActionTakeOver
	}
	// The first standby checks ahead of the verdicts, but only once: a node that receives nothing never gets one.
	isFirstCheck := state == StateSuspected && !s.IsSecond && s.checkTime <= o.AnsweredTime
	if (isFirstCheck || state == StateSilent || state == StateFailed) && o.Now.Sub(s.checkTime) >= checkInterval {
		s.checkTime = o.Now
		return ActionCheckClients
	}
	return ActionWait
}
