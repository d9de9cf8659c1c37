//go:build !linux || portableudp

package udp

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// receiveBatchSize is how many datagrams share one reading of the clock.
const receiveBatchSize = 64

func sleepWithoutScheduler(deadline eventloop.Time) { time.Sleep(deadline.Sub(eventloop.ReadClock())) }

func pollWithoutBlocking(descriptors []unix.PollFd) { pollBlocking(descriptors, 0) }

func writeWakeByte(descriptor int) { _, _ = unix.Write(descriptor, []byte{0}) }
func readWakeByte(descriptor int)  { _, _ = unix.Read(descriptor, []byte{0}) }

// waiter waits in a system call, and has no state.
type waiter struct{}

func (waiter) waitUntilReadable(descriptors []unix.PollFd, timeout time.Duration) {
	pollBlocking(descriptors, timeout)
}

func (waiter) unregisterAll() {}
func (waiter) close()         {}

type receiver struct{ buffer [MaxDatagramSize]byte }

func (r *receiver) receiveBatch(socket *Socket) (hasMore bool) {
	socket.runner.Loop.SetNow(eventloop.ReadClock())
	for range receiveBatchSize {
		size, source, err := unix.Recvfrom(socket.descriptor, r.buffer[:], 0)
		if err != nil {
			return false
		}
		socket.handler(convertFromSockaddr(source), r.buffer[:size])
		if socket.runner.RecordArrival(socket.runner.Loop.Now()); socket.isClosed {
			return false
		}
	}
	return true
}

// sendQueue sends each datagram at once.
type sendQueue struct{ arrivalLog }

func (*sendQueue) add(socket *Socket, destination netip.AddrPort, packet []byte) {
	socket.sendUnbatched(destination, packet)
}

func (q *sendQueue) flush() { q.recordDeparture() }

func (*Socket) enableOffloads()             {}
func (*Socket) getReceiveDropCount() uint64 { return 0 }

// SetSteering has no effect on this system: any of the sockets may receive any datagram.
func (*Socket) SetSteering(map[netip.AddrPort]int) error { return nil }
