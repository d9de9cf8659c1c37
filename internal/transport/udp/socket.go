package udp

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// MaxDatagramSize is the largest datagram that is sent. A longer one may reach
// the handler cut to this size.
const MaxDatagramSize = 2048

// Config configures a Socket.
type Config struct {
	// Address is the local address. Port 0 picks a free port, and [::] accepts IPv4 too.
	Address netip.AddrPort
	// BufferSize is the receive and send buffer size to request, in bytes; 0 keeps the system's.
	BufferSize int
}

// Handler receives one datagram, which it may modify and must not retain.
type Handler func(source netip.AddrPort, packet []byte)

// Datagram is a received datagram, or several of one source that the kernel has coalesced.
type Datagram struct {
	Source netip.AddrPort
	Data   []byte
}

// Socket is a UDP socket of one Runner.
type Socket struct {
	runner     *Runner
	config     Config
	descriptor int
	handler    Handler
	prefetch   func([]Datagram)
	isClosed   bool
	// canSegment means that the kernel splits a send into equal datagrams.
	canSegment    bool
	sendDropCount uint64
}

// Listen binds a socket. It fails if the port is in use.
func (r *Runner) Listen(config Config, handler Handler) (*Socket, error) {
	return r.listen(config, handler, false)
}

// ListenShared binds another socket to the port of first, which may belong to
// another Runner that is not running yet. The kernel picks a socket for each
// datagram; see Socket.SetSteering.
func (r *Runner) ListenShared(first *Socket, handler Handler) (*Socket, error) {
	if err := unix.SetsockoptInt(first.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, fmt.Errorf("share UDP address %s: %w", first.config.Address, err)
	}
	return r.listen(first.config, handler, true)
}

func (r *Runner) listen(config Config, handler Handler, isShared bool) (*Socket, error) {
	if !config.Address.IsValid() {
		return nil, errors.New("listen on UDP: the address has no IP")
	}
	s := &Socket{runner: r, config: config, handler: handler}
	descriptors, err := openDescriptors(func() ([]int, error) {
		family := unix.AF_INET
		if s.isIPv6() {
			family = unix.AF_INET6
		}
		descriptor, err := unix.Socket(family, unix.SOCK_DGRAM, 0)
		return []int{descriptor}, err
	})
	if err == nil {
		s.descriptor = descriptors[0]
		if err = s.bind(isShared); err != nil {
			_ = unix.Close(s.descriptor)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listen on UDP address %s: %w", config.Address, err)
	}
	r.sockets = append(r.sockets, s)
	return s, nil
}

// openDescriptors makes new descriptors non-blocking and keeps them from child processes.
func openDescriptors(open func() ([]int, error)) ([]int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := open()
	if err != nil {
		return nil, err
	}
	for _, descriptor := range descriptors {
		unix.CloseOnExec(descriptor)
		_ = unix.SetNonblock(descriptor, true) // Fails only for an invalid descriptor.
	}
	return descriptors, nil
}

func (s *Socket) bind(isShared bool) error {
	var err error
	setOption := func(level, option, value int) {
		err = cmp.Or(err, unix.SetsockoptInt(s.descriptor, level, option, value))
	}
	if isShared {
		setOption(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if s.isIPv6() {
		setOption(unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
	}
	if s.config.BufferSize > 0 {
		// Linux caps an excessive size and macOS rejects it. GetReceiveBufferSize shows either.
		_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, s.config.BufferSize)
		_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, s.config.BufferSize)
	}
	if err != nil {
		return err
	}
	if err := unix.Bind(s.descriptor, s.convertToSockaddr(s.config.Address)); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.descriptor)
	if err != nil {
		return err
	}
	s.config.Address = convertFromSockaddr(bound)
	s.enableOffloads()
	return nil
}

func (s *Socket) isIPv6() bool { return !s.config.Address.Addr().Unmap().Is4() }

func (s *Socket) convertToSockaddr(address netip.AddrPort) unix.Sockaddr {
	if s.isIPv6() {
		return &unix.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()}
	}
	return &unix.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()}
}

func convertFromSockaddr(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	default:
		return netip.AddrPort{}
	}
}

// SetPrefetcher shows each group of datagrams to prefetch, read-only, before the handler gets
// it. On a system without batches, prefetch is never called.
func (s *Socket) SetPrefetcher(prefetch func(batch []Datagram)) { s.prefetch = prefetch }

// GetAddress returns the bound address. It is safe for concurrent use.
func (s *Socket) GetAddress() netip.AddrPort { return s.config.Address }

// GetReceiveBufferSize returns the size that the kernel granted, comparable to Config.BufferSize.
func (s *Socket) GetReceiveBufferSize() (int, error) {
	size, err := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if runtime.GOOS == "linux" {
		size /= 2 // Linux reports the size with its own bookkeeping included.
	}
	return size, err
}

// GetDropCount returns how many datagrams found the receive buffer full, or could not be sent.
func (s *Socket) GetDropCount() uint64 { return s.getReceiveDropCount() + s.sendDropCount }

// Send copies a datagram into the Runner's queue, which is flushed at the end
// of each pass. A datagram that cannot be sent is counted and dropped.
func (s *Socket) Send(destination netip.AddrPort, packet []byte) {
	if s.isClosed || len(packet) > MaxDatagramSize || !s.isIPv6() && !destination.Addr().Unmap().Is4() {
		s.sendDropCount++
	} else if batches := s.runner.batches; batches != nil {
		batches.queue.add(s, destination, packet)
	} else {
		s.sendUnbatched(destination, packet)
	}
}

func (s *Socket) sendUnbatched(destination netip.AddrPort, packet []byte) {
	if unix.Sendto(s.descriptor, packet, 0, s.convertToSockaddr(destination)) != nil {
		s.sendDropCount++
	}
}

// Close sends what is queued and closes the socket. It is idempotent.
func (s *Socket) Close() {
	if s.isClosed {
		return
	}
	if batches := s.runner.batches; batches != nil {
		batches.queue.flush()
	}
	s.isClosed = true
	s.runner.sockets = slices.DeleteFunc(s.runner.sockets, func(other *Socket) bool { return other == s })
	_ = unix.Close(s.descriptor)
}
