package udp

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// idleTicks is the gap between events, in ticks, from which a thread blocks
	// on its sockets instead of ticking. One such wait costs about that many ticks.
	idleTicks = 3
	// maxWait bounds a timeout when no timer is set.
	maxWait = time.Minute
)

// thread runs the passes of some Runners on one goroutine.
type thread struct {
	batches     batches
	runners     []*Runner
	descriptors []unix.PollFd
	readable    []*Socket
	waiter      waiter
	// sockets are those of descriptors, and waitedSockets those of the latest wait.
	sockets, waitedSockets []*Socket
	// pollTime is the earliest next check of the sockets.
	pollTime eventloop.Time
}

// run returns when ctx ends. It calls repack if the Runners need more threads.
func (t *thread) run(ctx context.Context, runners []*Runner, repack func()) {
	t.runners, t.waiter = runners, waiter{}
	defer t.waiter.close()
	for _, r := range runners {
		r.batches = &t.batches
	}
	defer context.AfterFunc(ctx, func() { runners[0].Post(func() {}) })()
	tick := runners[0].tick
	var lastWorkTime eventloop.Time
	for ctx.Err() == nil {
		start := eventloop.ReadClock()
		isDense := start.Sub(lastWorkTime) < idleTicks*tick
		if t.runPasses(start) {
			lastWorkTime = start
		}
		switch {
		case len(runners) > 1 && sumLoad(runners) > splitLoad:
			repack()
		case ctx.Err() != nil:
		case isDense:
			t.waiter.unregisterAll()
			sleepWithoutScheduler(start.Add(tick))
		default:
			t.waitForEvent()
		}
	}
}

func (t *thread) listSockets() {
	t.descriptors, t.sockets = t.descriptors[:0], t.sockets[:0]
	for _, r := range t.runners {
		t.sockets = append(t.sockets, r.sockets...)
		for _, socket := range r.sockets {
			t.descriptors = append(t.descriptors, unix.PollFd{Fd: int32(socket.descriptor), Events: unix.POLLIN})
		}
	}
}

func (t *thread) runPasses(now eventloop.Time) (didWork bool) {
	t.listSockets()
	if now >= t.pollTime {
		t.pollTime = now.Add(t.runners[0].receiveInterval)
		pollWithoutBlocking(t.descriptors)
	}
	results := t.descriptors
	for _, r := range t.runners {
		t.readable = t.readable[:0]
		for index, socket := range r.sockets {
			if results[index].Revents != 0 {
				t.readable = append(t.readable, socket)
			}
		}
		results = results[len(r.sockets):]
		didWork = r.runPass(now, t.readable) || didWork
		now = r.loadTime
	}
	return didWork
}

func (t *thread) waitForEvent() {
	t.pollTime = 0
	t.listSockets()
	// A new socket may have the descriptor of a closed one.
	if !slices.Equal(t.sockets, t.waitedSockets) {
		t.waiter.unregisterAll()
		t.waitedSockets = slices.Clone(t.sockets)
	}
	now := eventloop.ReadClock()
	deadline := now.Add(maxWait)
	for _, r := range t.runners {
		deadline = min(deadline, r.startWait())
		t.descriptors = append(t.descriptors, unix.PollFd{Fd: int32(r.wakeReader), Events: unix.POLLIN})
	}
	if deadline > now {
		t.waiter.waitUntilReadable(t.descriptors, deadline.Sub(now))
	}
	for _, r := range t.runners {
		r.finishWait()
	}
}

// pollBlocking waits in a system call. An interruption only causes an early pass.
func pollBlocking(descriptors []unix.PollFd, timeout time.Duration) {
	_, _ = unix.Poll(descriptors, int((timeout+time.Millisecond-1)/time.Millisecond))
}
