package client

import (
	"errors"
	"net/netip"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/udp"
)

const (
	// socketBufferSize holds the keyframes of a full grid.
	socketBufferSize = 1 << 20
	// probeDelay is how long datagrams may go unanswered before another port is tried, and probeLifetime for how long that port is.
	// The brief outages of a weak link end sooner, and open no second port.
	probeDelay, probeLifetime = 3 * time.Second, 5 * time.Second
	// minProbeReplyCount STUN packets prove the other port. When an outage of the whole link ends, the present port gets one sooner.
	minProbeReplyCount = 6
)

// mediaSocket is the UDP socket of a Room. It changes its port if only that port is blocked, as by a broken
// NAT binding. Media leaves from the present port until then, since the uplink may still work.
type mediaSocket struct {
	runner           *udp.Runner
	handleDatagram   udp.Handler
	handlePortChange func()
	// probe is nil, or the socket on another port that repeats the ICE checks.
	current, probe  *udp.Socket
	probeReplyCount int
	// nextProbeTime is 0 if a datagram has arrived since the last one was sent.
	nextProbeTime eventloop.Time
}

// openMediaSocket opens a dual-stack socket, or an IPv4 socket on a kernel without IPv6.
func openMediaSocket(listen func(udp.Config, udp.Handler) (*udp.Socket, error), handler udp.Handler) (*udp.Socket, error) {
	socket, err := listen(udp.Config{Address: netip.AddrPortFrom(netip.IPv6Unspecified(), 0), BufferSize: socketBufferSize}, handler)
	if errors.Is(err, syscall.EAFNOSUPPORT) {
		return listen(udp.Config{Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), BufferSize: socketBufferSize}, handler)
	}
	return socket, err
}

func (s *mediaSocket) openPort() (socket *udp.Socket, err error) {
	return openMediaSocket(s.runner.Listen, func(source netip.AddrPort, packet []byte) {
		switch socket {
		case s.current:
			s.closeProbe()
			s.handleDatagram(source, packet)
		case s.probe:
			s.handleProbeReply(packet)
		}
	})
}

// SendDatagram implements sdk.Socket.
func (s *mediaSocket) SendDatagram(destination netip.AddrPort, payload []byte) {
	s.current.Send(destination, payload)
	if now := s.runner.Loop.Now(); s.nextProbeTime == 0 {
		s.nextProbeTime = now.Add(probeDelay)
	} else if now >= s.nextProbeTime {
		s.closeProbe()
		s.probe, _ = s.openPort() // A failure is retried at nextProbeTime.
		s.nextProbeTime = now.Add(probeLifetime)
	}
	if s.probe != nil && secure.ClassifyPacket(payload) == secure.PacketSTUN {
		s.probe.Send(destination, payload)
	}
}

func (s *mediaSocket) handleProbeReply(packet []byte) {
	if secure.ClassifyPacket(packet) != secure.PacketSTUN {
		return
	}
	if s.probeReplyCount++; s.probeReplyCount == minProbeReplyCount {
		s.current, s.probe = s.probe, s.current
		s.closeProbe()
		s.handlePortChange()
	}
}

func (s *mediaSocket) closeProbe() {
	if s.probe != nil {
		s.probe.Close()
	}
	s.probe, s.probeReplyCount, s.nextProbeTime = nil, 0, 0
}
