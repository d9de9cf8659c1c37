//go:build !portableudp

package udp

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// receiveBatchSize is the messages per recvmmsg call. Larger batches save
	// little and push the buffers out of the cache.
	receiveBatchSize = 32
	// prefetchGroupSize is the messages whose cache misses overlap. The sends that a larger group causes
	// would evict the prefetched state of its last messages (journal/forwarding-layout.md).
	prefetchGroupSize = 8
	// receiveBufferSize holds the largest coalesced message. The excess puts the
	// buffers' first bytes in different cache sets; the rest is rarely touched.
	receiveBufferSize = 1<<16 + 21*64
	// maxInputDelay rejects a timestamp that is missing or precedes a step of the wall clock.
	maxInputDelay = time.Second
)

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// rawAddress is a struct sockaddr_in or sockaddr_in6.
type rawAddress [unix.SizeofSockaddrInet6]byte

func (a *rawAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}

func (a *rawAddress) encode(address netip.AddrPort, isIPv6 bool) {
	*a = rawAddress{}
	binary.BigEndian.PutUint16(a[2:], address.Port())
	if isIPv6 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = address.Addr().As16()
	} else {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = address.Addr().As4()
	}
}

// transferMessages calls recvmmsg or sendmmsg. The socket never blocks, so the
// call bypasses the scheduler, which would otherwise hand the processor to
// another thread during a long batch.
func transferMessages(call uintptr, socket *Socket, headers []messageHeader) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(call, uintptr(socket.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	return int(count), errno
}

// receivedControls has room for a timestamp and a segment size, in words for alignment.
type receivedControls [8]uint64

// parse returns 0 for whatever the first size bytes do not state.
func (c *receivedControls) parse(size int) (wallNanos int64, segmentSize int) {
	for offset := 0; offset+unix.SizeofCmsghdr <= size; {
		header := (*unix.Cmsghdr)(unsafe.Add(unsafe.Pointer(c), offset))
		data := unsafe.Add(unsafe.Pointer(header), unix.CmsgLen(0))
		switch {
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			wallNanos = (*unix.Timespec)(data).Nano()
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			segmentSize = int(*(*int32)(data))
		}
		offset += unix.CmsgSpace(int(header.Len) - unix.CmsgLen(0))
	}
	return wallNanos, segmentSize
}

type receiver struct {
	headers  [receiveBatchSize]messageHeader
	vectors  [receiveBatchSize]unix.Iovec
	sources  [receiveBatchSize]rawAddress
	controls [receiveBatchSize]receivedControls
	messages [receiveBatchSize]Datagram
	buffers  *[receiveBatchSize][receiveBufferSize]byte
}

func (r *receiver) prepareHeader(i int) {
	r.vectors[i] = unix.Iovec{Base: &r.buffers[i][0], Len: receiveBufferSize}
	r.headers[i].Msghdr = unix.Msghdr{Name: &r.sources[i][0], Namelen: uint32(len(r.sources[i])), Iov: &r.vectors[i], Iovlen: 1}
	r.headers[i].Control = (*byte)(unsafe.Pointer(&r.controls[i]))
	r.headers[i].SetControllen(int(unsafe.Sizeof(r.controls[i])))
}

func (r *receiver) receiveBatch(socket *Socket) (hasMore bool) {
	if r.buffers == nil {
		r.buffers = new([receiveBatchSize][receiveBufferSize]byte)
		for i := range r.headers {
			r.prepareHeader(i)
		}
	}
	count, errno := transferMessages(unix.SYS_RECVMMSG, socket, r.headers[:])
	if errno != 0 {
		return false
	}
	loop, wallNow := socket.runner.Loop, time.Now().UnixNano()
	loop.SetNow(eventloop.ReadClock())
	defer loop.SetInputDelay(0)
	for i := range count {
		r.messages[i] = Datagram{r.sources[i].decode(), r.buffers[i][:r.headers[i].size]}
	}
	for i := range count {
		if socket.prefetch != nil && i%prefetchGroupSize == 0 {
			socket.prefetch(r.messages[i:min(i+prefetchGroupSize, count)])
		}
		source, data := r.messages[i].Source, r.messages[i].Data
		wallNanos, segmentSize := r.controls[i].parse(int(r.headers[i].Controllen))
		segmentSize = cmp.Or(segmentSize, len(data))
		inputDelay := time.Duration(wallNow - wallNanos)
		if inputDelay < 0 || inputDelay > maxInputDelay {
			inputDelay = 0
		}
		loop.SetInputDelay(inputDelay)
		r.prepareHeader(i)
		for hasSegment := true; hasSegment && !socket.isClosed; hasSegment = len(data) > 0 {
			size := min(segmentSize, len(data))
			socket.handler(source, data[:size:size])
			socket.runner.RecordArrival(loop.GetArrivalTime())
			data = data[size:]
		}
	}
	return count == receiveBatchSize
}

func (s *Socket) getReceiveDropCount() uint64 {
	var memoryInfo [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memoryInfo))
	// A kernel without SO_MEMINFO leaves the counters at 0.
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&memoryInfo)), uintptr(unsafe.Pointer(&size)), 0)
	return uint64(memoryInfo[unix.SK_MEMINFO_DROPS])
}
