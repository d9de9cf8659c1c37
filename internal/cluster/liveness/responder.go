package liveness

import (
	"cmp"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// MinLag is how far a loop must be behind before a heartbeat needs an interim reply.
	MinLag = TickInterval / 2
	// maxLag is the lag from which a node counts as hung. It delays the takeover when only the control loop hangs, while
	// media flows. Together with the takeover's timeout it must stay within a standby's grant.
	maxLag = 2 * time.Second
	// maxWorkerStall is how long a media worker may make no progress within a pass. It adds to the gap after only
	// a worker hangs. With a shorter one, a wait for the CPU looks like a hang.
	maxWorkerStall = 100 * time.Millisecond
)

// Responder answers heartbeats off the control loop, so that a backlog does not look like a failure.
// Its methods are safe for concurrent use.
type Responder struct {
	mutex sync.Mutex
	// tickTime is when the control loop's next tick is due, and probeTime when the outstanding probe of the
	// workers was sent, or 0.
	tickTime, probeTime eventloop.Time
	// stallEndTime is that of the latest interim reply or stall, and longestStall the longest time without a
	// reply since takeStall.
	stallEndTime eventloop.Time
	longestStall time.Duration
}

func (r *Responder) setTickTime(tickTime eventloop.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tickTime = tickTime
}

// SetProbeTime takes the time at which the workers were probed, and 0 when all have answered.
func (r *Responder) SetProbeTime(probeTime eventloop.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probeTime = probeTime
}

// AnswerHeartbeat returns nil if the control loop will answer promptly, or if the node hangs.
// workerStall is the longest time for which a worker has been in a pass without progress.
func (r *Responder) AnswerHeartbeat(
	now eventloop.Time, heartbeat *wire.Heartbeat, workerStall time.Duration,
) *wire.InterimReply {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lag := now.Sub(min(r.tickTime, cmp.Or(r.probeTime, now)))
	if lag < MinLag || lag > maxLag || workerStall > maxWorkerStall {
		return nil
	}
	r.longestStall, r.stallEndTime = max(r.longestStall, min(lag, now.Sub(r.stallEndTime))), now
	return &wire.InterimReply{SendTime: heartbeat.SendTime, LagMillis: int(lag.Milliseconds())}
}

// takeStall returns the longest part of a lag, which has ended at now, in which no heartbeat was answered.
func (r *Responder) takeStall(now eventloop.Time, lag time.Duration) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stall := max(r.longestStall, min(lag, now.Sub(r.stallEndTime)))
	if r.longestStall = 0; stall >= minShortStall {
		r.stallEndTime = max(r.stallEndTime, now)
	}
	return stall
}
