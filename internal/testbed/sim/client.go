package sim

import (
	"encoding/json"
	"math/rand/v2"
	"net/netip"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/protocol"
)

// client drives one participant inside a partition, and is its raw network.
type client struct {
	loop        *eventloop.Loop
	inbox       []datagram
	sim         *simulation
	partition   *partition
	member      *scenario.Participant
	participant *harness.Participant
	random      *rand.Rand
	// generation counts the client's address changes.
	generation uint16
}

func (s *simulation) newClient(member *scenario.Participant, partition *partition) (*client, error) {
	c := &client{
		loop: eventloop.New(s.scheduler.Now()), sim: s, partition: partition, member: member, random: rand.New(rand.NewPCG(member.Seed, 1)),
	}
	var err error
	c.participant, err = harness.NewParticipant(harness.ParticipantConfig{
		Environment: sdk.Environment{Loop: c.loop, Dialer: c, Socket: c, Crypto: simcrypto.NewSuite(c.loop, c.random)},
		Start:       startTime, Plan: s.plan, Member: member, Keyring: s.keyring, Pool: &partition.pool,
		UplinkTransit: s.window, ChangeAddress: func() { c.generation++ },
	})
	return c, err
}

func (c *client) runWindow(end eventloop.Time) {
	sortDatagrams(c.inbox)
	for index := range c.inbox {
		datagram := &c.inbox[index]
		c.loop.RunUntil(datagram.time)
		node := c.sim.nodes[datagram.source]
		isDropped := datagram.generation != c.generation ||
			node.egress.dropProbability > 0 && c.random.Float64() < node.egress.dropProbability
		c.participant.HandleEgressDatagram(node.mediaAddress, datagram.data, node.egress.delay, isDropped)
	}
	c.inbox = c.inbox[:0]
	c.loop.RunUntil(end)
}

// SendDatagram implements sdk.Socket.
func (c *client) SendDatagram(destination netip.AddrPort, payload []byte) {
	worker := c.partition.workers[decodeIndex(destination)]
	worker.inbox = append(worker.inbox, datagram{
		c.loop.Now().Add(c.sim.window), int32(c.member.Index), c.generation, c.partition.uplinkArena.clonePacket(payload),
	})
}

// postToControlPlane calls deliver in the control plane's phase, one window from now.
func (c *client) postToControlPlane(deliver func()) {
	c.partition.outbox = append(c.partition.outbox, controlMessage{c.loop.Now().Add(c.sim.window), deliver})
}

// postToClient calls deliver on the client's loop, from the control plane's phase.
func (c *client) postToClient(deliver func()) { c.loop.NewTimer(deliver).SetAt(c.sim.scheduler.Now()) }

// Dial implements sdk.Dialer.
func (c *client) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	connection := &signallingConnection{client: c, handler: handler}
	destination := c.sim.gateways[(c.member.Index+int(attempt))%len(c.sim.gateways)]
	c.postToControlPlane(func() {
		connection.traceMessage("dials", []byte(destination.name))
		connection.socket = c.sim.connect(nil, destination, 0, func(accepted *socket) {
			connection.gateway = accepted.instance.gateway.Accept(gatewaySocket{connection})
			accepted.handleClose = connection.gateway.HandleClose
		})
		connection.socket.handleClose = func() {
			connection.traceMessage("is disconnected by", []byte(destination.name))
			c.postToClient(handler.HandleClose)
		}
	})
	return connection
}

// signallingConnection implements sdk.Connection. Its socket and gateway belong to the control plane's phase.
type signallingConnection struct {
	client  *client
	handler sdk.ConnectionHandler
	socket  *socket
	gateway *gateway.Connection
}

func (c *signallingConnection) Send(message *protocol.ClientMessage) {
	text, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	c.client.postToControlPlane(func() {
		c.traceMessage("sends", text)
		c.socket.send(func() { c.gateway.HandleMessage(text) })
	})
}

func (c *signallingConnection) Close() { c.client.postToControlPlane(func() { c.socket.close() }) }

func (c *signallingConnection) traceMessage(label string, message []byte) {
	if member, sim := c.client.member, c.client.sim; member.Room.Name == sim.options.TracedRoom {
		sim.traceMessage(member.Identity, label, message)
	}
}

// gatewaySocket implements gateway.Socket.
type gatewaySocket struct{ connection *signallingConnection }

func (s gatewaySocket) Send(text []byte) {
	c := s.connection
	c.socket.remote.send(func() {
		c.traceMessage("receives", text)
		c.client.postToClient(func() {
			message := &protocol.ServerMessage{}
			if err := json.Unmarshal(text, message); err != nil {
				panic(err)
			}
			c.handler.HandleMessage(message)
		})
	})
}

func (s gatewaySocket) Close() { s.connection.socket.remote.close() }
