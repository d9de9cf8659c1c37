package servers

import (
	"slices"
	"time"
)

// Socket is one end of a TCP connection.
type Socket struct {
	// Instance is nil at a client, and at a server until the connection arrives.
	Instance *Instance
	// HandleClose reports that the remote end closed or reset the connection.
	HandleClose func()

	*pipe
	remote                  *Socket
	isEstablished, isClosed bool
	// unread holds the segments that arrive while isInHandshake.
	unread        []func()
	isInHandshake bool
	// hasOpenSegment means that the current pass of the control loop has already sent on the socket.
	hasOpenSegment bool
}

// Dial opens a client's connection to a gateway. accept runs on the gateway's loop before any message arrives.
func (c *Cluster) Dial(destination *Process, accept func(*Socket)) *Socket {
	return c.connect(nil, destination, 0, func(accepted *Socket, finish func()) {
		accepted.Instance.goroutines.addJob(0, finish)
	}, accept)
}

// connect opens a connection after delay, from a process or from a client if source is nil.
func (c *Cluster) connect(
	source, destination *Process, delay time.Duration, runHandshake func(*Socket, func()), accept func(*Socket),
) *Socket {
	local, remote := &Socket{}, &Socket{}
	local.remote, remote.remote = remote, local
	local.pipe = c.newPipe(source, destination, func() bool {
		return CanReach(source, destination) && (local.isEstablished || CanReach(destination, source))
	})
	remote.pipe = c.newPipe(destination, source, func() bool { return CanReach(destination, source) })
	if source != nil {
		local.attachInstance(source.Instance)
	}
	delay += handshakeRoundTrips*c.getRoundTrip(source, destination) + c.getPath(source, destination).Delay
	local.lastArrival = c.Loop.Now().Add(delay)
	local.send(messageBytes, func() {
		local.isEstablished = true
		if destination.Instance == nil || local.isClosed {
			remote.Close()
			return
		}
		remote.attachInstance(destination.Instance)
		remote.isInHandshake = true
		runHandshake(remote, func() {
			remote.isInHandshake = false
			remote.post(func() { accept(remote) })
			for _, receive := range remote.unread {
				receive()
			}
			remote.unread = nil
		})
	})
	return local
}

func (s *Socket) attachInstance(instance *Instance) {
	s.Instance = instance
	instance.sockets = append(instance.sockets, s)
}

// Send transmits a message of size bytes, and runs deliver at the remote end, on its control loop if it is a server.
func (s *Socket) Send(size int, deliver func()) {
	s.sendSegment(size, 0, func() { s.remote.post(deliver) })
}

// sendSegment runs read at the remote end, on a goroutine that has paid cost if it is a server.
func (s *Socket) sendSegment(size int, cost time.Duration, read func()) {
	if !s.isClosed {
		s.send(size, func() { s.remote.receiveSegment(cost, read) })
	}
}

func (s *Socket) receiveSegment(cost time.Duration, read func()) {
	switch {
	case s.isClosed:
	case s.Instance == nil:
		read()
	case !s.Instance.IsAlive():
		// A machine that has rebooted answers with a reset.
		s.Close()
	case s.isInHandshake:
		s.unread = append(s.unread, func() { s.receiveSegment(cost, read) })
	default:
		s.Instance.goroutines.addJob(cost, read)
	}
}

// post runs handle at this end, unless it is closed by then.
func (s *Socket) post(handle func()) {
	handleIfOpen := func() {
		if !s.isClosed {
			handle()
		}
	}
	if s.Instance == nil {
		handleIfOpen()
	} else {
		s.Instance.Post(handleIfOpen)
	}
}

// Close tells the remote end after the messages in flight.
func (s *Socket) Close() {
	s.sendSegment(messageBytes, 0, s.remote.handleReset)
	s.markClosed()
}

func (s *Socket) handleReset() {
	s.post(func() {
		s.markClosed()
		s.HandleClose()
	})
}

func (s *Socket) markClosed() {
	if !s.isClosed && s.Instance != nil {
		index := slices.Index(s.Instance.sockets, s)
		s.Instance.sockets = slices.Delete(s.Instance.sockets, index, index+1)
	}
	s.isClosed = true
}
