//go:build !portableudp

package udp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxQueuedMessages and maxQueuedBytes bound one flush. Larger values save under 1% of
	// the CPU, delay the first datagram and push the queue out of the cache. A message's index is a byte.
	maxQueuedMessages = 255
	maxQueuedBytes    = 128 << 10
	// flushReserve is the storage in which no message starts, so that a flush rarely splits one.
	flushReserve = 12 << 10
	// maxSegments keeps a message of full datagrams under the 64 KiB limit.
	maxSegments = 31
)

// message is consecutive datagrams of one destination. All but the last have
// segmentSize bytes, so the kernel takes them through its stack as one packet.
type message struct {
	socket       *Socket
	destination  netip.AddrPort
	data         []byte
	segmentSize  int
	segmentCount int
}

func (m *message) canAppend(socket *Socket, destination netip.AddrPort, size int) bool {
	return m.destination == destination && m.socket == socket && socket.canSegment &&
		size > 0 && size <= m.segmentSize && len(m.data) == m.segmentCount*m.segmentSize && m.segmentCount < maxSegments
}

// segmentControl is a control message of type UDP_SEGMENT.
type segmentControl struct {
	unix.Cmsghdr
	data [2]byte
}

type sendQueue struct {
	arrivalLog

	messageCount int
	// storage holds the messages' data in its first byteCount bytes.
	storage      [maxQueuedBytes]byte
	byteCount    int
	messages     [maxQueuedMessages]message
	headers      [maxQueuedMessages]messageHeader
	vectors      [maxQueuedMessages]unix.Iovec
	destinations [maxQueuedMessages]rawAddress
	controls     [maxQueuedMessages]segmentControl
	// latestIndexes holds the latest message for each low byte of the destination
	// port. A datagram may join only that one, which keeps each destination's order.
	latestIndexes [256]uint8
}

func (s *Socket) enableOffloads() {
	_, err := unix.GetsockoptInt(s.descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.canSegment = err == nil
	_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // Without it, the input delay is 0.
	_ = unix.SetsockoptInt(s.descriptor, unix.SOL_UDP, unix.UDP_GRO, 1)           // Without it, each datagram arrives alone.
}

func (q *sendQueue) add(socket *Socket, destination netip.AddrPort, packet []byte) {
	index := &q.latestIndexes[uint8(destination.Port())]
	latest := &q.messages[*index]
	if int(*index) >= q.messageCount || !latest.canAppend(socket, destination, len(packet)) || !q.moveToEnd(latest, len(packet)) {
		if q.messageCount == maxQueuedMessages || q.byteCount+len(packet) > maxQueuedBytes-flushReserve {
			q.flush()
			socket.runner.Loop.SetDepartureTime(eventloop.ReadClock())
		}
		*index = uint8(q.messageCount)
		latest = &q.messages[*index]
		*latest = message{socket: socket, destination: destination, data: q.storage[q.byteCount:q.byteCount], segmentSize: len(packet)}
		q.messageCount++
	}
	latest.data = append(latest.data, packet...)
	latest.segmentCount++
	q.byteCount += len(packet)
}

// moveToEnd makes m the last message in the storage, and reports false if size more bytes would not fit.
func (q *sendQueue) moveToEnd(m *message, size int) bool {
	if cap(m.data)-len(m.data) == maxQueuedBytes-q.byteCount {
		return q.byteCount+size <= maxQueuedBytes
	}
	if q.byteCount+len(m.data)+size > maxQueuedBytes {
		return false
	}
	m.data = append(q.storage[q.byteCount:q.byteCount], m.data...)
	q.byteCount += len(m.data)
	return true
}

func (q *sendQueue) flush() {
	for i := range q.messageCount {
		q.prepareHeader(i)
	}
	for start := 0; start < q.messageCount; {
		socket, end := q.messages[start].socket, start+1
		for end < q.messageCount && q.messages[end].socket == socket {
			end++
		}
		if sentCount, errno := transferMessages(unix.SYS_SENDMMSG, socket, q.headers[start:end]); errno == 0 {
			start += sentCount
		} else {
			q.messages[start].handleError(errno)
			start++
		}
	}
	q.messageCount, q.byteCount = 0, 0
	q.recordDeparture()
}

func (q *sendQueue) prepareHeader(i int) {
	m, header := &q.messages[i], &q.headers[i]
	q.destinations[i].encode(m.destination, m.socket.isIPv6())
	q.vectors[i].Base = unsafe.SliceData(m.data)
	q.vectors[i].SetLen(len(m.data))
	header.Msghdr = unix.Msghdr{Name: &q.destinations[i][0], Namelen: uint32(len(q.destinations[i])), Iov: &q.vectors[i], Iovlen: 1}
	if m.segmentCount > 1 {
		control := &q.controls[i]
		control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		binary.NativeEndian.PutUint16(control.data[:], uint16(m.segmentSize))
		control.SetLen(unix.CmsgLen(2))
		header.Control = (*byte)(unsafe.Pointer(control))
		header.SetControllen(unix.CmsgSpace(2))
	}
}

// handleError resends a message's datagrams one by one if only the segmentation
// was refused: by a device without checksum offload (EIO), or on a route whose
// MTU needs fragmentation (EINVAL, EMSGSIZE).
func (m *message) handleError(errno unix.Errno) {
	if m.segmentCount == 1 || errno != unix.EIO && errno != unix.EINVAL && errno != unix.EMSGSIZE {
		m.socket.sendDropCount += uint64(m.segmentCount)
		return
	}
	m.socket.canSegment = m.socket.canSegment && errno != unix.EIO
	for packet := range slices.Chunk(m.data, m.segmentSize) {
		m.socket.sendUnbatched(m.destination, packet)
	}
}
