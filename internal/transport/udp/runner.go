// Package udp drives an event loop and its UDP sockets on one goroutine, with
// batched system calls. On Linux it uses epoll, recvmmsg, sendmmsg and
// segmentation offload; on other Unix systems, or with the build tag
// portableudp, it uses poll and one call per datagram.
package udp

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/eventloop"
)

// maxBatchesPerPass bounds how long one socket's backlog delays timers and sends.
const maxBatchesPerPass = 16

// Runner drives a Loop and any number of sockets in real time. Post is safe
// for concurrent use. Everything else, sockets included, may be used before
// Run starts, and afterwards only from handlers, timers and posted functions.
type Runner struct {
	Loop *eventloop.Loop

	tick     time.Duration
	poller   poller
	sockets  map[int]*Socket
	receiver receiver
	queue    sendQueue
	busyTime time.Duration

	mutex     sync.Mutex
	posted    []func()
	isClosed  bool
	isWaiting atomic.Bool
	// A byte in the pipe interrupts the poller.
	wakeReader, wakeWriter int
}

// NewRunner returns a Runner that starts its passes at least tick apart. A
// longer tick gives larger batches and fewer wake-ups, and delays a packet by
// up to that long. The caller must call Run, which frees the Runner.
func NewRunner(tick time.Duration) (*Runner, error) {
	r := &Runner{Loop: eventloop.New(eventloop.ReadClock()), tick: tick, sockets: map[int]*Socket{}}
	pipe, err := openDescriptors(func() ([]int, error) {
		pipe := make([]int, 2)
		return pipe, unix.Pipe(pipe)
	})
	if err != nil {
		return nil, fmt.Errorf("create wake-up pipe: %w", err)
	}
	r.wakeReader, r.wakeWriter = pipe[0], pipe[1]
	if err = r.poller.open(); err == nil {
		err = r.poller.add(r.wakeReader)
	}
	if err != nil {
		r.closePipe()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	return r, nil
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
	if r.isWaiting.Swap(false) {
		_, _ = unix.Write(r.wakeWriter, []byte{0}) // A full pipe wakes the poller as well.
	}
}

// GetBusyTime returns the time that Run has spent not waiting.
func (r *Runner) GetBusyTime() time.Duration { return r.busyTime }

// Run handles datagrams, posted functions and timers, in that order, until ctx
// ends. It then closes the sockets.
func (r *Runner) Run(ctx context.Context) {
	defer r.close()
	defer context.AfterFunc(ctx, func() { r.Post(func() {}) })()
	var batch []func()
	for ctx.Err() == nil {
		r.queue.flush()
		ready := r.waitForInput()
		start := eventloop.ReadClock()
		r.Loop.SetNow(start)
		for _, descriptor := range ready {
			r.drainDescriptor(descriptor)
		}
		r.mutex.Lock()
		batch, r.posted = r.posted, batch[:0]
		r.mutex.Unlock()
		for _, callback := range batch {
			callback()
		}
		clear(batch)
		r.Loop.RunDue(eventloop.ReadClock())
		r.queue.flush()
		passTime := eventloop.ReadClock().Sub(start)
		r.busyTime += passTime
		time.Sleep(r.tick - passTime)
	}
}

func (r *Runner) waitForInput() []int {
	const maxWait = time.Minute
	timeout := min(max(r.Loop.GetDeadline().Sub(eventloop.ReadClock()), 0), maxWait)
	r.mutex.Lock()
	if len(r.posted) > 0 {
		timeout = 0
	}
	r.isWaiting.Store(timeout > 0)
	r.mutex.Unlock()
	defer r.isWaiting.Store(false)
	return r.poller.wait(int((timeout + time.Millisecond - 1) / time.Millisecond))
}

func (r *Runner) drainDescriptor(descriptor int) {
	if descriptor == r.wakeReader {
		var discarded [16]byte
		_, _ = unix.Read(descriptor, discarded[:]) // Any remainder causes one more pass.
		return
	}
	socket := r.sockets[descriptor]
	for i := 0; socket != nil && !socket.isClosed && i < maxBatchesPerPass; i++ {
		if hasMore := r.receiver.receiveBatch(socket); !hasMore {
			return
		}
		r.Loop.SetNow(eventloop.ReadClock())
	}
}

func (r *Runner) close() {
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.poller.close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed, r.posted = true, nil
	r.closePipe()
}

func (r *Runner) closePipe() {
	_ = unix.Close(r.wakeReader)
	_ = unix.Close(r.wakeWriter)
}
