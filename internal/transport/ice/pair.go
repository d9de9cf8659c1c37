package ice

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// keepaliveInterval refreshes consent and NAT bindings, and tells a standby
	// that its client is alive. Firefox never refreshes a backup pair itself.
	keepaliveInterval = 2 * time.Second
	// urgentRetryInterval applies to the first urgentPeriod of a nomination or
	// an on-demand check. Each lost one adds this much to a failover gap.
	urgentRetryInterval = 20 * time.Millisecond
	urgentPeriod        = time.Second
	retryInterval       = 250 * time.Millisecond
	// A node whose clients have all vanished renews the urgent period without end. So once a client has been silent for
	// urgentSilence, the owner retries within the 50 ms by which a standby's evidence must precede its own, and a
	// standby much more slowly.
	urgentSilence              = 2 * time.Second
	silentOwnerRetryInterval   = 40 * time.Millisecond
	silentStandbyRetryInterval = 200 * time.Millisecond
	// slowRetryInterval applies once a check has been unanswered for silenceTimeout.
	slowRetryInterval = time.Second
	// failureTimeout is the silence, with a check pending, after which another
	// pair is preferred. Shorter follows an address change sooner, and leaves a
	// working pair on a long round trip.
	failureTimeout = 600 * time.Millisecond
	// consentTimeout removes a pair, as RFC 7675 requires.
	consentTimeout = 30 * time.Second
	// The source of a request may be forged. So an address that has never answered is sent only
	// maxUnconfirmedChecks checks (RFC 8489, 6.2.1), and one more for each further request.
	maxUnconfirmedChecks = 7
	// unconfirmedBackoff spreads those of a nomination over 7 s, which outlasts a short outage. Only the
	// last waits for over maxUnconfirmedInterval, so that a lossy link answers a new standby within seconds.
	unconfirmedBackoff     = 3
	maxUnconfirmedInterval = 1500 * time.Millisecond
)

// pair is a client address under one generation of credentials. It exists
// once an authenticated request has come from that address.
type pair struct {
	endpoint   Endpoint
	generation *Generation
	// remoteUsername is from the request, which can precede the answer.
	remoteUsername string
	networkID      uint16
	// mayHaveMoved means that a request has come from another address since the latest packet from this one.
	mayHaveMoved bool
	// isValid means that the client has answered a check.
	isValid bool
	// isNominated means that the client has answered a check with USE-CANDIDATE, at nominationTime.
	isNominated      bool
	nominationTime   eventloop.Time
	lastReceiveTime  eventloop.Time
	lastRequestTime  eventloop.Time
	lastResponseTime eventloop.Time
	check            check
	// The latest urgent check was answered after urgentRoundTrip. Until renewalUntil a standby repeats a further one only
	// when its response is overdue: the owner's media may use the client's whole estimate, and no limiter counts these checks.
	urgentRoundTrip time.Duration
	renewalUntil    eventloop.Time
	// answeredID is that of the last completed check.
	answeredID TransactionID
	// checkBudget and backoffInterval limit the checks until the address has answered one.
	checkBudget     int
	backoffInterval time.Duration
}

// check is a STUN transaction. The zero value is no transaction.
type check struct {
	// firstID is that of the oldest unanswered transaction, which this one may have replaced.
	id, firstID             TransactionID
	isPending, isNomination bool
	startTime               eventloop.Time
	urgentUntil             eventloop.Time
	nextSendTime            eventloop.Time
}

// isAnsweredBy reports whether a response with id counts. That to a replaced transaction only makes a pair valid.
func (c *check) isAnsweredBy(id TransactionID, isPairValid bool) bool {
	return c.isPending && (c.id == id || c.firstID == id && !isPairValid)
}

func (p *pair) getRetryInterval(now eventloop.Time, isOwner bool) time.Duration {
	switch c := &p.check; {
	case now < c.urgentUntil && !isOwner && now < p.renewalUntil:
		return min(p.urgentRoundTrip+urgentRetryInterval, silentStandbyRetryInterval)
	case now < c.urgentUntil && now.Sub(max(c.startTime, p.lastReceiveTime)) < urgentSilence:
		return urgentRetryInterval
	case now < c.urgentUntil && isOwner:
		return silentOwnerRetryInterval
	case now < c.urgentUntil:
		return silentStandbyRetryInterval
	case now.Sub(c.startTime) < silenceTimeout:
		return retryInterval
	default:
		return slowRetryInterval
	}
}

// canCheck reports whether the answer with the pair's remote password has arrived.
func (p *pair) canCheck() bool { return p.generation.RemoteUsername == p.remoteUsername }

func (p *pair) isFailing(now eventloop.Time) bool {
	return p.check.isPending && now.Sub(max(p.check.startTime, p.lastReceiveTime)) >= failureTimeout
}

// isOneWay reports whether the pair has answered no check in its first failureTimeout. The client's
// requests can keep it from failing, as when a firewall drops only the client's incoming UDP.
func (p *pair) isOneWay(now eventloop.Time) bool {
	return !p.isValid && p.check.isPending && now.Sub(p.check.startTime) >= failureTimeout
}

func (p *pair) isExpired(now eventloop.Time) bool {
	// Between the two halves of an ICE restart, Chromium pairs its old ports with the new candidates.
	isMismatched := p.generation.RemoteUsername != "" && !p.canCheck()
	return isMismatched || now >= p.getExpiryTime()
}

// getExpiryTime returns the end of consent. A pending check counts from the response
// before it, unless the pair was not in use, and so not checked, in between.
func (p *pair) getExpiryTime() eventloop.Time {
	start := p.lastReceiveTime
	if p.check.isPending {
		start = min(start, max(p.lastResponseTime, p.check.startTime.Add(-keepaliveInterval)))
	}
	return start.Add(consentTimeout)
}
