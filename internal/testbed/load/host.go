package load

import (
	"fmt"
	"net/netip"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/udp"
)

// host is the real network of one participant.
type host struct {
	member      *scenario.Participant
	loop        *generatorLoop
	config      *generatorConfig
	socket      *udp.Socket
	participant *harness.Participant
	err         error
}

// openSocket binds a new port before it releases the previous one.
func (h *host) openSocket() error {
	if h.member.Room.IsSignallingOnly {
		return nil
	}
	socket, err := h.loop.runner.Listen(udp.Config{Address: netip.AddrPortFrom(h.config.localAddress, 0), BufferSize: socketBufferSize}, h.handleDatagram)
	if err != nil {
		return fmt.Errorf("open the media socket of participant %d: %w", h.member.Index, err)
	}
	if h.socket != nil {
		h.socket.Close()
	}
	h.socket = socket
	return nil
}

func (h *host) handleDatagram(source netip.AddrPort, payload []byte) {
	if h.participant == nil {
		return
	}
	now := h.loop.runner.Loop.Now()
	h.loop.receivedPackets++
	if h.config.recordsSilences {
		h.loop.recordActivity(source, payload, h.config.plan.Duration)
	}
	switch node := h.config.network.nodes[source]; {
	case node == nil:
		h.participant.HandleDatagram(source, payload)
	case node.outbound.isBlocked.Load():
		// The fault drops the datagram.
	default:
		delay, isDropped := node.egress.admitPacket(now, netem.GetIPPacketSize(source, len(payload)))
		h.participant.HandleEgressDatagram(source, payload, delay, isDropped)
	}
}

// SendDatagram implements sdk.Socket.
func (h *host) SendDatagram(destination netip.AddrPort, payload []byte) {
	if node := h.config.network.nodes[destination]; node == nil || !node.inbound.isBlocked.Load() {
		h.loop.sentPackets++
		h.socket.Send(destination, payload)
	}
}
