package servers

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// demandSmoothingTime is the time constant with which a thread's demand follows its work. It is about the period in
// which the kernel gives each busy thread its turn.
const demandSmoothingTime = 20 * time.Millisecond

// Thread is one consumer of a machine's CPU. The kernel treats all threads alike: one that wants less than an equal
// share gets what it wants, and the others divide the rest equally. So media, the control loop and handshakes all slow
// down when the machine is saturated. Its times are on the cluster's clock.
type Thread struct {
	// FreeTime is when the thread finishes its current work.
	FreeTime eventloop.Time
	// maxSpeed is 1, unless the thread stands for several.
	maxSpeed float64
	// speed is the part of a core that the thread gets while it is busy, or 0 if the CPU is unlimited.
	speed float64
	// demand is the part of a core that the thread has recently used or waited for.
	demand float64
	// busyTime counts up to FreeTime. measuredBusyTime is its part before the end of the previous window.
	busyTime, measuredBusyTime time.Duration
}

func (i *Instance) newThread(maxSpeed float64) *Thread {
	thread := &Thread{maxSpeed: maxSpeed, speed: min(maxSpeed, i.Process.CoreCount)}
	i.threads = append(i.threads, thread)
	return thread
}

// IsLimited reports whether the thread's work takes virtual time.
func (t *Thread) IsLimited() bool { return t.speed > 0 }

// startWork occupies the thread from start, which is not before FreeTime, with work that takes cost on a whole core.
func (t *Thread) startWork(start eventloop.Time, cost time.Duration) {
	var duration time.Duration
	if t.IsLimited() {
		duration = time.Duration(float64(cost) / t.speed)
	}
	t.FreeTime, t.busyTime = start.Add(duration), t.busyTime+duration
}

// GetBusyTime returns the time that the thread's work has taken.
func (t *Thread) GetBusyTime() time.Duration { return t.busyTime }

func (t *Thread) measureDemand(now eventloop.Time, window time.Duration) {
	elapsedBusyTime := t.busyTime - max(0, t.FreeTime.Sub(now))
	utilization := min(1, float64(elapsedBusyTime-t.measuredBusyTime)/float64(window))
	t.measuredBusyTime = elapsedBusyTime
	// A thread that was never idle would have used more, so that its demand grows until it has its equal share.
	const growthFactor = 1.5
	usage := utilization * t.speed
	if utilization == 1 {
		usage = min(t.maxSpeed, usage*growthFactor)
	}
	t.demand += (usage - t.demand) * float64(window) / float64(window+demandSmoothingTime)
}

func (t *Thread) setSpeed(now eventloop.Time, speed float64) {
	if remaining := t.FreeTime.Sub(now); remaining > 0 {
		extension := time.Duration(float64(remaining)*t.speed/speed) - remaining
		t.FreeTime, t.busyTime = t.FreeTime.Add(extension), t.busyTime+extension
	}
	t.speed = speed
}

// shareCores gives each thread the speed that it would get if it were busy beside the others' demands.
func (i *Instance) shareCores(window time.Duration) {
	// On a machine that is too small for the idle load, that load slows down too.
	const maxIdleShare = 0.25
	now, coreCount := i.cluster.Loop.Now(), i.Process.CoreCount
	coreCount -= min(i.cluster.Costs.IdleCores, maxIdleShare*coreCount)
	for _, thread := range i.threads {
		thread.measureDemand(now, window)
	}
	byDemand := slices.SortedFunc(slices.Values(i.threads), func(a, b *Thread) int {
		return cmp.Compare(a.demand, b.demand)
	})
	for _, thread := range i.threads {
		remainingCores, competitorCount := coreCount, float64(len(byDemand))
		for _, other := range byDemand {
			if other != thread && other.demand < remainingCores/competitorCount {
				remainingCores, competitorCount = remainingCores-other.demand, competitorCount-1
			}
		}
		thread.setSpeed(now, min(thread.maxSpeed, remainingCores/competitorCount))
	}
	i.control.followFreeTime()
	i.goroutines.followFreeTime()
}

// jobQueue is a thread that does jobs in order.
type jobQueue struct {
	*Thread
	instance *Instance
	// jobs[0] ends at the timer, which is not set while that end is overdue because of a pause.
	jobs  []job
	timer *eventloop.Timer
}

type job struct {
	cost   time.Duration
	finish func()
}

func newJobQueue(i *Instance) *jobQueue {
	q := &jobQueue{Thread: i.newThread(1), instance: i}
	q.timer = i.cluster.Loop.NewTimer(q.finishJob)
	return q
}

// addJob calls finish when the thread has paid cost, or never if the instance ends first.
func (q *jobQueue) addJob(cost time.Duration, finish func()) { q.insertJob(len(q.jobs), cost, finish) }

// addNextJob is addJob for work that waits only for the job in progress.
func (q *jobQueue) addNextJob(cost time.Duration, finish func()) {
	q.insertJob(min(1, len(q.jobs)), cost, finish)
}

func (q *jobQueue) insertJob(index int, cost time.Duration, finish func()) {
	if len(q.jobs) == 0 && !q.IsLimited() && q.instance.IsRunning() {
		finish()
		return
	}
	q.jobs = slices.Insert(q.jobs, index, job{cost, finish})
	if len(q.jobs) == 1 {
		q.startJob()
	}
}

func (q *jobQueue) startJob() {
	q.startWork(q.instance.cluster.Loop.Now(), q.jobs[0].cost)
	q.timer.SetAt(q.FreeTime)
}

func (q *jobQueue) finishJob() {
	if !q.instance.IsRunning() {
		return
	}
	finish := q.jobs[0].finish
	q.jobs[0], q.jobs = job{}, q.jobs[1:]
	if len(q.jobs) > 0 {
		q.startJob()
	}
	finish()
}

func (q *jobQueue) followFreeTime() {
	if q.timer.IsSet() && q.FreeTime > q.instance.cluster.Loop.Now() {
		q.timer.SetAt(q.FreeTime)
	}
}

func (q *jobQueue) resume(delay time.Duration) {
	if len(q.jobs) > 0 && !q.timer.IsSet() {
		q.timer.SetAfter(delay)
	}
}
