package scheduler

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// ICE restarts are restartSpacing apart on a node with one worker, and closer
	// with more, down to minRestartSpacing. Each moves about 80 KB of SDP. Sent at
	// once after a takeover, they delay heartbeat replies enough to cause the next one.
	restartSpacing    = 16 * time.Millisecond
	minRestartSpacing = 2 * time.Millisecond
)

// RestartQueue paces the ICE restarts of a node, in the order of their requests.
type RestartQueue[T any] struct {
	pool       *Pool
	loop       *eventloop.Loop
	spacing    time.Duration
	tryRestart func(T) bool
	items      []T
	timer      *eventloop.Timer
	nextTime   eventloop.Time
}

// NewRestartQueue returns an empty queue. tryRestart returns false for an item that needs no restart any more.
func NewRestartQueue[T any](pool *Pool, tryRestart func(item T) bool) *RestartQueue[T] {
	loop, workerCount := pool.config.Loop, pool.config.Workers.GetCount()
	queue := &RestartQueue[T]{pool: pool, loop: loop, tryRestart: tryRestart}
	queue.spacing = max(minRestartSpacing, restartSpacing/time.Duration(workerCount))
	queue.timer = loop.NewTimer(queue.startNext)
	return queue
}

// Enqueue adds item, which must not be queued.
func (q *RestartQueue[T]) Enqueue(item T) {
	q.items = append(q.items, item)
	q.timer.SetNoLaterThan(q.nextTime)
}

// GetCount returns the number of queued items.
func (q *RestartQueue[T]) GetCount() int { return len(q.items) }

// GetSpacing returns the time between two restarts.
func (q *RestartQueue[T]) GetSpacing() time.Duration { return q.spacing }

// startNext starts one restart however late it runs, so a busy loop lowers the rate.
func (q *RestartQueue[T]) startNext() {
	for hasStarted := false; !hasStarted && len(q.items) > 0; q.items = q.items[1:] {
		item := q.items[0]
		clear(q.items[:1])
		if hasStarted = q.tryRestart(item); hasStarted {
			q.nextTime = q.loop.Now().Add(max(q.spacing, q.pool.getOverloadSpacing()))
		}
	}
	if len(q.items) > 0 {
		q.timer.SetAt(q.nextTime)
	}
}
