// Package keyframe limits the keyframe requests to one video source, whatever
// their origin and the number of receivers.
package keyframe

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

// Urgency is the reason for a keyframe. A higher value is served sooner.
type Urgency uint8

// The urgencies.
const (
	None Urgency = iota
	// Upgrade improves a picture that is playing.
	Upgrade
	// Recovery starts or repairs a picture.
	Recovery
	// Outage means that the source has no decodable layer for anyone.
	Outage
)

const (
	// minSpacing exceeds the 300 ms within which Chromium discards a second request.
	minSpacing = 330 * time.Millisecond
	// recoveryCredit is the budget that may be borrowed: at the usual interval, three
	// keyframes follow each other closely before the sustained rate applies. More shortens stalls after coincident failures
	// and costs every other receiver of the source.
	recoveryCredit = 2600 * time.Millisecond
	// A sender gets at most burstLimit requests in any burstWindow, retries included.
	burstLimit  = 3
	burstWindow = 3100 * time.Millisecond
	// outageSpacing overrides those limits, since video must return within 3 s of a takeover even if three requests fail.
	outageSpacing = 900 * time.Millisecond
)

// Scheduler spaces the requests to one source. Every keyframe, requested or
// not, uses one Interval of budget. The zero value is ready once Interval is set.
type Scheduler struct {
	// Interval is the sustained time between keyframes.
	Interval time.Duration

	// budgetTime is when the keyframes so far will have been paid for.
	budgetTime   eventloop.Time
	keyframeTime eventloop.Time
	retryTime    eventloop.Time
	// requestTimes holds the latest requests, oldest first.
	requestTimes [burstLimit]eventloop.Time
}

// GetRequestTime returns the earliest time of a request with this urgency.
func (s *Scheduler) GetRequestTime(urgency Urgency) eventloop.Time {
	earliest := max(s.retryTime, s.requestTimes[0].Add(burstWindow), s.requestTimes[burstLimit-1].Add(minSpacing))
	switch urgency {
	case Outage:
		return min(s.GetRequestTime(Recovery), max(s.retryTime, s.requestTimes[burstLimit-1].Add(outageSpacing)))
	case Recovery:
		return max(earliest, s.budgetTime.Add(-recoveryCredit))
	case Upgrade:
		// An upgrade leaves two requests of the burst for recovery.
		return max(earliest, s.budgetTime, s.requestTimes[1].Add(burstWindow))
	default:
		return eventloop.Never
	}
}

// HandleRequestSent records a request to a sender that is rtt away.
func (s *Scheduler) HandleRequestSent(now eventloop.Time, rtt time.Duration) {
	copy(s.requestTimes[:], s.requestTimes[1:])
	s.requestTimes[burstLimit-1] = now
	s.retryTime = now.Add(rtt + 150*time.Millisecond)
}

// HandleKeyframeStart records the first packet of a keyframe, which may need
// transferTime to complete. The layers of one picture count once.
func (s *Scheduler) HandleKeyframeStart(now eventloop.Time, transferTime time.Duration) {
	if now.Sub(s.keyframeTime) > minSpacing/2 {
		s.budgetTime = min(max(s.budgetTime, now).Add(s.Interval), now.Add(recoveryCredit+s.Interval))
		s.keyframeTime = now
	}
	s.retryTime = now.Add(transferTime)
}
