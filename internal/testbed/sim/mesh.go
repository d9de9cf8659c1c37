package sim

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The timeouts of package mesh, whose connection rules this file models.
const (
	meshConnectTimeout = 2 * time.Second
	meshIdleTimeout    = 5 * time.Second
	meshRedialInterval = 50 * time.Millisecond
)

// meshPeer is an instance's connections to one address. There are two if both ends dialled at once.
type meshPeer struct {
	// connections[0] carries the outgoing messages.
	connections []*meshConnection
	// receiving carries the peer's messages, from the first one on.
	receiving *meshConnection
	// idleTimer disconnects the peer at deadline, which each of its messages extends.
	idleTimer *eventloop.Timer
	deadline  eventloop.Time
}

type meshConnection struct {
	socket *socket
	remote *meshConnection
	// segmentTime is the loop's time of the latest message. The messages of one pass share a segment.
	segmentTime eventloop.Time
}

// Send implements wire.Network.
func (i *instance) Send(address string, envelope *wire.Envelope) {
	i.process.traffic.envelopes++
	if i.peers[address] == nil {
		i.dialPeer(address)
	}
	connection := i.peers[address].connections[0]
	cost := i.sim.estimateEnvelope(envelope)
	if connection.segmentTime != i.loop.Now() {
		connection.segmentTime, cost.transfer = i.loop.Now(), i.sim.costs.Segment
	}
	if envelope.Heartbeat != nil {
		cost.handleRead = func(reader *instance) { reader.answerHeartbeat(i.process.name, envelope.Heartbeat) }
	}
	connection.socket.sendMessage(cost, func() { connection.deliverEnvelope(envelope) })
}

func (c *meshConnection) deliverEnvelope(envelope *wire.Envelope) {
	c.remote.socket.instance.receiveEnvelope(c.socket.instance.process.name, c.remote, envelope)
}

// answerHeartbeat sends the interim reply of a limitedNode from its goroutines, if one is due.
func (i *instance) answerHeartbeat(address string, heartbeat *wire.Heartbeat) {
	reply, peer := i.node.AnswerHeartbeat(i.sim.scheduler.Now(), heartbeat), i.peers[address]
	// A connection that this node is still dialling has no remote instance.
	if reply == nil || peer == nil || peer.connections[0].socket.remote.instance == nil {
		return
	}
	connection, envelope := peer.connections[0], &wire.Envelope{InterimReply: reply}
	cost := i.sim.estimateEnvelope(envelope)
	cost.transfer = i.sim.costs.Segment
	i.limited.goroutines.AddJob(cost.transfer+cost.handling, func() {
		if socket := connection.socket; !socket.isClosed {
			socket.pipe.send(cost.byteCount, func() {
				socket.remote.handleInput(cost, func() { connection.deliverEnvelope(envelope) })
			})
		}
	})
}

func (i *instance) dialPeer(address string) {
	local := &meshConnection{}
	local.remote = &meshConnection{remote: local}
	connectTimer := i.loop.RunAfter(meshConnectTimeout, func() {
		if peer := i.peers[address]; peer != nil && peer.connections[0] == local && !local.socket.isEstablished {
			i.disconnectPeer(address)
		}
	})
	r := newServerRoute(i.process, i.sim.processesByName[address])
	delay := max(0, i.disconnectTimes[address].Add(meshRedialInterval).Sub(i.loop.Now()))
	delay += handshakeRoundTrips*i.sim.getRoundTrip(r) + i.sim.getImpairment(r).delay
	i.addConnection(address, local, i.sim.connect(r, delay, func(accepted *socket) {
		acceptor := accepted.instance
		// A peer dials only when it has no connection, so one that it has used is dead.
		if existing := acceptor.peers[i.process.name]; existing != nil && existing.receiving != nil {
			acceptor.disconnectPeer(i.process.name)
		}
		acceptor.addConnection(i.process.name, local.remote, accepted)
		acceptor.peers[i.process.name].receiving = local.remote
		accepted.send(0, connectTimer.Stop)
	}))
}

func (i *instance) addConnection(address string, connection *meshConnection, socket *socket) {
	connection.socket = socket
	socket.handleClose = func() { i.disconnectPeer(address) }
	if i.peers[address] == nil {
		i.addPeer(address)
	}
	i.peers[address].connections = append(i.peers[address].connections, connection)
}

func (i *instance) addPeer(address string) {
	peer := &meshPeer{deadline: i.loop.Now().Add(meshIdleTimeout)}
	peer.idleTimer = i.loop.RunAfter(meshIdleTimeout, func() {
		if i.loop.Now() < peer.deadline {
			peer.idleTimer.SetAt(peer.deadline)
		} else {
			i.disconnectPeer(address)
		}
	})
	i.peers[address] = peer
}

func (i *instance) receiveEnvelope(address string, connection *meshConnection, envelope *wire.Envelope) {
	peer := i.peers[address]
	if peer.receiving != nil && peer.receiving != connection {
		i.disconnectPeer(address)
		return
	}
	peer.receiving, peer.deadline = connection, i.loop.Now().Add(meshIdleTimeout)
	i.handler.HandleEnvelope(address, envelope)
}

func (i *instance) disconnectPeer(address string) {
	for _, connection := range i.peers[address].connections {
		connection.socket.close()
	}
	i.peers[address].idleTimer.Stop()
	delete(i.peers, address)
	i.disconnectTimes[address] = i.loop.Now()
	i.handler.HandleDisconnect(address)
}
