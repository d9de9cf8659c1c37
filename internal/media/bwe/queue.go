package bwe

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// minStandingDelay, above jitter, is a queue.
	minStandingDelay = 20 * time.Millisecond
	// targetQueueDelay is the queue that may remain after a collapse before
	// video resumes. Lower, frames wait at the node; higher, in the link.
	targetQueueDelay = 30 * time.Millisecond
	// assumedQueueLimit bounds the wait after a collapse: a drop-tail buffer has
	// discarded the rest, and a deeper one shows itself in later feedback.
	assumedQueueLimit = 250 * time.Millisecond
	// deepQueueDelay makes every frame late, so it is drained whoever built it.
	deepQueueDelay = 500 * time.Millisecond
	// maxDrainTime is how long a queue is taken to be ours. One that outlasts it
	// belongs to a competing flow, for sharedHoldTime, and yielding would starve the call.
	maxDrainTime   = 1500 * time.Millisecond
	sharedHoldTime = 4 * time.Second
)

// queueModel decides whose the link's queue is, and how long ours needs to drain.
type queueModel struct {
	// startTime is when the present queue was first reported, or 0.
	startTime     eventloop.Time
	peakDelay     time.Duration
	standingDelay time.Duration
	sharedUntil   eventloop.Time
	drainTime     eventloop.Time
}

// queueReport summarizes one feedback packet.
type queueReport struct {
	// sendTime and delay belong to the latest received packet.
	sendTime eventloop.Time
	delay    time.Duration
	minDelay time.Duration
	jitter   time.Duration
	// pendingTime is the link time of the packets sent since.
	pendingTime time.Duration
}

func (q *queueModel) isShared(now eventloop.Time) bool { return now < q.sharedUntil }

func (q *queueModel) isDraining(now eventloop.Time) bool {
	return now.Sub(q.startTime) < maxDrainTime && !q.isShared(now)
}

func (q *queueModel) handleReport(now eventloop.Time, report queueReport) {
	if report.delay < report.jitter+minStandingDelay {
		q.startTime, q.peakDelay, q.standingDelay = 0, 0, 0
		// The packets that waited out an outage reported a deep queue, which left with them.
		if q.drainTime.Sub(now) > assumedQueueLimit {
			q.drainTime = now
		}
		return
	}
	if q.startTime == 0 {
		q.startTime = now
	}
	isDeep := report.delay >= deepQueueDelay
	// A queue of ours falls once we send less than the link delivers.
	if now.Sub(q.startTime) > maxDrainTime && report.delay > q.peakDelay/2 && !isDeep {
		q.sharedUntil = now.Add(sharedHoldTime)
	}
	q.peakDelay, q.standingDelay = max(q.peakDelay, report.delay), 0
	if !q.isShared(now) {
		q.standingDelay = max(report.minDelay-report.jitter, 0)
	}
	// Packets sent before the last wait ended say nothing new about it.
	if !isDeep && (q.isShared(now) || report.sendTime < q.drainTime) {
		return
	}
	predicted := min(report.delay+report.pendingTime-now.Sub(report.sendTime), max(assumedQueueLimit, report.delay))
	if predicted > targetQueueDelay {
		q.drainTime = now.Add(predicted - targetQueueDelay)
	}
}
