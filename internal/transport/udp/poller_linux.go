//go:build !portableudp

package udp

import "golang.org/x/sys/unix"

// poller is separate from the Go runtime's, which would wake a thread for
// every datagram that arrives or leaves while the Runner sleeps between passes.
type poller struct {
	descriptor int
	events     [256]unix.EpollEvent
	ready      []int
}

func (p *poller) open() (err error) {
	p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return err
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

func (p *poller) add(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
}

func (p *poller) remove(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // Fails only if it was not added.
}

// wait returns the readable descriptors. After an interruption, such as the
// resumption of a stopped process, it polls again so that input precedes timers.
func (p *poller) wait(timeoutMillis int) []int {
	count, err := unix.EpollWait(p.descriptor, p.events[:], timeoutMillis)
	for err == unix.EINTR {
		count, err = unix.EpollWait(p.descriptor, p.events[:], 0)
	}
	p.ready = p.ready[:0]
	for _, event := range p.events[:max(count, 0)] {
		p.ready = append(p.ready, int(event.Fd))
	}
	return p.ready
}
