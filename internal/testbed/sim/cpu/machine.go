// Package cpu models a machine with few cores in virtual time. The kernel treats all threads alike: one that needs
// less than an equal share gets what it needs, and the others divide the rest equally.
package cpu

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// demandSmoothingTime is the time constant with which a thread's demand follows its work. It is about the period in
// which the kernel gives each busy thread its turn.
const demandSmoothingTime = 20 * time.Millisecond

// Machine divides its cores among its threads.
type Machine struct {
	loop      *eventloop.Loop
	coreCount float64
	threads   []*Thread
	queues    []*JobQueue
	isStopped bool
}

// NewMachine returns a machine of coreCount cores, of which its operating system uses idleCores.
func NewMachine(loop *eventloop.Loop, coreCount, idleCores float64) *Machine {
	// On a machine that is too small for the idle load, that load slows down too.
	const maxIdleShare = 0.25
	return &Machine{loop: loop, coreCount: coreCount - min(idleCores, maxIdleShare*coreCount)}
}

// ShareCores ends a window. It gives each thread the speed that it would get if it were busy beside the others' demands.
func (m *Machine) ShareCores(window time.Duration) {
	now := m.loop.Now()
	for _, thread := range m.threads {
		thread.measureDemand(now, window)
	}
	byDemand := slices.SortedFunc(slices.Values(m.threads), func(a, b *Thread) int { return cmp.Compare(a.demand, b.demand) })
	for _, thread := range m.threads {
		remainingCores, competitorCount := m.coreCount, float64(len(byDemand))
		for _, other := range byDemand {
			if other != thread && other.demand < remainingCores/competitorCount {
				remainingCores, competitorCount = remainingCores-other.demand, competitorCount-1
			}
		}
		thread.setSpeed(now, min(thread.maxSpeed, remainingCores/competitorCount))
	}
	for _, queue := range m.queues {
		if queue.timer.IsSet() && queue.thread.freeTime > now {
			queue.timer.SetAt(queue.thread.freeTime)
		}
	}
}

// SetStopped stops or continues the machine's process. No job finishes while it is stopped.
func (m *Machine) SetStopped(isStopped bool) {
	m.isStopped = isStopped
	for _, queue := range m.queues {
		if !isStopped && len(queue.jobs) > 0 && !queue.timer.IsSet() {
			queue.timer.SetAfter(0)
		}
	}
}

// Thread is one consumer of a Machine's CPU. Between two calls of ShareCores, each may be used by its own goroutine.
type Thread struct {
	freeTime eventloop.Time
	// speed is the number of cores that the thread gets while it is busy.
	speed, maxSpeed float64
	// demand is the number of cores that the thread has recently used or waited for.
	demand float64
	// busyTime counts up to freeTime. measuredBusyTime is its part before the end of the previous window.
	busyTime, measuredBusyTime time.Duration
}

// NewThread returns a Thread that stands for threadCount threads with equal loads.
func (m *Machine) NewThread(threadCount int) *Thread {
	thread := &Thread{maxSpeed: float64(threadCount), speed: min(float64(threadCount), m.coreCount)}
	m.threads = append(m.threads, thread)
	return thread
}

// StartWork occupies the thread from start, which is not before GetFreeTime, with work that takes cost on a whole core.
func (t *Thread) StartWork(start eventloop.Time, cost time.Duration) {
	duration := time.Duration(float64(cost) / t.speed)
	t.freeTime, t.busyTime = start.Add(duration), t.busyTime+duration
}

// GetFreeTime returns when the thread finishes its current work.
func (t *Thread) GetFreeTime() eventloop.Time { return t.freeTime }

// GetBusyTime returns the time that the thread's work has taken, waiting for a core included.
func (t *Thread) GetBusyTime() time.Duration { return t.busyTime }

func (t *Thread) measureDemand(now eventloop.Time, window time.Duration) {
	elapsedBusyTime := t.busyTime - max(0, t.freeTime.Sub(now))
	utilization := min(1, float64(elapsedBusyTime-t.measuredBusyTime)/float64(window))
	t.measuredBusyTime = elapsedBusyTime
	// A thread that was never idle would have used more, so its demand grows until it has its equal share.
	const growthFactor = 1.5
	usage := utilization * t.speed
	if utilization == 1 {
		usage = min(t.maxSpeed, usage*growthFactor)
	}
	t.demand += (usage - t.demand) * float64(window) / float64(window+demandSmoothingTime)
}

func (t *Thread) setSpeed(now eventloop.Time, speed float64) {
	if remaining := t.freeTime.Sub(now); remaining > 0 {
		extension := time.Duration(float64(remaining)*t.speed/speed) - remaining
		t.freeTime, t.busyTime = t.freeTime.Add(extension), t.busyTime+extension
	}
	t.speed = speed
}

// JobQueue is a thread that does jobs in order, on the Machine's loop.
type JobQueue struct {
	machine *Machine
	thread  *Thread
	// jobs[0] ends at the timer, which is not set while that end is overdue because the machine is stopped.
	jobs  []job
	timer *eventloop.Timer
}

type job struct {
	cost   time.Duration
	finish func()
}

// NewJobQueue returns an idle JobQueue.
func (m *Machine) NewJobQueue() *JobQueue {
	queue := &JobQueue{machine: m, thread: m.NewThread(1)}
	queue.timer = m.loop.NewTimer(queue.finishJob)
	m.queues = append(m.queues, queue)
	return queue
}

// AddJob calls finish when the thread has done its earlier jobs, and then work that takes cost on a whole core.
func (q *JobQueue) AddJob(cost time.Duration, finish func()) {
	q.jobs = append(q.jobs, job{cost, finish})
	if len(q.jobs) == 1 {
		q.startJob()
	}
}

func (q *JobQueue) startJob() {
	q.thread.StartWork(q.machine.loop.Now(), q.jobs[0].cost)
	q.timer.SetAt(q.thread.freeTime)
}

func (q *JobQueue) finishJob() {
	if q.machine.isStopped {
		return
	}
	finish := q.jobs[0].finish
	q.jobs[0], q.jobs = job{}, q.jobs[1:]
	if len(q.jobs) > 0 {
		q.startJob()
	}
	finish()
}
