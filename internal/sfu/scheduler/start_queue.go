package scheduler

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A node whose CPU demand exceeds pacedDemand starts first sessions startSpacing apart for each
	// worker, after a burst of startBurstTime's worth. Offers and handshakes run beside the workers, on the same
	// cores. A shorter spacing connects a burst of joins sooner, and stalls the running calls.
	pacedDemand    = 0.2
	startSpacing   = 12 * time.Millisecond
	startBurstTime = 100 * time.Millisecond
	// A node that needs more than all its CPU spaces them overloadSpacingFactor times as far.
	overloadSpacingFactor = 3
)

// StartQueue paces the first media sessions of members. Their joins are acknowledged at once, and rejoins bypass it.
type StartQueue struct {
	pool    *Pool
	starts  []func() (hasStarted bool)
	timer   *eventloop.Timer
	limiter *rate.Limiter
}

// NewStartQueue returns a StartQueue that follows the load of pool.
func NewStartQueue(pool *Pool) *StartQueue {
	spacing := startSpacing / time.Duration(pool.config.Workers.GetCount())
	queue := &StartQueue{pool: pool, limiter: rate.NewLimiter(rate.Every(spacing), 1+int(startBurstTime/spacing))}
	queue.timer = pool.config.Loop.NewTimer(queue.startDue)
	return queue
}

// EnqueueStart calls start in its turn, which may be at once. One that starts no session costs no turn.
func (q *StartQueue) EnqueueStart(start func() (hasStarted bool)) {
	q.starts = append(q.starts, start)
	q.startDue()
}

func (q *StartQueue) startDue() {
	pool, now, cost := q.pool, q.pool.config.Loop.Now().ToStandard(), 1
	if pool.cpuDemand > 1 {
		cost = overloadSpacingFactor
	}
	for ; len(q.starts) > 0; q.starts = q.starts[1:] {
		delaySeconds := (float64(cost) - q.limiter.TokensAt(now)) / float64(q.limiter.Limit())
		if delay := time.Duration(delaySeconds * float64(time.Second)); delay > 0 && pool.cpuDemand > pacedDemand {
			q.timer.SetAfter(delay)
			pool.handleSurge()
			return
		}
		hasStarted := q.starts[0]()
		q.starts[0] = nil
		if hasStarted {
			// A node that is not paced starts sessions without tokens, and incurs no debt for them.
			q.limiter.AllowN(now, cost)
		}
	}
}
