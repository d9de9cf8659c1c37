package ice

import "github.com/curvato/steadycall/internal/platform/eventloop"

// RepeatCheck sends one check on the best pair, ahead of its schedule. It returns false unless that pair has answered before.
func (a *Agent) RepeatCheck() (hasPath bool) {
	p := a.preferred
	if p == nil || !p.isValid {
		return false
	}
	if !p.check.isPending {
		a.startCheck(p, false)
	}
	p.check.nextSendTime = a.config.Loop.Now()
	a.updatePairs()
	return true
}

// GetReceiveTime returns when the client's latest authentic packet arrived, or 0.
func (a *Agent) GetReceiveTime() eventloop.Time { return a.lastReceiveTime }

// GetUnansweredTime returns since when the client has left checks on a valid pair unanswered and answered no other, or 0.
func (a *Agent) GetUnansweredTime() eventloop.Time {
	startTime, responseTime := eventloop.Never, eventloop.Time(0)
	for _, p := range a.pairs {
		if responseTime = max(responseTime, p.lastResponseTime); p.isValid && p.check.isPending {
			startTime = min(startTime, p.check.startTime)
		}
	}
	if startTime == eventloop.Never || startTime < responseTime {
		return 0
	}
	return startTime
}

// HasConsentExpired reports whether the client has had a pair, and has been silent until all have expired.
func (a *Agent) HasConsentExpired() bool { return a.lastReceiveTime != 0 && len(a.pairs) == 0 }
