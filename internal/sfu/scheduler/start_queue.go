package scheduler

import (
	"time"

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

// StartHandlers connects a StartQueue to the owner of its items.
type StartHandlers[T any] struct {
	// NeedsSession reports whether item still waits for a session when its turn comes.
	NeedsSession func(item T) bool
	StartSession func(item T)
	// HandleBacklog is called whenever an item has to wait.
	HandleBacklog func()
}

// StartQueue paces the first media sessions of members. Their joins are acknowledged at once, and rejoins bypass it.
type StartQueue[T any] struct {
	pool     *Pool
	handlers StartHandlers[T]
	items    []T
	timer    *eventloop.Timer
	// budgetTime is when the sessions so far will have been paid for.
	budgetTime eventloop.Time
}

// NewStartQueue returns a queue whose rate follows the load of pool.
func NewStartQueue[T any](pool *Pool, handlers StartHandlers[T]) *StartQueue[T] {
	queue := &StartQueue[T]{pool: pool, handlers: handlers}
	queue.timer = pool.config.Loop.NewTimer(queue.startDue)
	return queue
}

// Enqueue starts the session of item now, or when its turn comes.
func (q *StartQueue[T]) Enqueue(item T) {
	q.items = append(q.items, item)
	q.startDue()
}

func (q *StartQueue[T]) startDue() {
	now, cpuDemand := q.pool.config.Loop.Now(), q.pool.usage.CPUDemand
	for ; len(q.items) > 0; q.items = q.items[1:] {
		if dueTime := q.budgetTime.Add(-startBurstTime); now < dueTime && (cpuDemand > pacedDemand || q.pool.getOverloadSpacing() > 0) {
			q.timer.SetAt(dueTime)
			q.handlers.HandleBacklog()
			return
		}
		item := q.items[0]
		clear(q.items[:1])
		if q.handlers.NeedsSession(item) {
			spacing := startSpacing / time.Duration(q.pool.config.Workers.GetCount())
			if cpuDemand > 1 {
				spacing *= overloadSpacingFactor
			}
			spacing = max(spacing, q.pool.getOverloadSpacing())
			q.budgetTime = min(max(q.budgetTime, now), now.Add(startBurstTime)).Add(spacing)
			q.handlers.StartSession(item)
		}
	}
}
