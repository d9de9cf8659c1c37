package controltest

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
)

// The costs on a small virtual machine, with the kernel's and the network tunnel's part. journal/cascades.md derives them.
const (
	// idleCoreCount is what the machine uses with no session, and coresPerSession what each owned session with light media adds.
	idleCoreCount   = 0.34
	coresPerSession = 0.0031
	// minControlShare is the part of a saturated machine that the kernel gives the control loop, as one of five busy threads.
	minControlShare = 0.2
	// segmentCost is that of one TCP segment, sent or received, and envelopeCost that of coding and handling one message.
	segmentCost  = 114 * time.Microsecond
	envelopeCost = 30 * time.Microsecond
	// descriptionCost is that of building or parsing an offer or answer, and memberStateCost that of one replicated member.
	descriptionCost = 1500 * time.Microsecond
	memberStateCost = 100 * time.Microsecond
	// promotionCost is that of starting to forward to one inherited session.
	promotionCost = time.Millisecond
	// mediaHandshakeCost is that of a session's ICE, DTLS and forwarding state.
	mediaHandshakeCost = 7 * time.Millisecond
	// connectionCost is what a new connection costs each end, in flightCount parts: TLS, gob's type information and the tunnel.
	connectionCost = 6800 * time.Microsecond
	flightCount    = 2
	// connectionIdleTimeout is that of package mesh.
	connectionIdleTimeout = 5 * time.Second
	// speedSpread is how far the machines' speeds differ from the mean, in either direction.
	speedSpread = 0.25
	// minDescriptionBytes tells an offer from the other messages to a client.
	minDescriptionBytes = 2 << 10
)

// connection is the state that two instances share, if the cluster models the CPU.
type connection struct {
	ends          [2]*instance
	isEstablished bool
	// waiting holds the messages that were sent during the handshake.
	waiting  []func()
	sendTime eventloop.Time
}

// EnableCPUModel gives the forwarding nodes coreCount cores on average, from now on. Media takes its share first.
// The control loop and the handshakes share the rest in arrival order, and a pass sends its output when its cost has been paid.
// The first message between two processes, and the first after 5 s, waits for a handshake.
func (c *Cluster) EnableCPUModel(coreCount float64) {
	for _, node := range c.Nodes {
		node.CoreCount = coreCount * (1 + speedSpread*(2*c.random.Float64()-1))
	}
	c.hasCPUModel = true
}

// charge adds cost to the pass that is running.
func (i *instance) charge(cost time.Duration) { i.passCost += cost }

func getEnvelopeCost(envelope *wire.Envelope) time.Duration {
	switch {
	case envelope.Delivery != nil && len(envelope.Delivery.Payload) >= minDescriptionBytes, envelope.Request != nil && envelope.Request.Message.Answer != nil:
		return descriptionCost
	case envelope.Replication != nil:
		return envelopeCost + time.Duration(len(envelope.Replication.Members))*memberStateCost
	default:
		return envelopeCost
	}
}

// finishPass transmits the output of the pass, after the time that its cost takes.
func (i *instance) finishPass() {
	p, world := i.process, i.process.cluster.Loop
	output, cost := i.output, i.passCost
	i.output, i.passCost = nil, 0
	transmitOutput := func() {
		for _, transmit := range output {
			transmit()
		}
	}
	if p.CoreCount == 0 || cost == 0 {
		transmitOutput()
		return
	}
	spareCoreCount := p.CoreCount - idleCoreCount - coresPerSession*float64(p.Workers.ownedCount)
	i.busyEndTime = world.Now().Add(time.Duration(float64(cost) / min(max(spareCoreCount, minControlShare*p.CoreCount), 1)))
	world.NewTimer(transmitOutput).SetAt(i.busyEndTime)
}

// connect calls transmit once the instance has a connection to receiver.
func (i *instance) connect(receiver *instance, transmit func()) {
	c := i.process.cluster
	if !receiver.isAlive() {
		transmit()
		return
	}
	shared := i.connections[receiver]
	if shared == nil || c.Loop.Now().Sub(shared.sendTime) > connectionIdleTimeout {
		shared = &connection{ends: [2]*instance{i, receiver}, isEstablished: !c.hasCPUModel}
		i.connections[receiver], receiver.connections[i] = shared, shared
		i.process.ConnectionCount++
		receiver.process.ConnectionCount++
		if c.hasCPUModel {
			i.post(func() { shared.sendFlight(0) })
		}
	}
	if shared.sendTime = c.Loop.Now(); shared.isEstablished {
		transmit()
	} else {
		shared.waiting = append(shared.waiting, transmit)
	}
}

// sendFlight runs on the end whose turn it is. The dialler has the even indexes.
func (c *connection) sendFlight(index int) {
	sender, receiver := c.ends[index%2], c.ends[1-index%2]
	sender.charge(connectionCost / flightCount)
	sender.output = append(sender.output, func() {
		if index == 2*flightCount-1 {
			c.establish()
			return
		}
		sender.process.cluster.enqueue(sender.process, receiver.process, func() {
			if receiver.isAlive() {
				receiver.post(func() { c.sendFlight(index + 1) })
			} else {
				c.establish()
			}
		})
	})
}

func (c *connection) establish() {
	for _, transmit := range c.waiting {
		transmit()
	}
	c.isEstablished, c.waiting = true, nil
}
