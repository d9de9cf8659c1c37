//go:build !portableudp

package udp

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// sleepWithoutScheduler costs one context switch. time.Sleep costs four or
// five, because it also wakes the runtime's monitor and a spinning thread. The
// runtime's preemption signal ends the sleep early, so garbage collection never waits for it.
func sleepWithoutScheduler(deadline eventloop.Time) {
	restartTimeSlice()
	if duration := deadline.Sub(eventloop.ReadClock()); duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// restartTimeSlice yields to the goroutines of this processor only, and wakes no thread, unlike runtime.Gosched.
// Without it the runtime preempts a ticking goroutine every 10 ms, and often resumes it on a core with a cold cache.
// The runtime exports the symbol for this use, and keeps its signature (go.dev/issue/67401).
//
//go:linkname restartTimeSlice runtime.goyield
func restartTimeSlice()

// pollWithoutBlocking fills in Revents, and reports whether any is set.
func pollWithoutBlocking(descriptors []unix.PollFd) (isReadable bool) {
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(unsafe.SliceData(descriptors))), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return count != 0
		}
	}
}

// transferWakeByte reads or writes the pipe without the scheduler, like every call of a waiter. An ordinary
// system call in an idle process makes the runtime's monitor thread wake up to 60 times.
func transferWakeByte(call uintptr, descriptor int) {
	var value byte
	_, _, _ = unix.RawSyscall(call, uintptr(descriptor), uintptr(unsafe.Pointer(&value)), 1)
}

func writeWakeByte(descriptor int) { transferWakeByte(unix.SYS_WRITE, descriptor) }
func readWakeByte(descriptor int)  { transferWakeByte(unix.SYS_READ, descriptor) }

// waiter parks a goroutine in the runtime's poller, so that an idle process has no running thread.
type waiter struct {
	// file is nil until the first wait.
	file       *os.File
	conn       syscall.RawConn
	epoll      int
	registered []int32
}

// waitUntilReadable keeps descriptors registered until unregisterAll, which must precede any change to them.
func (w *waiter) waitUntilReadable(descriptors []unix.PollFd, timeout time.Duration) {
	if w.registerAll(descriptors) != nil || w.file.SetReadDeadline(time.Now().Add(timeout)) != nil {
		// Calls must continue when the process has run out of descriptors.
		pollBlocking(descriptors, timeout)
		return
	}
	_ = w.conn.Read(func(uintptr) bool { return pollWithoutBlocking(descriptors) }) // Fails at the deadline.
}

func (w *waiter) registerAll(descriptors []unix.PollFd) (err error) {
	if w.file == nil {
		if w.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return err
		}
		_ = unix.SetNonblock(w.epoll, true) // Fails only for an invalid descriptor.
		w.file = os.NewFile(uintptr(w.epoll), "epoll")
		w.conn, _ = w.file.SyscallConn() // Fails only for a nil file.
	}
	for _, entry := range descriptors[len(w.registered):] {
		if err := unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, int(entry.Fd), &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
			return err
		}
		w.registered = append(w.registered, entry.Fd)
	}
	return nil
}

// unregisterAll also precedes ticking, since a registered socket would wake a thread for each datagram between ticks.
func (w *waiter) unregisterAll() {
	for _, descriptor := range w.registered {
		_ = unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, int(descriptor), nil) // Fails for a closed socket, which the kernel has removed.
	}
	w.registered = w.registered[:0]
}

func (w *waiter) close() {
	if w.file != nil {
		_ = w.file.Close()
	}
}
