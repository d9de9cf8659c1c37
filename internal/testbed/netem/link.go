// Package netem emulates access links on an event loop, without I/O: a
// drop-tail queue or policer at a changing rate, then random loss, delay, jitter
// and reordering. A lost packet has used its share of the rate, as on a radio link.
package netem

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// reorderDelay is how much longer a reordered packet is held.
const reorderDelay = 10 * time.Millisecond

// GetIPPacketSize returns the size of the IP packet that carries a UDP payload to or from address.
func GetIPPacketSize(address netip.AddrPort, payloadSize int) int {
	const udpOverIPv4, udpOverIPv6 = 28, 48
	if address.Addr().Unmap().Is4() {
		return payloadSize + udpOverIPv4
	}
	return payloadSize + udpOverIPv6
}

// Config configures a Link.
type Config struct {
	Loop *eventloop.Loop
	// Start is time 0 of the plan.
	Start  eventloop.Time
	Link   scenario.Link
	Random *rand.Rand
	Pool   *BufferPool
	// Transit is the part of Link.Delay that the receiver of Deliver adds itself.
	Transit time.Duration
	// DeliveryWindow is how long a packet may wait for those just behind it, so that a burst is
	// handled while the receiver's state is in the CPU's cache. Loop.GetArrivalTime stays exact.
	DeliveryWindow time.Duration
	// Deliver receives each packet that leaves the link, with the address that
	// was passed to Send. It may modify packet, which is valid during the call.
	Deliver func(address netip.AddrPort, packet []byte)
}

// Link is one direction of an access link. It allocates nothing in the steady state.
type Link struct {
	config                 Config
	bottleneck             bottleneck
	loss                   lossModel
	lastEntry, lastArrival time.Duration
	// Arrival times rise within each of these queues.
	ordered, reordered fifo[packetInFlight]
	timer              *eventloop.Timer
	tcpFlow            *tcpFlow
}

type packetInFlight struct {
	arrival eventloop.Time
	address netip.AddrPort
	data    []byte
}

// NewLink returns an empty Link.
func NewLink(config Config) *Link {
	link := &Link{config: config, loss: newLossModel(config.Link.Loss, config.Link.BurstLength)}
	link.bottleneck.link = &link.config.Link
	link.timer = config.Loop.NewTimer(link.deliverPackets)
	if config.Link.TCPFlow.End > 0 {
		link.tcpFlow = newTCPFlow(link)
	}
	return link
}

// Close discards the packets in flight and stops the link's timers.
func (l *Link) Close() {
	l.DiscardPackets()
	if l.tcpFlow != nil {
		l.tcpFlow.timer.Stop()
	}
}

// DiscardPackets loses the packets in flight. They still use their share of the rate.
func (l *Link) DiscardPackets() {
	l.timer.Stop()
	l.ordered, l.reordered = fifo[packetInFlight]{}, fifo[packetInFlight]{}
}

func (l *Link) getElapsed() time.Duration { return l.config.Loop.Now().Sub(l.config.Start) }

// Send copies a UDP payload into the link. address is the remote end.
func (l *Link) Send(address netip.AddrPort, packet []byte) {
	l.admitPacket(l.getElapsed(), address, packet, 0)
}

// SendDelayed is Send for the datagram that the loop is handling, as of its
// arrival at this host and with the extra queueing delay of another hop.
func (l *Link) SendDelayed(address netip.AddrPort, packet []byte, extraDelay time.Duration) {
	l.admitPacket(l.config.Loop.GetArrivalTime().Sub(l.config.Start), address, packet, extraDelay)
}

func (l *Link) admitPacket(entry time.Duration, address netip.AddrPort, packet []byte, extraDelay time.Duration) {
	l.lastEntry = max(l.lastEntry, entry+l.config.Link.Spikes.GetDelay(entry))
	parameters, random := &l.config.Link, l.config.Random
	departure, isAdmitted := l.bottleneck.admitPacket(l.lastEntry, GetIPPacketSize(address, len(packet)))
	if !isAdmitted || l.loss.drawLoss(random) {
		return
	}
	l.lastArrival = max(l.lastArrival, departure+l.drawDelay()+extraDelay)
	arrival, queue := l.config.Start.Add(l.lastArrival), &l.ordered
	if parameters.Reorder > 0 && random.Float64() < parameters.Reorder {
		arrival, queue = arrival.Add(reorderDelay), &l.reordered
	}
	queue.pushBack(packetInFlight{arrival, address, l.config.Pool.ClonePacket(packet)})
	if queue.length == 1 {
		l.timer.SetNoLaterThan(arrival)
	} else if l.config.DeliveryWindow > 0 && l.reordered.length == 0 && arrival.Sub(queue.getFront().arrival) <= l.config.DeliveryWindow {
		l.timer.SetAt(arrival)
	}
}

func (l *Link) drawDelay() time.Duration {
	delay := max(0, l.config.Link.Delay-l.config.Transit)
	if l.config.Link.Jitter > 0 {
		delay += time.Duration(l.config.Random.Int64N(int64(l.config.Link.Jitter)))
	}
	return delay
}

func (l *Link) deliverPackets() {
	for l.ordered.length+l.reordered.length > 0 {
		queue := &l.ordered
		if l.reordered.length > 0 && (queue.length == 0 || l.reordered.getFront().arrival < queue.getFront().arrival) {
			queue = &l.reordered
		}
		if arrival := queue.getFront().arrival; arrival > l.config.Loop.Now() {
			l.timer.SetAt(l.findBurstEnd(arrival))
			return
		}
		packet := queue.popFront()
		if queue.length > 0 && queue.getFront().arrival <= l.config.Loop.Now() {
			prefetch.Slice(queue.getFront().data)
		}
		if l.config.DeliveryWindow > 0 {
			l.config.Loop.SetInputDelay(l.config.Loop.Now().Sub(packet.arrival))
		}
		l.config.Deliver(packet.address, packet.data)
		l.config.Loop.SetInputDelay(0)
		l.config.Pool.ReleaseBuffer(packet.data)
	}
}

// findBurstEnd returns the last arrival within DeliveryWindow of the first.
func (l *Link) findBurstEnd(first eventloop.Time) eventloop.Time {
	end := first
	for index := 0; index < l.ordered.length && l.ordered.get(index).arrival.Sub(first) <= l.config.DeliveryWindow; index++ {
		end = l.ordered.get(index).arrival
	}
	return end
}

// lossModel is a two-state Gilbert model that loses every packet in its bad state.
type lossModel struct {
	// The probabilities of a loss after a delivery and after a loss.
	afterDelivery, afterLoss float64
	wasLost                  bool
}

func newLossModel(meanLoss, burstLength float64) lossModel {
	if meanLoss == 0 || meanLoss == 1 || burstLength <= 1 {
		return lossModel{afterDelivery: meanLoss, afterLoss: meanLoss}
	}
	// Bursts are separated by at least one delivery, so a high meanLoss lengthens them.
	recovery := min(1/burstLength, (1-meanLoss)/meanLoss)
	return lossModel{afterDelivery: recovery * meanLoss / (1 - meanLoss), afterLoss: 1 - recovery}
}

func (m *lossModel) drawLoss(random *rand.Rand) bool {
	probability := m.afterDelivery
	if m.wasLost {
		probability = m.afterLoss
	}
	m.wasLost = probability > 0 && random.Float64() < probability
	return m.wasLost
}
