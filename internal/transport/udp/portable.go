//go:build !linux || portableudp

package udp

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// receiveBatchSize is how many datagrams share one reading of the clock.
const receiveBatchSize = 64

type poller struct {
	descriptors []unix.PollFd
	ready       []int
}

func (p *poller) open() error { return nil }
func (p *poller) close()      { p.descriptors = nil }

func (p *poller) add(descriptor int) error {
	p.descriptors = append(p.descriptors, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

func (p *poller) remove(descriptor int) {
	p.descriptors = slices.DeleteFunc(p.descriptors, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

func (p *poller) wait(timeoutMillis int) []int {
	for {
		if _, err := unix.Poll(p.descriptors, timeoutMillis); err != unix.EINTR {
			break
		}
		timeoutMillis = 0
	}
	p.ready = p.ready[:0]
	for _, entry := range p.descriptors {
		if entry.Revents != 0 {
			p.ready = append(p.ready, int(entry.Fd))
		}
	}
	return p.ready
}

type receiver struct{ buffer [MaxDatagramSize]byte }

func (r *receiver) receiveBatch(socket *Socket) (hasMore bool) {
	for range receiveBatchSize {
		size, source, err := unix.Recvfrom(socket.descriptor, r.buffer[:], 0)
		if err != nil {
			return false
		}
		if socket.handler(convertFromSockaddr(source), r.buffer[:size]); socket.isClosed {
			return false
		}
	}
	return true
}

// sendQueue sends each datagram at once.
type sendQueue struct{}

func (*sendQueue) add(socket *Socket, destination netip.AddrPort, packet []byte) {
	socket.sendUnbatched(destination, packet)
}

func (*sendQueue) flush() {}

func (*Socket) enableOffloads() error       { return nil }
func (*Socket) getReceiveDropCount() uint64 { return 0 }

// SetSteering has no effect on this system: any of the sockets may receive any datagram.
func (*Socket) SetSteering(map[netip.AddrPort]int) error { return nil }
