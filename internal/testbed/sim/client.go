package sim

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/protocol"
)

// client drives one participant inside a shard, and is its raw network.
type client struct {
	// The clock of loop is clockOffset ahead of the true one.
	loop        *eventloop.Loop
	clockOffset time.Duration
	inbox       []datagram
	sim         *simulation
	shard       *shard
	member      *scenario.Participant
	participant *harness.Participant
	random      *rand.Rand
	// index is the position in shard.clients.
	index int
	// transit is the uplink's propagation delay, but at least one window.
	transit time.Duration
	// generation counts the client's address changes.
	generation uint16
}

func (s *simulation) newClient(member *scenario.Participant, shard *shard) (*client, error) {
	c := &client{
		sim: s, shard: shard, member: member, random: rand.New(rand.NewPCG(member.Seed, 1)),
		index: len(shard.clients), transit: max(member.Up.Delay, s.window),
	}
	c.clockOffset = time.Duration(c.random.Int64N(int64(2*servers.MaxClockOffset))) - servers.MaxClockOffset
	c.loop = eventloop.New(s.Loop.Now().Add(c.clockOffset))
	var err error
	c.participant, err = harness.NewParticipant(harness.ParticipantConfig{
		Environment: sdk.Environment{Loop: c.loop, Dialer: c, Socket: c, Crypto: simcrypto.NewSuite(c.loop, c.random)},
		Start:       startTime, ClockOffset: c.clockOffset,
		Plan: s.plan, Member: member, Keyring: s.Keyring, Pool: &shard.pool,
		UplinkTransit: c.transit, ChangeAddress: func() { c.generation++ },
	})
	return c, err
}

// scheduleRun notes an event at the given time. The client runs in the last window
// before its reaction could reach a server: fewer, longer runs miss the CPU's cache less.
func (c *client) scheduleRun(eventTime eventloop.Time) {
	if dueTime := &c.shard.clientDueTimes[c.index]; eventTime != eventloop.Never {
		*dueTime = min(*dueTime, eventTime.Add(c.transit-c.sim.window))
	}
}

func (c *client) runUntil(end eventloop.Time) {
	for index := range c.inbox {
		sent := &c.inbox[index]
		c.loop.RunUntil(sent.time.Add(c.clockOffset))
		isDropped := sent.generation != c.generation || sent.egress.DrawDrop(c.random)
		c.participant.HandleEgressDatagram(
			encodeAddress(nodeNetwork, int(sent.source), 0),
			sent.data,
			sent.egress.Delay,
			isDropped,
		)
		c.shard.pool.ReleaseBuffer(sent.data)
	}
	c.inbox = c.inbox[:0]
	c.loop.RunUntil(end.Add(c.clockOffset))
	c.shard.clientDueTimes[c.index] = eventloop.Never
	c.scheduleRun(getTrueDeadline(c.loop, c.clockOffset))
}

// getTrueDeadline returns the deadline, on the true clock, of a loop whose clock is clockOffset ahead of that.
func getTrueDeadline(loop *eventloop.Loop, clockOffset time.Duration) eventloop.Time {
	if deadline := loop.GetDeadline(); deadline != eventloop.Never {
		return deadline.Add(-clockOffset)
	}
	return eventloop.Never
}

// getArrivalTime returns when what the client sends now reaches a server, on the true clock.
func (c *client) getArrivalTime() eventloop.Time { return c.loop.Now().Add(c.transit - c.clockOffset) }

// SendDatagram implements sdk.Socket.
func (c *client) SendDatagram(destination netip.AddrPort, payload []byte) {
	worker, arrival := c.shard.hosts[decodeIndex(destination)], c.getArrivalTime()
	worker.inbox = insertDatagram(worker.inbox, datagram{
		time: arrival, source: int32(c.member.Index), generation: c.generation, data: c.shard.pool.ClonePacket(payload),
	})
	*worker.dueTime = min(*worker.dueTime, arrival)
}

// postToControlPlane calls deliver in the control plane's phase, after the transit.
func (c *client) postToControlPlane(deliver func()) {
	c.shard.outbox = append(c.shard.outbox, controlMessage{c.getArrivalTime(), deliver})
}

// postToClient calls deliver on the client's loop, from the control plane's phase.
func (c *client) postToClient(deliver func()) {
	c.loop.NewTimer(deliver).SetAt(c.sim.Loop.Now().Add(c.clockOffset))
	c.scheduleRun(c.sim.Loop.Now())
}

// Dial implements sdk.Dialer.
func (c *client) Dial(attempt uint32, earlyJoin *protocol.ClientMessage, handler sdk.ConnectionHandler) sdk.Connection {
	connection := &signallingConnection{client: c, handler: handler}
	// Each client has its own stride, so that a dead gateway's clients spread over all the others.
	count := len(c.sim.gateways)
	stride := 1 + c.member.Index/count%max(1, count-1)
	destination := c.sim.gateways[(c.member.Index+int(attempt)*stride)%count]
	c.postToControlPlane(func() {
		connection.traceMessage("dials", []byte(destination.Address))
		connection.socket = c.sim.Dial(destination, func(accepted *servers.Socket) {
			connection.gateway = accepted.Instance.Gateway.Accept(gatewaySocket{connection, accepted})
			accepted.HandleClose = connection.gateway.HandleClose
		})
		connection.socket.HandleClose = func() {
			connection.traceMessage("is disconnected by", []byte(destination.Address))
			c.postToClient(handler.HandleClose)
		}
	})
	if earlyJoin != nil {
		connection.Send(earlyJoin)
	}
	return connection
}

// signallingConnection implements sdk.Connection. Its socket and gateway belong to the control plane's phase.
type signallingConnection struct {
	client  *client
	handler sdk.ConnectionHandler
	socket  *servers.Socket
	gateway *gateway.Connection
}

func (c *signallingConnection) Send(message *protocol.ClientMessage) {
	text := message.Encode()
	c.client.postToControlPlane(func() {
		c.traceMessage("sends", text)
		c.socket.Send(len(text), func() { c.gateway.HandleMessage(text) })
	})
}

func (c *signallingConnection) Close() { c.client.postToControlPlane(func() { c.socket.Close() }) }

func (c *signallingConnection) traceMessage(label string, message []byte) {
	if member, sim := c.client.member, c.client.sim; member.Room.Name == sim.options.TracedRoom {
		sim.traceMessage(member.Identity, label, message)
	}
}

// gatewaySocket implements gateway.Socket.
type gatewaySocket struct {
	connection *signallingConnection
	accepted   *servers.Socket
}

func (s gatewaySocket) Send(text []byte) {
	c := s.connection
	s.accepted.Send(len(text), func() {
		c.traceMessage("receives", text)
		c.client.postToClient(func() {
			message, err := protocol.DecodeServerMessage(text)
			if err != nil {
				panic(err)
			}
			c.handler.HandleMessage(message)
		})
	})
}

func (s gatewaySocket) Close() { s.accepted.Close() }
