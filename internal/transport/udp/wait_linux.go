//go:build !portableudp

package udp

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepWithoutScheduler costs one context switch. time.Sleep costs four or
// five, because it also wakes the runtime's monitor and a spinning thread. The
// runtime's preemption signal ends the sleep early, so garbage collection never waits for it.
func sleepWithoutScheduler(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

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

// waitUntilReadable parks the goroutine in the runtime's poller, so that an
// idle process has no running thread. The sockets are registered only for this
// wait: a permanent registration would wake a thread for each datagram between ticks.
func waitUntilReadable(descriptors []unix.PollFd, timeout time.Duration) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		// Calls must continue when the process has run out of descriptors.
		pollBlocking(descriptors, timeout)
		return
	}
	_ = unix.SetNonblock(epoll, true) // Fails only for an invalid descriptor.
	file := os.NewFile(uintptr(epoll), "epoll")
	defer file.Close()
	for _, entry := range descriptors {
		if err == nil {
			err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(entry.Fd), &unix.EpollEvent{Events: unix.EPOLLIN})
		}
	}
	if err != nil || file.SetReadDeadline(time.Now().Add(timeout)) != nil {
		pollBlocking(descriptors, timeout)
		return
	}
	conn, _ := file.SyscallConn()                                                 // Fails only for a nil file.
	_ = conn.Read(func(uintptr) bool { return pollWithoutBlocking(descriptors) }) // Fails at the deadline.
}
