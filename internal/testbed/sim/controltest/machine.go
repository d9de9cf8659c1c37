package controltest

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	// The limits of package mesh.
	connectionIdleTimeout = 5 * time.Second
	handshakeBurst        = 8
	handshakeInterval     = 20 * time.Millisecond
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
// The control loop and the handshakes share the rest, and work sends its output when its cost has been paid.
// The first message between two processes, and the first after 5 s, waits for a handshake.
func (c *Cluster) EnableCPUModel(coreCount float64) {
	for _, node := range c.Nodes {
		node.CoreCount = coreCount * (1 + speedSpread*(2*c.random.Float64()-1))
	}
	c.hasCPUModel = true
	c.Loop.RunEvery(mediaRoundTrip, func() {
		for _, node := range c.Nodes {
			node.continueMedia()
		}
	})
}

// continueMedia forwards the media of running and promoted sessions while the control loop, which runs Workers, is behind.
// A real node's workers are threads of their own.
func (p *Process) continueMedia() {
	w := p.Workers
	if p.instance == nil || p.isPaused || w.IsHung || p.IsMediaBlocked || p.IsEgressBlocked {
		return
	}
	now := p.cluster.Loop.Now().Add(p.instance.startOffset)
	if now.Sub(w.progressTime) <= mediaRoundTrip {
		return
	}
	for _, room := range w.rooms {
		isPromoted := room.promotionTime >= w.progressTime && room.promotionTime <= now
		for session := range room.sessions.IterateValues() {
			if !room.isStandby && session.mediaTime == w.progressTime && (session.isForwarding || isPromoted) {
				session.client.receiveMedia(p, room.key.Epoch)
			}
		}
	}
}

// chargeCPUTime adds cost to the slice of a pass that is running.
func (i *instance) chargeCPUTime(cost time.Duration) { i.sliceCost += cost }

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

// getDuration returns the time that work of the given cost takes beside the node's media.
func (i *instance) getDuration(cost time.Duration) time.Duration {
	p := i.process
	if p.CoreCount == 0 {
		return 0
	}
	spareCoreCount := p.CoreCount - idleCoreCount - coresPerSession*float64(p.Workers.ownedCount)
	return time.Duration(float64(cost) / min(max(spareCoreCount, minControlShare*p.CoreCount), 1))
}

// finishSlice transmits the output of the slice, after the time that its cost takes.
func (i *instance) finishSlice() {
	world, output, duration := i.process.cluster.Loop, i.output, i.getDuration(i.sliceCost)
	i.output, i.sliceCost, i.recipients = nil, 0, i.recipients[:0]
	transmitOutput := func() {
		for _, transmit := range output {
			transmit()
		}
	}
	if duration == 0 {
		transmitOutput()
		return
	}
	i.busyEndTime = world.Now().Add(duration)
	world.NewTimer(transmitOutput).SetAt(i.busyEndTime)
}

// reserveHandshake returns how long an inbound handshake waits for its turn.
func (i *instance) reserveHandshake() time.Duration {
	now := i.process.cluster.Loop.Now()
	if i.process.Node == nil {
		return 0
	}
	i.acceptDebtTime = max(i.acceptDebtTime, now).Add(handshakeInterval)
	return max(0, i.acceptDebtTime.Sub(now)-handshakeBurst*handshakeInterval)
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
			shared.postFlight(0)
		}
	}
	if shared.sendTime = c.Loop.Now(); shared.isEstablished {
		transmit()
	} else {
		shared.waiting = append(shared.waiting, transmit)
	}
}

// postFlight makes the end whose turn it is compute and send a flight. The dialler has the even indexes.
// A handshake runs on a goroutine of its own, so heartbeats do not overtake it.
func (c *connection) postFlight(index int) {
	sender, receiver := c.ends[index%2], c.ends[1-index%2]
	if !sender.isAlive() {
		c.establish()
		return
	}
	world := sender.process.cluster
	handleArrival := func() {
		var delay time.Duration
		if index == 0 {
			delay = receiver.reserveHandshake()
		}
		world.Loop.RunAfter(delay, func() { c.postFlight(index + 1) })
	}
	transmit := func() { world.enqueue(sender.process, receiver.process, handleArrival) }
	if index == 2*flightCount-1 {
		transmit = c.establish
	}
	sender.postInput(input{func() {
		sender.chargeCPUTime(connectionCost / flightCount)
		sender.output = append(sender.output, transmit)
	}, true})
}

func (c *connection) establish() {
	for _, transmit := range c.waiting {
		transmit()
	}
	c.isEstablished, c.waiting = true, nil
}
