package eventloop

import (
	"context"
	"sync"
	"time"
)

// Runner drives a Loop in real time and runs functions that other goroutines post.
type Runner struct {
	// Loop may be used before Run starts, and afterwards only from posted
	// functions and timers.
	Loop *Loop

	mutex  sync.Mutex
	posted []func()
	wake   chan struct{}
}

// NewRunner returns a Runner with a new Loop.
func NewRunner() *Runner {
	return &Runner{Loop: New(ReadClock()), wake: make(chan struct{}, 1)}
}

// Post queues callback to run on the loop, in posting order. It never blocks,
// so a caller that posts on behalf of a remote peer must bound its own backlog.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	r.posted = append(r.posted, callback)
	r.mutex.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// Run handles posted functions and timers until ctx ends. Posted functions run
// before due timers, so a timeout never overtakes input that has arrived.
func (r *Runner) Run(ctx context.Context) {
	wakeTimer := time.NewTimer(0)
	defer wakeTimer.Stop()
	var batch []func()
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		case <-wakeTimer.C:
		}
		now := ReadClock()
		r.mutex.Lock()
		batch, r.posted = r.posted, batch[:0]
		r.mutex.Unlock()
		r.Loop.SetNow(now)
		for _, callback := range batch {
			callback()
		}
		clear(batch)
		r.Loop.RunDue(now)
		wakeTimer.Reset(r.Loop.GetDeadline().Sub(ReadClock()))
	}
}
