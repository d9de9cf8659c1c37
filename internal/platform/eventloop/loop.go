package eventloop

import "time"

// Loop holds the current time and the timers of the state machines that share
// one thread. It is not safe for concurrent use. Timers with equal deadlines
// fire in the order in which they were set.
type Loop struct {
	now           Time
	wallOffset    time.Duration
	inputDelay    time.Duration
	departureTime Time
	heap          []heapEntry
	setCount      uint64
}

type heapEntry struct {
	deadline Time
	order    uint64
	timer    *Timer
}

func (e *heapEntry) precedes(other *heapEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.order < other.order
}

// New returns a Loop whose clock reads now.
func New(now Time) *Loop { return &Loop{now: now} }

// Now returns the time of the event that is being handled.
func (l *Loop) Now() Time { return l.now }

// GetWallTime returns Now by the host's wall clock, which an operator or NTP may step in either direction.
// Use it to check a token and to date an event, and never to measure a duration.
func (l *Loop) GetWallTime() WallTime { return WallTime(l.now.Add(l.wallOffset)) }

// SetWallOffset tells the loop how far the host's wall clock is ahead of Now.
func (l *Loop) SetWallOffset(offset time.Duration) { l.wallOffset = offset }

// SetInputDelay tells the loop how long the datagram that is handled next waited in a buffer.
func (l *Loop) SetInputDelay(delay time.Duration) { l.inputDelay = delay }

// GetArrivalTime returns when the datagram that is being handled reached this
// host. Unlike Now, it does not make a busy loop look like a congested link.
func (l *Loop) GetArrivalTime() Time { return l.now.Add(-l.inputDelay) }

// SetDepartureTime tells the loop when its driver last passed datagrams to the kernel.
func (l *Loop) SetDepartureTime(departureTime Time) { l.departureTime = departureTime }

// GetDepartureTime returns when a datagram that is sent next leaves this host. Unlike
// Now, it advances during a long event, whose duration would look like a queue on the link.
func (l *Loop) GetDepartureTime() Time { return max(l.now, l.departureTime) }

// SetNow advances the clock without firing timers. An earlier time is ignored.
func (l *Loop) SetNow(now Time) { l.now = max(l.now, now) }

// GetDeadline returns the earliest timer deadline, or Never.
func (l *Loop) GetDeadline() Time {
	if len(l.heap) == 0 {
		return Never
	}
	return l.heap[0].deadline
}

// RunDue advances the clock to now and then fires every due timer. Real-time
// drivers use it: a late timer observes how late it is.
func (l *Loop) RunDue(now Time) {
	l.SetNow(now)
	l.RunUntil(l.now)
}

// RunUntil fires every timer that is due by end, each at its own deadline, and
// then advances the clock to end. Virtual-time drivers and tests use it.
func (l *Loop) RunUntil(end Time) {
	for len(l.heap) > 0 && l.heap[0].deadline <= end {
		timer := l.heap[0].timer
		l.SetNow(l.heap[0].deadline)
		timer.Stop()
		timer.callback()
	}
	l.SetNow(end)
}

// RunFor is RunUntil(Now() + duration).
func (l *Loop) RunFor(duration time.Duration) { l.RunUntil(l.now.Add(duration)) }

// NewTimer returns a stopped timer. Setting it again does not allocate.
func (l *Loop) NewTimer(callback func()) *Timer {
	return &Timer{loop: l, callback: callback, index: -1}
}

// RunAfter calls callback once, after delay.
func (l *Loop) RunAfter(delay time.Duration, callback func()) *Timer {
	timer := l.NewTimer(callback)
	timer.SetAfter(delay)
	return timer
}

// RunEvery calls callback every interval until the returned timer is stopped.
// Intervals that elapse while the loop is stalled produce one call.
func (l *Loop) RunEvery(interval time.Duration, callback func()) *Timer {
	timer := l.NewTimer(nil)
	timer.callback = func() {
		timer.SetAfter(interval)
		callback()
	}
	timer.SetAfter(interval)
	return timer
}

// Timer calls a function on its Loop at a deadline.
type Timer struct {
	loop     *Loop
	callback func()
	index    int
}

// IsSet reports whether the timer has a deadline.
func (t *Timer) IsSet() bool { return t.index >= 0 }

// SetAt replaces the deadline. Never stops the timer.
func (t *Timer) SetAt(deadline Time) {
	if deadline == Never {
		t.Stop()
		return
	}
	loop := t.loop
	if !t.IsSet() {
		t.index = len(loop.heap)
		loop.heap = append(loop.heap, heapEntry{})
	}
	loop.setCount++
	loop.insertAt(t.index, heapEntry{deadline, loop.setCount, t})
}

// SetAfter replaces the deadline with Now() + delay.
func (t *Timer) SetAfter(delay time.Duration) { t.SetAt(t.loop.now.Add(delay)) }

// SetNoLaterThan sets the deadline unless the timer is already due by then.
func (t *Timer) SetNoLaterThan(deadline Time) {
	if !t.IsSet() || deadline < t.loop.heap[t.index].deadline {
		t.SetAt(deadline)
	}
}

// Stop removes the deadline, if any.
func (t *Timer) Stop() {
	if !t.IsSet() {
		return
	}
	loop, index := t.loop, t.index
	lastIndex := len(loop.heap) - 1
	last := loop.heap[lastIndex]
	loop.heap[lastIndex] = heapEntry{}
	loop.heap = loop.heap[:lastIndex]
	t.index = -1
	if index != lastIndex {
		loop.insertAt(index, last)
	}
}

// insertAt stores entry in the vacant heap position index and restores heap order.
func (l *Loop) insertAt(index int, entry heapEntry) {
	heap := l.heap
	for index > 0 {
		parent := (index - 1) / 2
		if !entry.precedes(&heap[parent]) {
			break
		}
		heap[index] = heap[parent]
		heap[index].timer.index = index
		index = parent
	}
	for child := 2*index + 1; child < len(heap); child = 2*index + 1 {
		if child+1 < len(heap) && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if !heap[child].precedes(&entry) {
			break
		}
		heap[index] = heap[child]
		heap[index].timer.index = index
		index = child
	}
	heap[index] = entry
	entry.timer.index = index
}
