package client

import (
	"errors"
	"net/netip"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/internal/transport/udp"
)

const (
	// socketBufferSize holds the keyframes of a full grid.
	socketBufferSize = 1 << 20
	// probeDelay is how long datagrams may go unanswered before another port is tried, and probeLifetime for how long that port is.
	// The brief outages of a weak link end sooner, and open no second port.
	probeDelay, probeLifetime = 3 * time.Second, 5 * time.Second
	// maxUnansweredCheckCount ICE checks in a row also start a probe, since datagrams still arrive at a port that is
	// blocked only outbound. A rejoin sends that many in 2 s.
	maxUnansweredCheckCount = 40
	// minProbeReplyCount answers to checks prove the other port. When an outage of the whole link ends, the present port gets one sooner.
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
	// nextProbeTime is 0 if a datagram has arrived since the last one was sent, and no probe is open or due.
	nextProbeTime eventloop.Time
	// unansweredCheckCount counts the ICE checks since the last answer on the present port.
	unansweredCheckCount int
	codec                ice.Codec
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
			if s.isSTUNMessage(packet, ice.MessageResponse) {
				s.closeProbe()
				s.unansweredCheckCount = 0
			} else if s.probe == nil && s.unansweredCheckCount < maxUnansweredCheckCount {
				s.nextProbeTime = 0
			}
			s.handleDatagram(source, packet)
		case s.probe:
			s.handleProbeReply(packet)
		}
	})
}

// SendDatagram implements sdk.Socket.
func (s *mediaSocket) SendDatagram(destination netip.AddrPort, payload []byte) {
	s.current.Send(destination, payload)
	now, isCheck := s.runner.Loop.Now(), s.isSTUNMessage(payload, ice.MessageRequest)
	if isCheck {
		if s.unansweredCheckCount++; s.unansweredCheckCount == maxUnansweredCheckCount && s.probe == nil {
			s.nextProbeTime = now
		}
	}
	if s.nextProbeTime == 0 {
		s.nextProbeTime = now.Add(probeDelay)
	} else if now >= s.nextProbeTime {
		s.closeProbe()
		s.probe, _ = s.openPort() // A failure is retried at nextProbeTime.
		s.nextProbeTime = now.Add(probeLifetime)
	}
	if s.probe != nil && isCheck {
		s.probe.Send(destination, payload)
	}
}

// ChangePort implements sdk.Socket. If no port can be opened, the present one stays.
func (s *mediaSocket) ChangePort() {
	if socket, err := s.openPort(); err == nil {
		s.closeProbe()
		s.current.Close()
		s.current, s.unansweredCheckCount = socket, 0
	}
}

func (s *mediaSocket) isSTUNMessage(packet []byte, kind ice.MessageKind) bool {
	if secure.ClassifyPacket(packet) != secure.PacketSTUN {
		return false
	}
	message, err := s.codec.Decode(packet)
	return err == nil && message.Kind == kind
}

func (s *mediaSocket) handleProbeReply(packet []byte) {
	if !s.isSTUNMessage(packet, ice.MessageResponse) {
		return
	}
	if s.probeReplyCount++; s.probeReplyCount == minProbeReplyCount {
		s.current, s.probe, s.unansweredCheckCount = s.probe, s.current, 0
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
