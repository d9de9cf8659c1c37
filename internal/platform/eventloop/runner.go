package eventloop

import (
	"context"
	"sync"
	"time"
)

// SliceDuration is how long a pass runs posted functions before it turns to urgent ones and releases its output.
// A shorter one answers heartbeats sooner behind a backlog, and makes smaller writes.
const SliceDuration = 2 * time.Millisecond

// task is a posted function. urgentPart, if it is set, does some of the work of callback ahead of its turn.
type task struct{ callback, urgentPart func() }

// Runner drives a Loop in real time and runs functions that other goroutines post.
//
// A pass runs the posted functions and then the due timers, so a timeout never
// overtakes input that has arrived. Passes never overlap, but any goroutine may
// run one: waking another thread costs more than handling a typical message.
type Runner struct {
	// Loop may be used before Run starts, and afterwards only from posted
	// functions and timers.
	Loop *Loop

	// readWallClock is replaced by tests, which cannot step the host's clock.
	readWallClock func() Time

	// wake makes Run start a pass, as wakeTimer does at wakeTime.
	wake      chan struct{}
	wakeTimer *time.Timer

	mutex  sync.Mutex
	posted []task
	// isIdle means that Run has started and not returned, and that no pass is running.
	isIdle bool
	// needsPass means that Run was woken during another goroutine's pass.
	needsPass bool

	// The goroutine that runs a pass owns the remaining fields.
	running    []task
	collectors []func() func()
	wakeTime   Time
}

// NewRunner returns a Runner with a new Loop.
func NewRunner() *Runner {
	return &Runner{Loop: New(ReadClock()), readWallClock: readWallClock, wake: make(chan struct{}, 1), wakeTimer: time.NewTimer(0)}
}

// Post queues callback to run on the loop, in posting order. It never blocks,
// so a caller that posts on behalf of a remote peer must bound its own backlog.
func (r *Runner) Post(callback func()) { r.PostWithOptions(callback, PostOptions{}) }

// PostUrgent is Post with PostOptions.IsUrgent.
func (r *Runner) PostUrgent(callback func()) {
	r.PostWithOptions(callback, PostOptions{IsUrgent: true})
}

// PostOptions modify when a posted function runs.
type PostOptions struct {
	// IsUrgent lets it overtake the other functions when a pass is long.
	IsUrgent bool
	// IsDeferred saves a thread's wake-up: it waits for the next pass that a timer or another function starts.
	IsDeferred bool
}

// PostWithOptions is Post, modified by options.
func (r *Runner) PostWithOptions(callback func(), options PostOptions) {
	added := task{callback: callback}
	if options.IsUrgent {
		added.callback = sync.OnceFunc(callback)
		added.urgentPart = added.callback
	}
	r.mutex.Lock()
	r.posted = append(r.posted, added)
	r.mutex.Unlock()
	if !options.IsDeferred {
		r.wakeRun()
	}
}

// PostAndRun is Post, except that the caller runs one pass itself if the loop is idle. urgentPart may be nil. When a
// pass is long, it runs once ahead of the other functions, with the clock still at the start of that pass.
func (r *Runner) PostAndRun(callback, urgentPart func()) {
	r.mutex.Lock()
	r.posted = append(r.posted, task{callback, urgentPart})
	r.runPassAndUnlock()
}

// RunAtPassEnd calls collect on the loop, after the current pass's timers, or sooner if the pass is long. The function
// that it returns then runs, possibly off the loop and during later passes, and must not block.
// Call RunAtPassEnd only from the loop.
func (r *Runner) RunAtPassEnd(collect func() func()) { r.collectors = append(r.collectors, collect) }

// Run handles posted functions and timers until ctx ends. No pass runs after it has returned.
func (r *Runner) Run(ctx context.Context) {
	defer r.wakeTimer.Stop()
	r.mutex.Lock()
	r.isIdle = true
	for ctx.Err() == nil {
		r.runPassAndUnlock()
		select {
		case <-ctx.Done():
		case <-r.wake:
		case <-r.wakeTimer.C:
		}
		r.mutex.Lock()
	}
	for !r.isIdle {
		r.needsPass = true
		r.mutex.Unlock()
		<-r.wake
		r.mutex.Lock()
	}
	r.isIdle = false
	r.mutex.Unlock()
}

func (r *Runner) wakeRun() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// runPassAndUnlock runs a pass, or leaves it to Run if one is running. It needs the mutex.
func (r *Runner) runPassAndUnlock() {
	if !r.isIdle {
		r.needsPass = true
		r.mutex.Unlock()
		return
	}
	now, wallTime := ReadClock(), r.readWallClock()
	r.isIdle, r.needsPass = false, false
	r.running, r.posted = r.posted, r.running[:0]
	r.mutex.Unlock()

	r.Loop.SetNow(now)
	r.Loop.SetWallOffset(wallTime.Sub(now))
	r.runTasks(now)
	r.Loop.RunDue(now)
	if deadline := r.Loop.GetDeadline(); deadline != r.wakeTime {
		r.wakeTime = deadline
		r.wakeTimer.Reset(deadline.Sub(ReadClock()))
	}
	afterPass := r.runCollectors(make([]func(), 0, 1))

	r.mutex.Lock()
	r.isIdle = true
	needsPass := r.needsPass
	r.mutex.Unlock()
	if needsPass {
		r.wakeRun()
	}
	for _, callback := range afterPass {
		callback()
	}
}

func (r *Runner) runTasks(sliceStart Time) {
	for index := range r.running {
		if index > 0 && ReadClock().Sub(sliceStart) >= SliceDuration {
			r.runUrgentParts(r.running[index:])
			sliceStart = ReadClock()
		}
		r.running[index].callback()
	}
	clear(r.running)
}

// runUrgentParts runs those of waiting and of the tasks that were posted during the pass, and releases the output.
func (r *Runner) runUrgentParts(waiting []task) {
	r.mutex.Lock()
	urgentParts := takeUrgentParts(takeUrgentParts(nil, waiting), r.posted)
	r.mutex.Unlock()
	if len(urgentParts) == 0 {
		return
	}
	for _, urgentPart := range urgentParts {
		urgentPart()
	}
	for _, release := range r.runCollectors(nil) {
		release()
	}
}

func takeUrgentParts(taken []func(), tasks []task) []func() {
	for index := range tasks {
		if urgentPart := tasks[index].urgentPart; urgentPart != nil {
			taken, tasks[index].urgentPart = append(taken, urgentPart), nil
		}
	}
	return taken
}

// runCollectors appends the functions that the collectors return.
func (r *Runner) runCollectors(results []func()) []func() {
	for _, collect := range r.collectors {
		results = append(results, collect())
	}
	r.collectors = r.collectors[:0]
	return results
}
