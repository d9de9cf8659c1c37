// Package udp drives event loops and their UDP sockets with few wake-ups and
// batched system calls. On Linux it uses recvmmsg, sendmmsg and segmentation
// offload; on other Unix systems, or with the build tag portableudp, it makes
// one call per datagram.
package udp

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/latency"
)

const (
	// maxBatchesPerPass bounds how long one socket's backlog delays timers and sends.
	maxBatchesPerPass = 16
	// loadWindow is the time constant of a Runner's load. A shorter one adds a
	// thread sooner, and mistakes more bursts for lasting load.
	loadWindow = 40 * time.Millisecond
)

// Runner drives a Loop and any number of sockets in real time. Post is safe
// for concurrent use. Everything else, sockets included, may be used before
// Run starts, and afterwards only from handlers, timers and posted functions.
type Runner struct {
	Loop *eventloop.Loop

	tick, receiveInterval time.Duration
	sockets               []*Socket
	// running holds the posted functions of the current pass.
	running  []func()
	batches  *batches
	busyTime time.Duration
	// residenceTimes is nil unless they are measured.
	residenceTimes *latency.Histogram
	// load is the recent share of time spent in passes, as of loadTime.
	load     float64
	loadTime eventloop.Time
	// progressTime is when the current pass started its latest step, or 0 between passes.
	progressTime atomic.Int64

	mutex     sync.Mutex
	posted    []func()
	isWaiting bool
	isClosed  bool
	// A byte in the pipe ends an idle wait.
	wakeReader, wakeWriter int
}

// batches are the buffers of one thread, which its Runners use in turn.
type batches struct {
	receiver receiver
	queue    sendQueue
}

// NewRunner returns a Runner that, under steady traffic, makes one pass per
// tick. A longer tick gives larger batches and fewer wake-ups, and delays a
// packet by up to that long. With tick 0 every event is handled at once. The
// caller must call Run or RunGroup, which free the Runner.
func NewRunner(tick time.Duration) (*Runner, error) {
	pipe, err := openDescriptors(func() ([]int, error) {
		pipe := make([]int, 2)
		return pipe, unix.Pipe(pipe)
	})
	if err != nil {
		return nil, fmt.Errorf("create wake-up pipe: %w", err)
	}
	return &Runner{Loop: eventloop.New(eventloop.ReadClock()), tick: tick, wakeReader: pipe[0], wakeWriter: pipe[1]}, nil
}

// Post queues callback to run on the loop, in posting order. It never blocks.
// After Run has returned it does nothing.
func (r *Runner) Post(callback func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return
	}
	r.posted = append(r.posted, callback)
	if r.isWaiting {
		r.isWaiting = false
		writeWakeByte(r.wakeWriter) // The pipe holds at most this byte.
	}
}

// SetReceiveInterval makes a ticking Runner leave at least interval between two
// reads of its sockets, which pays if it has many. Loop.GetArrivalTime stays exact.
func (r *Runner) SetReceiveInterval(interval time.Duration) { r.receiveInterval = interval }

// GetBusyTime returns the time that the Runner has spent in passes.
func (r *Runner) GetBusyTime() time.Duration { return r.busyTime }

// GetStall returns how long the current pass has been in one step, or 0 between passes. It is safe for concurrent use.
func (r *Runner) GetStall(now eventloop.Time) time.Duration {
	if progressTime := eventloop.Time(r.progressTime.Load()); progressTime != 0 {
		return now.Sub(progressTime)
	}
	return 0
}

// Run handles datagrams, posted functions and timers, in that order, until ctx
// ends. It then closes the sockets.
func (r *Runner) Run(ctx context.Context) { RunGroup(ctx, []*Runner{r}) }

// runPass handles whatever is ready, and reports whether there was anything.
func (r *Runner) runPass(start eventloop.Time, readable []*Socket) (didWork bool) {
	r.mutex.Lock()
	r.running, r.posted = r.posted, r.running[:0]
	r.mutex.Unlock()
	if len(readable) == 0 && len(r.running) == 0 && r.Loop.GetDeadline() > start {
		r.addBusyTime(start, 0)
		return false
	}
	r.Loop.SetNow(start)
	r.progressTime.Store(int64(start))
	defer r.progressTime.Store(0)
	for _, socket := range readable {
		for range maxBatchesPerPass {
			if socket.isClosed || !r.batches.receiver.receiveBatch(socket) {
				break
			}
			r.progressTime.Store(int64(eventloop.ReadClock()))
		}
	}
	for _, callback := range r.running {
		callback()
	}
	clear(r.running)
	now := eventloop.ReadClock()
	r.progressTime.Store(int64(now))
	r.Loop.RunDue(now)
	r.batches.queue.flush()
	end := eventloop.ReadClock()
	r.addBusyTime(end, end.Sub(start))
	return true
}

func (r *Runner) addBusyTime(now eventloop.Time, busyTime time.Duration) {
	elapsed := now.Sub(r.loadTime)
	r.load = (r.load*float64(loadWindow) + float64(busyTime)) / float64(loadWindow+elapsed)
	r.loadTime = now
	r.busyTime += busyTime
}

// startWait makes Post write to the pipe, and returns when the next pass is due.
func (r *Runner) startWait() eventloop.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isWaiting = true
	if len(r.posted) > 0 {
		return 0
	}
	return r.Loop.GetDeadline()
}

func (r *Runner) finishWait() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isWaiting {
		readWakeByte(r.wakeReader) // Post has written the byte.
	}
	r.isWaiting = false
}

func (r *Runner) close() {
	for len(r.sockets) > 0 {
		r.sockets[0].Close()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed, r.posted = true, nil
	_ = unix.Close(r.wakeReader)
	_ = unix.Close(r.wakeWriter)
}
