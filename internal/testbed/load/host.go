package load

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/devcluster"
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
	routes      []*nodeRoute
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
	h.loop.receivedPackets++
	if h.config.recordsSilences {
		h.loop.recordActivity(source, payload, h.config.plan.Duration)
	}
	switch node := h.findNode(source); {
	case node == nil:
		h.participant.HandleDatagram(source, payload)
	case node.outbound.isBlocked.Load():
		// The fault drops the datagram.
	default:
		route := h.getRoute(source, node)
		route.passDatagram(route.down, &node.process.Outbound, payload)
	}
}

// SendDatagram implements sdk.Socket.
func (h *host) SendDatagram(destination netip.AddrPort, payload []byte) {
	switch node := h.findNode(destination); {
	case node == nil:
		h.writeDatagram(destination, payload)
	case node.inbound.isBlocked.Load():
		// The fault drops the datagram.
	default:
		route := h.getRoute(destination, node)
		route.passDatagram(route.up, &node.process.Inbound, payload)
	}
}

// ChangePort implements sdk.Socket.
func (h *host) ChangePort() { h.err = errors.Join(h.err, h.openSocket()) }

func (h *host) writeDatagram(destination netip.AddrPort, payload []byte) {
	h.loop.sentPackets++
	h.socket.Send(destination, payload)
}

// nodeRoute is the network between a host's access link and one node. Each node has its own
// delay lines, so that the datagrams of a distant standby do not hold up those of a near owner.
type nodeRoute struct {
	host     *host
	address  netip.AddrPort
	path     devcluster.Path
	down, up *netem.DelayLine
}

func (h *host) getRoute(address netip.AddrPort, node *serverLink) *nodeRoute {
	if index := slices.IndexFunc(h.routes, func(route *nodeRoute) bool { return route.address == address }); index >= 0 {
		return h.routes[index]
	}
	loop := h.loop.runner.Loop
	route := &nodeRoute{host: h, address: address, path: h.config.network.getPath(h.member.Region, node)}
	route.down = netem.NewDelayLine(loop, &h.loop.pool, func(packet []byte, isDropped bool) {
		if h.participant != nil {
			delay, isOverLimit := node.process.Egress.AdmitPacket(loop.Now(), netem.GetIPPacketSize(address, len(packet)))
			h.participant.HandleEgressDatagram(address, packet, delay, isDropped || isOverLimit)
		}
	})
	route.up = netem.NewDelayLine(loop, &h.loop.pool, func(packet []byte, isDropped bool) {
		if h.participant != nil && !isDropped {
			h.writeDatagram(address, packet)
		}
	})
	h.routes = append(h.routes, route)
	return route
}

func (r *nodeRoute) passDatagram(line *netem.DelayLine, shaper *devcluster.Shaper, payload []byte) {
	loop := r.host.loop.runner.Loop
	delay, isDropped := r.path.RoundTrip/2, devcluster.DrawLoss(r.path.LossShare)
	if r.host.config.network.hasShapers {
		queueDelay, isShaped := shaper.AdmitPacket(loop.Now(), netem.GetIPPacketSize(r.address, len(payload)))
		delay, isDropped = delay+queueDelay, isDropped || isShaped
	}
	line.Send(payload, loop.GetArrivalTime().Add(delay), isDropped)
}
