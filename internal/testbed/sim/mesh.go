package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
)

// The timeouts of package mesh, whose connection rules this file models.
const (
	meshKeepaliveInterval = time.Second
	meshConnectTimeout    = 2 * time.Second
	meshIdleTimeout       = 5 * time.Second
	meshRedialInterval    = 50 * time.Millisecond
)

// meshPeer is an instance's connections to one address. There are two if both ends dialled at once.
type meshPeer struct {
	// connections[0] carries the outgoing messages.
	connections []*meshConnection
	// receiving carries the peer's messages, from the first one on.
	receiving *meshConnection
}

type meshConnection struct {
	socket *socket
	remote *meshConnection
	// deadline is when the connection closes unless it carries a message or keepalive.
	deadline eventloop.Time
}

// Send implements wire.Network.
func (i *instance) Send(address string, envelope *wire.Envelope) {
	i.process.traffic.envelopes++
	if i.peers[address] == nil {
		i.dialPeer(address)
	}
	connection := i.peers[address].connections[0]
	connection.socket.send(func() { connection.remote.socket.instance.receiveEnvelope(i.process.name, connection.remote, envelope) })
}

func (i *instance) dialPeer(address string) {
	local := &meshConnection{deadline: i.loop.Now().Add(meshConnectTimeout)}
	local.remote = &meshConnection{remote: local}
	delay := max(0, i.disconnectTimes[address].Add(meshRedialInterval).Sub(i.loop.Now()))
	i.addConnection(address, local, i.sim.connect(i.process, i.sim.processesByName[address], delay, func(accepted *socket) {
		acceptor := accepted.instance
		// A peer dials only when it has no connection, so one that it has used is dead.
		if existing := acceptor.peers[i.process.name]; existing != nil && existing.receiving != nil {
			acceptor.disconnectPeer(i.process.name)
		}
		acceptor.addConnection(i.process.name, local.remote, accepted)
		acceptor.peers[i.process.name].receiving = local.remote
		local.remote.extendDeadline()
		accepted.send(local.extendDeadline)
	}))
}

func (i *instance) addConnection(address string, connection *meshConnection, socket *socket) {
	connection.socket = socket
	socket.handleClose = func() { i.disconnectPeer(address) }
	if i.peers[address] == nil {
		i.peers[address] = &meshPeer{}
	}
	i.peers[address].connections = append(i.peers[address].connections, connection)
}

func (c *meshConnection) extendDeadline() {
	c.deadline = c.socket.sim.scheduler.Now().Add(meshIdleTimeout)
}

func (i *instance) receiveEnvelope(address string, connection *meshConnection, envelope *wire.Envelope) {
	peer := i.peers[address]
	if peer.receiving != nil && peer.receiving != connection {
		i.disconnectPeer(address)
		return
	}
	peer.receiving = connection
	connection.extendDeadline()
	i.handler.HandleEnvelope(address, envelope)
}

func (i *instance) disconnectPeer(address string) {
	for _, connection := range i.peers[address].connections {
		connection.socket.close()
	}
	delete(i.peers, address)
	i.disconnectTimes[address] = i.loop.Now()
	i.handler.HandleDisconnect(address)
}

func (i *instance) closeSilentPeers() {
	for _, address := range slices.Sorted(maps.Keys(i.peers)) {
		for _, connection := range i.peers[address].connections {
			if i.loop.Now() >= connection.deadline {
				i.disconnectPeer(address)
				break
			}
			connection.socket.send(connection.remote.extendDeadline)
		}
	}
}
