package servers

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/mesh"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
)

// meshPeer is an instance's connections to one address. There are two if both ends dialled at once.
type meshPeer struct {
	// sockets[0] carries the outgoing messages.
	sockets []*Socket
	// receiving carries the peer's messages, from the first one on.
	receiving *Socket
	// idleTimer disconnects the peer at deadline, which each of its messages extends.
	idleTimer *eventloop.Timer
	deadline  eventloop.Time
}

// outgoingMessage is an envelope with what it costs the receiver: to read its segment, and to handle it.
type outgoingMessage struct {
	socket               *Socket
	envelope             *wire.Envelope
	size                 int
	readCost, handleCost time.Duration
}

// Send implements wire.Network. The messages of one pass to one peer share a segment.
func (i *Instance) Send(address string, envelope *wire.Envelope) {
	if i.peers[address] == nil {
		i.dialPeer(address)
	}
	message := i.newMessage(i.peers[address].sockets[0], envelope)
	if message.socket.hasOpenSegment {
		message.readCost = 0
	}
	message.socket.hasOpenSegment = true
	i.passCost += message.readCost + message.handleCost
	i.output = append(i.output, message)
}

func (i *Instance) newMessage(socket *Socket, envelope *wire.Envelope) outgoingMessage {
	i.Process.SentCount++
	message := outgoingMessage{socket: socket, envelope: envelope, readCost: i.cluster.Costs.Segment}
	message.handleCost, message.size = i.cluster.Costs.estimateEnvelope(envelope)
	return message
}

func (m outgoingMessage) transmit() {
	m.socket.hasOpenSegment = false
	m.socket.sendSegment(m.size, m.readCost, func() { m.socket.remote.Instance.readMessage(m) })
}

// readMessage runs on the goroutine of the connection.
func (i *Instance) readMessage(message outgoingMessage) {
	socket, address := message.socket.remote, message.socket.source.Address
	if message.envelope.SectionRelay != nil {
		relay, err := wireconv.DecodeRelay(message.envelope.SectionRelay)
		if err != nil {
			panic(err)
		}
		for _, index := range i.sessions.ListEligible(relay.Room) {
			i.sessions.Send(index, relay)
		}
		return
	}
	if heartbeat := message.envelope.Heartbeat; heartbeat != nil && !socket.isClosed {
		if i.isInPass {
			// A real pass reports progress between its inputs. This one has handled them all at its start.
			i.Node.Responder.RecordLoopProgress()
		}
		for index, thread := range i.workerThreads {
			if thread.FreeTime > i.cluster.Loop.Now() {
				i.Node.Responder.RecordWorkerProgress(index)
			}
		}
		i.Node.Responder.AnswerHeartbeat(i.ReadClock(), address, heartbeat, func(reply *wire.Envelope) {
			i.sendOffLoop(address, socket, reply)
		})
	}
	socket.post(func() {
		i.passCost += message.handleCost
		peer := i.peers[address]
		if peer.receiving != nil && peer.receiving != socket {
			i.disconnectPeer(address)
			return
		}
		peer.receiving, peer.deadline = socket, i.Loop.Now().Add(mesh.IdleTimeout)
		i.handler.HandleEnvelope(address, message.envelope)
	})
}

// sendOffLoop sends without waiting for the control loop, which may not have adopted the accepted socket yet.
func (i *Instance) sendOffLoop(address string, socket *Socket, envelope *wire.Envelope) {
	if peer := i.peers[address]; peer != nil {
		socket = peer.sockets[0]
	}
	message := i.newMessage(socket, envelope)
	// The goroutine that has read a heartbeat writes the reply too, without waiting for another turn.
	i.goroutines.addNextJob(message.readCost+message.handleCost, message.transmit)
}

// SendRelays sends a worker's batches, in order, if the control loop has connected to their recipient.
// Like the messages of one pass, they share a segment.
func (i *Instance) SendRelays(write wireconv.RelayWrite) {
	if !i.IsAlive() || i.peers[write.Address] == nil {
		return
	}
	for index, envelope := range write.Envelopes {
		message := i.newMessage(i.peers[write.Address].sockets[0], envelope)
		if index > 0 {
			message.readCost = 0
		}
		i.goroutines.addJob(message.readCost+message.handleCost, message.transmit)
	}
}

func (i *Instance) dialPeer(address string) {
	var local *Socket
	source, destination := i.Process, i.cluster.processesByAddress[address]
	if destination == nil || destination == source {
		panic(source.Address + " sent to address " + address)
	}
	timeout := i.backoff.TakeTimeout(i.Loop.Now(), address)
	connectTimer := i.Loop.RunAfter(mesh.ConnectTimeout, func() {
		if !local.isClosed && !local.isEstablished {
			i.disconnectPeer(address)
		}
	})
	handshakeTimer := i.Loop.RunAfter(timeout, func() {
		if !local.isClosed && local.isEstablished {
			i.backoff.RecordTimeout(i.Loop.Now(), address, timeout)
			i.disconnectPeer(address)
		}
	})
	delay := max(0, i.disconnectTimes[address].Add(mesh.RedialInterval).Sub(i.Loop.Now()))
	local = i.cluster.connect(source, destination, delay, i.runHandshake, func(accepted *Socket) {
		acceptor := accepted.Instance
		// A peer dials only when it has no connection, so one that it has used is dead.
		if existing := acceptor.peers[source.Address]; existing != nil && existing.receiving != nil {
			acceptor.disconnectPeer(source.Address)
		}
		acceptor.addConnection(source.Address, accepted)
		acceptor.peers[source.Address].receiving = accepted
		accepted.Send(messageBytes, func() {
			connectTimer.Stop()
			handshakeTimer.Stop()
		})
	})
	i.addConnection(address, local)
	i.peers[address].idleTimer.SetAfter(mesh.IdleTimeout + timeout - mesh.ConnectTimeout)
}

// runHandshake calls finish when both ends have computed their two flights. A node paces its inbound handshakes.
func (i *Instance) runHandshake(accepted *Socket, finish func()) {
	acceptor, cost := accepted.Instance, i.cluster.Costs.Connection/2
	exchangeFlights := func() {
		acceptor.goroutines.addJob(cost, func() {
			i.goroutines.addJob(cost, func() {
				if accepted.remote.isClosed {
					// The handshake fails, so the acceptor's loop never learns of the connection.
					accepted.markClosed()
				} else {
					acceptor.goroutines.addJob(cost, finish)
				}
			})
		})
	}
	i.goroutines.addJob(cost, func() {
		if acceptor.Node == nil {
			exchangeFlights()
			return
		}
		now := i.cluster.Loop.Now().ToStandard()
		turn := acceptor.handshakeLimiter.ReserveN(now, 1)
		if delay := turn.DelayFrom(now); delay <= mesh.MaxHandshakeDelay {
			i.cluster.Loop.RunAfter(delay, exchangeFlights)
		} else {
			turn.CancelAt(now)
		}
	})
}

func (i *Instance) addConnection(address string, socket *Socket) {
	i.Process.ConnectionCount++
	socket.HandleClose = func() { i.disconnectPeer(address) }
	if i.peers[address] == nil {
		i.addPeer(address)
	}
	i.peers[address].sockets = append(i.peers[address].sockets, socket)
}

func (i *Instance) addPeer(address string) {
	peer := &meshPeer{deadline: i.Loop.Now().Add(mesh.IdleTimeout)}
	peer.idleTimer = i.Loop.RunAfter(mesh.IdleTimeout, func() {
		if i.Loop.Now() < peer.deadline {
			peer.idleTimer.SetAt(peer.deadline)
		} else {
			i.disconnectPeer(address)
		}
	})
	i.peers[address] = peer
}

func (i *Instance) disconnectPeer(address string) {
	for _, socket := range i.peers[address].sockets {
		socket.Close()
	}
	i.peers[address].idleTimer.Stop()
	delete(i.peers, address)
	i.disconnectTimes[address] = i.Loop.Now()
	i.handler.HandleDisconnect(address)
}

// ResetConnection loses the messages in flight between two processes, and tells both.
func (p *Process) ResetConnection(peer *Process) {
	var sockets []*Socket
	for _, ends := range [][2]*Process{{p, peer}, {peer, p}} {
		if i := ends[0].Instance; i != nil && i.peers[ends[1].Address] != nil {
			sockets = slices.Concat(sockets, i.peers[ends[1].Address].sockets)
		}
	}
	for _, socket := range sockets {
		socket.handleReset()
	}
}
