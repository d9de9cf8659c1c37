package liveness

import (
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// MinLag is how far a loop must be behind before a heartbeat needs an interim reply.
	MinLag = TickInterval / 2
	// maxLag is the lag from which a node counts as hung. It adds to the delay after only the control loop hangs.
	maxLag = time.Second
	// maxWorkerStall is how long a media worker may make no progress within a pass. It adds to the gap after only
	// a worker hangs. With a shorter one, a wait for the CPU looks like a hang.
	maxWorkerStall = 100 * time.Millisecond
)

// Responder answers heartbeats off the control loop, so that a backlog does not look like a failure.
// Its methods are safe for concurrent use.
type Responder struct {
	// tickTime is when the control loop's next tick is due, and probeTime when the outstanding probe of the
	// workers was sent, or eventloop.Never.
	tickTime, probeTime atomic.Int64
}

// RecordProbe notes that the workers have been probed at now.
func (r *Responder) RecordProbe(now eventloop.Time) { r.probeTime.Store(int64(now)) }

// RecordProbeEnd notes that all workers have answered.
func (r *Responder) RecordProbeEnd() { r.probeTime.Store(int64(eventloop.Never)) }

// AnswerHeartbeat returns nil if the control loop will answer promptly, or if the node hangs.
// workerStall is the longest time for which a worker has been in a pass without progress.
func (r *Responder) AnswerHeartbeat(
	now eventloop.Time, heartbeat *wire.Heartbeat, workerStall time.Duration,
) *wire.InterimReply {
	lag := now.Sub(eventloop.Time(min(r.tickTime.Load(), r.probeTime.Load())))
	if lag < MinLag || lag > maxLag || workerStall > maxWorkerStall {
		return nil
	}
	return &wire.InterimReply{SendTime: heartbeat.SendTime, LagMillis: int(lag.Milliseconds())}
}
