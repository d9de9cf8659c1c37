package checker

import (
	"time"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// Rejoin is a notice of a rejoin to the application, and what the client's signalling shows of it.
type Rejoin struct {
	At    time.Duration
	Cause string
	// IsImmediate means that a request was sent, or the server's instruction arrived, at the instant of the notice.
	IsImmediate bool
	// OfferAt is the last offer before EndAt, or 0. EndAt is when the SDK reported the end.
	OfferAt, EndAt time.Duration
	// HasNewSession means that the peer connection was replaced.
	HasNewSession bool
}

// isActedOn reports whether the client acted on the notice at once, and did not cancel it.
func (r *Rejoin) isActedOn() bool {
	return r.IsImmediate && (r.OfferAt != 0 || r.EndAt == scenario.Forever)
}

// HandleClientMessage records a message that the client hands to its signalling connection.
func (r *Recorder) HandleClientMessage(message *protocol.ClientMessage) {
	if message.Rejoin != nil {
		r.rejoinMessageAt = r.getElapsed()
	}
}

// HandleServerMessage records a message before the client handles it.
func (r *Recorder) HandleServerMessage(message *protocol.ServerMessage) {
	if message.Rejoin != nil || message.Offer != nil {
		r.rejoinMessageAt = r.getElapsed()
	}
	if message.Offer != nil && message.Offer.IsRecovery {
		r.record.RecoveryOffers = append(r.record.RecoveryOffers, r.getElapsed())
	}
	if rejoin := r.findOpenRejoin(); rejoin != nil && message.Offer != nil {
		rejoin.OfferAt = r.getElapsed()
	}
}

func (r *Recorder) handleRejoinEvent(event sdk.Event) {
	now, rejoin := r.getElapsed(), r.findOpenRejoin()
	switch event := event.(type) {
	case sdk.Rejoining:
		r.record.Rejoins = append(r.record.Rejoins, Rejoin{
			At: now, Cause: string(event.Cause), IsImmediate: r.rejoinMessageAt == now, EndAt: scenario.Forever,
		})
	case sdk.SessionStarted:
		if rejoin != nil {
			rejoin.HasNewSession, rejoin.OfferAt = true, now
		}
	case sdk.Rejoined:
		if rejoin != nil {
			rejoin.EndAt = now
		}
	}
}

func (r *Recorder) findOpenRejoin() *Rejoin {
	if rejoins := r.record.Rejoins; len(rejoins) > 0 && rejoins[len(rejoins)-1].EndAt == scenario.Forever {
		return &rejoins[len(rejoins)-1]
	}
	return nil
}
