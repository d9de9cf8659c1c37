// Package stream carries a node's datagrams over TCP and TLS, for clients whose
// network blocks UDP. Each connection appears to the media workers as one
// ice.Endpoint, so ICE, DTLS, SRTP and takeover work as they do on UDP.
package stream

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/transport/v5/packetio"

	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/unauthenticated"
)

const (
	// idleTimeout closes a connection to which the node sends nothing. The node
	// answers only authentic checks, so this also ends unauthenticated
	// connections. Chromium checks a backup pair every 25 s.
	idleTimeout = 35 * time.Second
	// maxUnauthenticated bounds the connections to which the node has sent nothing yet.
	maxUnauthenticated = 5000
	// maxConnections bounds memory; further connections are closed at once. Admission keeps a node below it:
	// it exceeds the sessions that 64 cores own or stand by for.
	maxConnections = 100_000
	// maxQueuedBytes bounds what waits behind a blocked connection. More would
	// only arrive too late; dropped datagrams are repaired like any loss.
	maxQueuedBytes = 256 << 10
	// maxDatagramSize is above every datagram of a media session.
	maxDatagramSize = 2048
	// acceptRetryInterval avoids a busy loop while descriptors are exhausted.
	acceptRetryInterval = 100 * time.Millisecond
)

// Handler receives one datagram, and must not retain it. Calls can be concurrent.
type Handler func(source ice.Endpoint, packet []byte)

// Server holds the connections of all listeners. It is safe for concurrent use.
type Server struct {
	handler         Handler
	mutex           sync.RWMutex
	connections     map[uint32]*connection
	lastID          uint32
	unauthenticated unauthenticated.Set
}

type connection struct {
	net.Conn
	id       uint32
	outbound *packetio.Buffer
	// removeUnauthenticated takes the connection out of Server.unauthenticated.
	removeUnauthenticated func()
	// isAnswered means that the node has sent a datagram.
	isAnswered atomic.Bool
}

// NewServer returns a Server with no listeners.
func NewServer(handler Handler) *Server {
	return &Server{
		handler: handler, connections: map[uint32]*connection{},
		unauthenticated: unauthenticated.Set{Limit: maxUnauthenticated},
	}
}

// Send queues a copy of a datagram without blocking. It reports false if the
// connection's queue is full. A closed connection discards the datagram.
func (s *Server) Send(destination ice.Endpoint, packet []byte) (ok bool) {
	s.mutex.RLock()
	c := s.connections[destination.ConnectionID]
	s.mutex.RUnlock()
	if c == nil {
		return true
	}
	c.removeUnauthenticated()
	_, err := c.outbound.Write(packet, nil)
	return !errors.Is(err, packetio.ErrFull)
}

// serve runs handleConnection for each connection until ctx ends, and then closes them and the listener.
func (s *Server) serve(ctx context.Context, listener net.Listener, handleConnection func(*connection)) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var group sync.WaitGroup
	defer group.Wait()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryInterval)
			continue
		}
		group.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if c := s.addConnection(conn); c != nil {
				handleConnection(c)
				s.removeConnection(c)
			}
			_ = conn.Close()
		})
	}
}

func (s *Server) addConnection(conn net.Conn) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= maxConnections {
		return nil
	}
	for s.lastID++; s.lastID == 0 || s.connections[s.lastID] != nil; {
		s.lastID++
	}
	c := &connection{Conn: conn, id: s.lastID, outbound: packetio.NewBuffer()}
	c.outbound.SetLimitSize(maxQueuedBytes)
	c.extendDeadline()
	// Close may block on a TLS connection, so an expired deadline ends it instead.
	abort := func() { _ = conn.SetDeadline(time.Now()) }
	c.removeUnauthenticated = sync.OnceFunc(s.unauthenticated.AddConnection(abort))
	s.connections[c.id] = c
	return c
}

func (s *Server) removeConnection(c *connection) {
	c.removeUnauthenticated()
	_ = c.outbound.Close() // Never fails.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c.id)
}

// readOutbound waits for the next datagram to send.
func (c *connection) readOutbound(buffer []byte) (int, error) {
	size, _, err := c.outbound.Read(buffer, nil)
	c.isAnswered.Store(true)
	c.extendDeadline()
	return size, err
}

func (c *connection) extendDeadline() {
	_ = c.SetDeadline(time.Now().Add(idleTimeout)) // Fails only after Close.
}

func parseAddress(address net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(address.String()) // TCP and UDP addresses always parse.
	return parsed
}
