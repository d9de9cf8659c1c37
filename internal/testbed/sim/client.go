package sim

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/protocol"
)

// client drives one participant inside a partition, and is its raw network.
type client struct {
	// rankedGateways is the order of the attempts, if a race has changed it.
	rankedGateways []*process
	// openGateways has an element for each signalling connection. It belongs to the control plane's phase.
	openGateways []*process
	// inputTime is that of the latest dial or signalling message, and belongs to the same phase.
	inputTime   eventloop.Time
	loop        *eventloop.Loop
	inbox       []datagram
	sim         *simulation
	partition   *partition
	shard       *shard
	member      *scenario.Participant
	participant *harness.Participant
	random      *rand.Rand
	// index is the position in partition.clients.
	index int
	// transit is the uplink's propagation delay, but at least one window.
	transit time.Duration
	// generation counts the client's address changes.
	generation uint16
	// dropsUplinkDatagram, if a test sets it, reports whether a datagram to a node is lost.
	dropsUplinkDatagram func(destination netip.AddrPort, payload []byte) bool
}

func (s *simulation) newClient(member *scenario.Participant, partition *partition) (*client, error) {
	c := &client{
		loop: eventloop.New(s.scheduler.Now()), sim: s, partition: partition, member: member, random: rand.New(rand.NewPCG(member.Seed, 1)),
		index: len(partition.clients), shard: partition.getShard(len(partition.clients)), transit: max(member.Up.Delay, s.window),
	}
	var err error
	c.participant, err = harness.NewParticipant(harness.ParticipantConfig{
		Environment: sdk.Environment{Loop: c.loop, Dialer: c, GatewayCount: s.plan.Scenario.Cluster.Gateways, Socket: c, Crypto: simcrypto.NewSuite(c.loop, c.random)},
		Start:       startTime, Plan: s.plan, Member: member, Keyring: s.keyring, Pool: &c.shard.pool,
		UplinkTransit: c.transit, NewClient: s.options.newClient,
	})
	return c, err
}

// scheduleRun notes an event at the given time. The client runs in the last window
// before its reaction could reach a server: fewer, longer runs miss the CPU's cache less.
func (c *client) scheduleRun(eventTime eventloop.Time) {
	if dueTime := &c.partition.clientDueTimes[c.index]; eventTime != eventloop.Never {
		*dueTime = min(*dueTime, eventTime.Add(c.transit-c.sim.window))
	}
}

func (c *client) runUntil(end eventloop.Time) {
	count := 0
	for ; count < len(c.inbox) && c.inbox[count].time <= end; count++ {
		sent := &c.inbox[count]
		c.loop.RunUntil(sent.time)
		isDropped := sent.generation != c.generation || sent.egress.drawDrop(c.random)
		c.participant.HandleEgressDatagram(encodeAddress(nodeNetwork, int(sent.source), 0), sent.data, sent.egress.delay, isDropped)
		c.shard.pool.ReleaseBuffer(sent.data)
	}
	c.inbox = slices.Delete(c.inbox, 0, count)
	c.loop.RunUntil(end)
	c.partition.clientDueTimes[c.index] = eventloop.Never
	c.scheduleRun(c.loop.GetDeadline())
	if len(c.inbox) > 0 {
		c.scheduleRun(c.inbox[0].time)
	}
}

func (c *client) getRouteTo(server *process) route {
	return route{endpoint{clientRegion: c.member.Region}, endpoint{process: server}}
}

func (c *client) getDistanceTo(server *process) impairment {
	r := c.getRouteTo(server)
	return c.sim.getDistance(r.source, r.destination)
}

// SendDatagram implements sdk.Socket.
func (c *client) SendDatagram(destination netip.AddrPort, payload []byte) {
	if c.dropsUplinkDatagram != nil && c.dropsUplinkDatagram(destination, payload) {
		return
	}
	distance := c.getDistanceTo(c.sim.nodes[decodeIndex(destination)])
	if distance.drawDrop(c.random) {
		return
	}
	worker, arrival := c.partition.workers[decodeIndex(destination)], c.loop.Now().Add(c.transit+distance.delay)
	c.shard.transferDatagram(clientPhase, worker, datagram{time: arrival, source: int32(c.member.Index), generation: c.generation, data: payload})
}

// ChangePort implements sdk.Socket.
func (c *client) ChangePort() { c.generation++ }

func (c *client) getShard() *shard { return c.shard }

func (c *client) enqueueDatagram(added datagram) {
	c.inbox = insertDatagram(c.inbox, added)
	c.scheduleRun(added.time)
}

// postToControlPlane calls deliver in the control plane's phase, after the transit.
func (c *client) postToControlPlane(deliver func()) {
	c.shard.outbox = append(c.shard.outbox, controlMessage{c.loop.Now().Add(c.transit), deliver})
}

// postToClient calls deliver on the client's loop, from the control plane's phase.
func (c *client) postToClient(deliver func()) {
	c.loop.NewTimer(deliver).SetAt(c.sim.scheduler.Now())
	c.scheduleRun(c.sim.scheduler.Now())
}

func (c *client) selectGateway(attempt uint32) *process {
	count := len(c.sim.gateways)
	if c.rankedGateways != nil {
		return c.rankedGateways[int(attempt-1)%count]
	}
	if cluster := &c.sim.plan.Scenario.Cluster; len(cluster.Regions) > 0 {
		return c.sim.gateways[cluster.ListGateways(c.member)[int(attempt-1)%count]]
	}
	// Each client has its own stride, so that a dead gateway's clients spread over all the others.
	stride := 1 + c.member.Index/count%max(1, count-1)
	return c.sim.gateways[(c.member.Index+int(attempt)*stride)%count]
}

// raceGateways models wsdialer.Dialer.PrefersNearest. If the gateway of attempt is silent, the nearest
// rival that answers takes its place, after the head start and a handshake.
func (c *client) raceGateways(attempt uint32) (winner *process, delay time.Duration) {
	isAnswering := func(gateway *process) bool {
		return canExchange(nil, gateway) && gateway.instance != nil && !gateway.instance.isPaused()
	}
	first, count := c.selectGateway(attempt), len(c.sim.gateways)
	isRefusing := first.instance == nil && canExchange(nil, first)
	followsSilence := c.sim.scheduler.Now().Sub(c.inputTime) >= wsdialer.SilenceTime
	if isAnswering(first) || isRefusing || attempt > 1 && len(c.openGateways) == 0 && !followsSilence {
		return first, 0
	}
	order := make([]*process, count)
	for index := range order {
		order[index] = c.selectGateway(uint32(index + 1))
	}
	index := int(attempt-1) % count
	rivals := slices.DeleteFunc(slices.Concat(order[index+1:], order[:index]), func(gateway *process) bool {
		return slices.Contains(c.openGateways, gateway)
	})
	if attempt > 1 {
		rivals = rivals[:min(len(rivals), wsdialer.RedialRivalCount)]
	}
	if rivals = slices.DeleteFunc(rivals, func(gateway *process) bool { return !isAnswering(gateway) }); len(rivals) == 0 {
		return first, 0
	}
	winner = slices.MinFunc(rivals, func(a, b *process) int { return cmp.Compare(c.getDistanceTo(a).delay, c.getDistanceTo(b).delay) })
	order[slices.Index(order, winner)], order[index] = first, winner
	c.rankedGateways = order
	// The rival's handshake crosses the client's own link too.
	return winner, wsdialer.HeadStart + 2*(c.GetRoundTrip(attempt)+c.member.Up.Delay+c.member.Down.Delay)
}

// GetRoundTrip implements harness.DistantDialer.
func (c *client) GetRoundTrip(attempt uint32) time.Duration {
	return 2 * c.getDistanceTo(c.selectGateway(attempt)).delay
}

// Dial implements sdk.Dialer.
func (c *client) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	connection, destination := &signallingConnection{client: c, handler: handler}, c.selectGateway(attempt)
	c.postToControlPlane(func() {
		var delay time.Duration
		if len(c.sim.plan.Scenario.Cluster.Regions) > 0 {
			destination, delay = c.raceGateways(attempt)
		}
		connection.destination, c.openGateways = destination, append(c.openGateways, destination)
		c.inputTime = c.sim.scheduler.Now()
		connection.traceMessage("dials", []byte(destination.name))
		connection.socket = c.sim.connect(c.getRouteTo(destination), delay, func(accepted *socket) {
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
	// destination is nil once the client has closed the connection.
	destination *process
	gateway     *gateway.Connection
}

func (c *signallingConnection) Send(message *protocol.ClientMessage) {
	text := message.Encode()
	c.client.postToControlPlane(func() {
		c.traceMessage("sends", text)
		c.socket.send(len(text), func() { c.gateway.HandleMessage(text) })
	})
}

func (c *signallingConnection) Close() {
	c.client.postToControlPlane(func() {
		if index := slices.Index(c.client.openGateways, c.destination); index >= 0 {
			c.client.openGateways, c.destination = slices.Delete(c.client.openGateways, index, index+1), nil
		}
		c.socket.close()
	})
}

func (c *signallingConnection) traceMessage(label string, message []byte) {
	if member, sim := c.client.member, c.client.sim; member.Room.Name == sim.options.TracedRoom {
		sim.traceMessage(member.Identity, label, message)
	}
}

// gatewaySocket implements gateway.Socket.
type gatewaySocket struct{ connection *signallingConnection }

func (s gatewaySocket) Send(text []byte) {
	c := s.connection
	c.socket.remote.send(len(text), func() {
		c.traceMessage("receives", text)
		c.client.inputTime = c.client.sim.scheduler.Now()
		c.client.postToClient(func() {
			message := &protocol.ServerMessage{}
			if err := json.Unmarshal(text, message); err != nil {
				panic(err)
			}
			c.handler.HandleMessage(message)
		})
	})
}

func (s gatewaySocket) SendFragments(message []byte) {
	for _, text := range gateway.EncodeFragments(message) {
		s.Send(text)
	}
}

// RunWhenDrained does not wait, because a simulated signalling connection has no limit on its rate.
func (s gatewaySocket) RunWhenDrained(callback func()) {
	s.connection.socket.remote.instance.loop.RunAfter(0, callback)
}

func (s gatewaySocket) Close() { s.connection.socket.remote.close() }
