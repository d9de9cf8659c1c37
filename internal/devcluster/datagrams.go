package devcluster

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// udpHeaderSize includes that of IPv4.
	udpHeaderSize = 28
	// maxDatagramsInFlight bounds those from one node to another.
	maxDatagramsInFlight = 1 << 14
	datagramBufferSize   = 4 << 20
)

// datagramRelay stands in front of one node's media port, for the other nodes.
type datagramRelay struct {
	socket      *net.UDPConn
	destination *Process
	// queues holds the datagrams of each source that are on their way.
	queues map[*Process]chan delayedDatagram
}

type delayedDatagram struct {
	data        []byte
	arrivalTime eventloop.Time
}

// startDatagramRelay listens at address, which the node advertises to other nodes.
func (c *Cluster) startDatagramRelay(destination *Process, address netip.AddrPort) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	c.listeners = append(c.listeners, socket)
	c.partition.nodesByAddress.Store(destination.MediaAddress, destination)
	go (&datagramRelay{socket: socket, destination: destination, queues: map[*Process]chan delayedDatagram{}}).readDatagrams()
	return socket.SetReadBuffer(datagramBufferSize)
}

func (r *datagramRelay) readDatagrams() {
	buffer := make([]byte, 1<<16)
	for {
		size, address, err := r.socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			break
		}
		if source, isNode := r.destination.cluster.partition.nodesByAddress.Load(address); isNode {
			r.admitDatagram(source.(*Process), buffer[:size])
		}
	}
	for _, queue := range r.queues {
		close(queue)
	}
}

// admitDatagram applies the source's egress limit, the shapers and isolation of both ends, and the path.
func (r *datagramRelay) admitDatagram(source *Process, data []byte) {
	c, now := source.cluster, eventloop.ReadClock()
	path := c.getPath(source, r.destination)
	arrivalTime := now.Add(path.RoundTrip / 2)
	if source != r.destination {
		if c.options.IsPartitionable && !c.partition.isReachableNow(source, r.destination) || DrawLoss(path.LossShare) {
			return
		}
		for _, admitPacket := range [...]func(eventloop.Time, int) (time.Duration, bool){
			source.Egress.AdmitPacket, source.Outbound.AdmitPacket, r.destination.Inbound.AdmitPacket,
		} {
			delay, isDropped := admitPacket(now, len(data)+udpHeaderSize)
			if arrivalTime = arrivalTime.Add(delay); isDropped {
				return
			}
		}
	}
	if r.queues[source] == nil {
		r.queues[source] = make(chan delayedDatagram, maxDatagramsInFlight)
		go r.writeDatagrams(r.queues[source])
	}
	select {
	case r.queues[source] <- delayedDatagram{slices.Clone(data), arrivalTime}:
	default:
	}
}

func (r *datagramRelay) writeDatagrams(queue <-chan delayedDatagram) {
	for datagram := range queue {
		time.Sleep(datagram.arrivalTime.Sub(eventloop.ReadClock()))
		// A node that is down loses the datagram.
		_, _ = r.socket.WriteToUDPAddrPort(datagram.data, r.destination.MediaAddress)
	}
}
