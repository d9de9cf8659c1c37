package ice

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// updatePairs expires pairs, chooses the preferred one, sends due checks and reports the path.
func (a *Agent) updatePairs() {
	now := a.config.Loop.Now()
	for i, p := range slices.Backward(a.pairs) {
		if p.isExpired(now) {
			a.removePair(i)
		}
	}
	var best *pair
	for _, p := range a.pairs {
		if p.canCheck() && (best == nil || a.comparePairs(p, best, now) > 0) {
			best = p
		}
	}
	a.setPreferred(best)
	deadline := eventloop.Never
	for _, p := range a.pairs {
		deadline = min(deadline, a.runCheck(p, now), p.getExpiryTime())
	}
	if lossTime := a.lastReceiveTime.Add(silenceTimeout); lossTime > now {
		deadline = min(deadline, lossTime)
	}
	a.timer.SetAt(deadline)
	if path := a.computePath(now); path != a.path {
		a.path = path
		a.config.Listener.HandlePathChange(path)
	}
}

// comparePairs returns a positive number if first is the better pair to nominate.
func (a *Agent) comparePairs(first, second *pair, now eventloop.Time) int {
	compareBy := func(isBetter func(*pair) bool) int {
		switch firstIsBetter := isBetter(first); {
		case firstIsBetter == isBetter(second):
			return 0
		case firstIsBetter:
			return 1
		default:
			return -1
		}
	}
	return cmp.Or(
		compareBy(func(p *pair) bool { return !a.isDeferred(p, now) }),
		cmp.Compare(first.generation.Generation, second.generation.Generation),
		compareBy(func(p *pair) bool { return !p.isFailing(now) && !p.isOneWay(now) }),
		compareBy(func(p *pair) bool { return p.endpoint.ConnectionID == 0 }),
		a.compareRequestTimes(first, second),
		compareBy(func(p *pair) bool { return p == a.preferred }),
		compareBy(func(p *pair) bool { return p.isValid }),
		cmp.Compare(first.lastReceiveTime, second.lastReceiveTime),
	)
}

// isDeferred reports whether media stays on the selected pair of an older generation instead of moving to p.
// Chromium prunes the first standby's pairs on every network but the selected one, so a restart must not change that.
func (a *Agent) isDeferred(p *pair, now eventloop.Time) bool {
	selected := a.selected
	return selected != nil && selected.generation.Generation < p.generation.Generation &&
		(p.generation.IsNominationHeld || p.networkID != selected.networkID && !selected.isFailing(now))
}

// compareRequestTimes makes a standby prefer the network from which the client still sends checks.
// On a pair that it has pruned, Chromium sends none, and acknowledges a nomination without following it.
func (a *Agent) compareRequestTimes(first, second *pair) int {
	if a.isNominating || first.networkID == second.networkID || !first.isValid || !second.isValid {
		return 0
	}
	return cmp.Compare(first.lastRequestTime, second.lastRequestTime)
}

func (a *Agent) setPreferred(p *pair) {
	if previous := a.preferred; previous != p && previous != nil {
		previous.isNominated = false
		if previous.check.isNomination {
			a.startCheck(previous, false)
		}
	}
	a.preferred = p
}

// startCheck replaces the pair's transaction. The wait for a response counts from the first unanswered one, whose
// response still validates the pair.
func (a *Agent) startCheck(p *pair, isUrgent bool) {
	now := a.config.Loop.Now()
	next := check{id: NewTransactionID(a.config.Random), isPending: true, startTime: now, nextSendTime: now}
	if next.firstID = next.id; p.check.isPending {
		next.firstID, next.startTime = p.check.firstID, p.check.startTime
	}
	if isUrgent {
		next.urgentUntil = now.Add(urgentPeriod)
	}
	p.check = next
}

// runCheck starts and sends the pair's check if due, and returns when it is next due.
func (a *Agent) runCheck(p *pair, now eventloop.Time) eventloop.Time {
	isInUse := p == a.preferred || p == a.selected
	if !p.canCheck() || !isInUse && p.generation.Generation < a.preferred.generation.Generation {
		return eventloop.Never
	}
	keepaliveTime := eventloop.Never
	if isInUse {
		keepaliveTime = p.lastResponseTime.Add(keepaliveInterval)
		if p.mayHaveMoved {
			keepaliveTime = min(keepaliveTime, p.lastReceiveTime.Add(moveTimeout))
		}
	}
	switch {
	case a.isNominating && p == a.preferred && !p.isNominated && !p.check.isNomination:
		a.startCheck(p, true)
		p.check.isNomination = true
	case p.check.isPending:
	case !p.isValid || now >= keepaliveTime:
		a.startCheck(p, false)
	default:
		return keepaliveTime
	}
	if !a.isConfirmed(p.endpoint) {
		return a.runUnconfirmedCheck(p, now)
	}
	if now >= p.check.nextSendTime {
		p.check.nextSendTime = now.Add(p.getRetryInterval(now, a.isNominating))
		a.sendCheck(p)
	}
	return p.check.nextSendTime
}

// isConfirmed reports whether endpoint has answered a check of any generation.
func (a *Agent) isConfirmed(endpoint Endpoint) bool {
	return slices.ContainsFunc(a.pairs, func(p *pair) bool { return p.isValid && p.endpoint == endpoint })
}

func (a *Agent) runUnconfirmedCheck(p *pair, now eventloop.Time) eventloop.Time {
	if p.checkBudget == 0 {
		return eventloop.Never
	}
	if now >= p.check.nextSendTime {
		p.checkBudget--
		p.backoffInterval = max(p.getRetryInterval(now, a.isNominating), unconfirmedBackoff*min(p.backoffInterval, maxUnconfirmedInterval))
		if p.checkBudget > 1 {
			p.backoffInterval = min(p.backoffInterval, maxUnconfirmedInterval)
		}
		p.check.nextSendTime = now.Add(p.backoffInterval)
		a.sendCheck(p)
	}
	return p.check.nextSendTime
}

func (a *Agent) sendCheck(p *pair) {
	request := Request{
		TransactionID:  p.check.id,
		LocalUsername:  p.generation.LocalUsername,
		RemoteUsername: p.generation.RemoteUsername,
		RemotePassword: p.generation.RemotePassword,
		Priority:       GetPriority(a.config.Epoch, ProtocolUDP, 0),
		IsControlling:  true,
	}
	if p.check.isNomination {
		request.Nomination = uint32(a.config.Epoch)
	}
	a.config.Listener.SendSTUN(p.endpoint, a.config.Codec.EncodeRequest(request))
}

func (a *Agent) computePath(now eventloop.Time) Path {
	path := Path{Generation: a.path.Generation, HasSelected: a.selected != nil}
	if path.HasSelected {
		path.Selected = a.selected.endpoint
	}
	for _, p := range a.pairs {
		// A standby sends no media, so only a response shows that its packets arrive.
		isChecked := p.isValid && (a.isNominating || now.Sub(p.lastResponseTime) < silenceTimeout)
		if isChecked && (path.State == StateNew || p.generation.Generation > path.Generation) {
			path.State, path.Generation = StateChecked, p.generation.Generation
		}
	}
	switch {
	case path.State == StateNew && a.path.State == StateNew:
	case path.State == StateNew || now.Sub(a.lastReceiveTime) >= silenceTimeout:
		path.State = StateLost
	case path.HasSelected && a.selected.generation.Generation == path.Generation:
		path.State = StateNominated
	}
	return path
}
