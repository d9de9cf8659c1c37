// Package keyframe limits the keyframe requests to a sender and to each of its video sources, whatever
// their origin and the number of receivers.
package keyframe

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	// LongOutage means that the source has had no decodable frame for so long that video would not return within 3 s.
	LongOutage
)

const (
	// minSpacing exceeds the 300 ms within which Chromium discards a second request.
	minSpacing = 330 * time.Millisecond
	// recoveryCredit is the budget that may be borrowed: at the usual interval, three
	// keyframes follow each other closely before the sustained rate applies. More shortens stalls after coincident failures
	// and costs every other receiver of the source.
	recoveryCredit = 2600 * time.Millisecond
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
	requestTime  eventloop.Time
}

// GetRequestTime returns the earliest time of a request with this urgency.
func (s *Scheduler) GetRequestTime(urgency Urgency) eventloop.Time {
	earliest := max(s.retryTime, s.requestTime.Add(minSpacing))
	switch urgency {
	case Outage, LongOutage:
		return earliest
	case Recovery:
		return max(earliest, s.budgetTime.Add(-recoveryCredit))
	case Upgrade:
		return max(earliest, s.budgetTime)
	default:
		return eventloop.Never
	}
}

// HandleRequestSent records a request whose keyframe should start within responseTime.
func (s *Scheduler) HandleRequestSent(now eventloop.Time, responseTime time.Duration) {
	s.requestTime, s.retryTime = now, now.Add(responseTime+150*time.Millisecond)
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
