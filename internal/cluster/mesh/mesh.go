// Package mesh implements wire.Network with gob over mutual TLS.
//
// Two processes share one connection, opened by whichever sends first. If both
// dial at once, each sends on its own connection and reads from the other's.
// There are no keepalives: a connection lasts as long as the peer uses it.
package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/tcp"
)

const (
	// redialInterval spaces the dials to one address after a failure. A shorter
	// one finds a restarted peer sooner and spends more on a dead one.
	redialInterval = 50 * time.Millisecond
	// A peer that sends nothing for idleTimeout is disconnected. That frees the connections
	// of one-off requests, and keeps TCP's retransmission backoff from delaying the recovery
	// from a partition. It must exceed the longest heartbeat interval.
	idleTimeout = 5 * time.Second
	// maxInlineEnvelopes is the most that the goroutine of a pass writes by itself. That saves
	// a thread's wake-up for each connection, and delays that goroutine's next input.
	maxInlineEnvelopes = 32
	// acceptRetryInterval spaces Accept calls that fail, as when file descriptors run out.
	acceptRetryInterval = 100 * time.Millisecond
	// A Mesh with IsPaced starts handshakeBurst inbound handshakes at once, and then one each handshakeInterval. The Go
	// scheduler runs them ahead of later heartbeats. A longer interval delays the connections to a node that has just started.
	handshakeBurst    = 8
	handshakeInterval = 20 * time.Millisecond
	// maxHandshakeDelay leaves the dialler time to finish. A connection whose turn would be later gets none.
	maxHandshakeDelay = connectTimeout * 3 / 4
)

var (
	errReplaced = errors.New("peer opened a new connection")
	errIdle     = errors.New("peer sent nothing for " + idleTimeout.String())
)

// Config configures a Mesh.
type Config struct {
	Runner *eventloop.Runner
	// ListenAddress is the local TCP address, and Address the one that peers dial.
	ListenAddress string
	Address       string
	// TLS serves both ends of a connection.
	TLS    *tls.Config
	Logger *slog.Logger
	// IsPaced limits the rate of inbound handshakes, for a process that is replaced if it answers late.
	IsPaced bool
}

// Mesh is a wire.Network. Send and the handler run on the loop of Config.Runner.
type Mesh struct {
	config   Config
	listener net.Listener
	// ctx ends every connection.
	ctx              context.Context
	cancel           context.CancelFunc
	handshakeLimiter *rate.Limiter
	mismatchLog      rate.Sometimes
	// responder is the handler, if that answers heartbeats off the loop.
	responder wire.Responder

	// The loop owns the remaining fields.
	handler wire.Handler
	peers   map[string]*peer
	// failed holds the addresses that disconnected within the last redialInterval.
	failed map[string]bool
	output *passOutput
}

// peer is the state between two HandleDisconnect calls for one address.
type peer struct {
	address string
	// sending carries this process's messages. accepted is the connection that the peer dialled, if any.
	sending, accepted *connection
	// receiving carries the peer's messages, from the first one on.
	receiving *connection
	// receiveTime is that of the peer's latest message, or of the connection's start.
	receiveTime eventloop.Time
	// sendTime is that of the latest message to the peer.
	sendTime  eventloop.Time
	idleTimer *eventloop.Timer
}

// Listen opens the listening socket. Nothing is accepted before Start.
func Listen(config Config) (*Mesh, error) {
	listener, err := tcp.Listen(config.ListenAddress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	limit := rate.Inf
	if config.IsPaced {
		limit = rate.Every(handshakeInterval)
	}
	config.TLS = addVersionProtocols(config.TLS)
	return &Mesh{
		config: config, listener: listener, ctx: ctx, cancel: cancel, handshakeLimiter: rate.NewLimiter(limit, handshakeBurst),
		peers: map[string]*peer{}, failed: map[string]bool{}, mismatchLog: rate.Sometimes{Interval: mismatchLogInterval},
	}, nil
}

// Start directs input to handler. Call it before the Runner runs.
func (m *Mesh) Start(handler wire.Handler) {
	m.handler = handler
	m.responder, _ = handler.(wire.Responder)
	go m.acceptConnections()
}

// Close closes the listener and every connection.
func (m *Mesh) Close() error {
	m.cancel()
	return m.listener.Close()
}

// Send implements wire.Network.
func (m *Mesh) Send(address string, envelope *wire.Envelope) {
	target := m.peers[address]
	if target == nil {
		target = m.addPeer(address, newConnection(m))
		var delay time.Duration
		if m.failed[address] {
			delay = redialInterval
		}
		go m.dialPeer(target, target.sending, delay)
	}
	target.sendTime = m.config.Runner.Loop.Now()
	if m.output == nil {
		m.output = &passOutput{}
		m.config.Runner.RunAtPassEnd(m.takeOutput)
	}
	m.output.envelopeCount++
	if target.sending.enqueue(envelope) {
		m.output.connections = append(m.output.connections, target.sending)
	}
}

// passOutput is what one pass of the loop has sent.
type passOutput struct {
	connections   []*connection
	envelopeCount int
}

// takeOutput returns the function that flushes the pass's connections.
func (m *Mesh) takeOutput() func() {
	output := m.output
	m.output = nil
	return func() {
		for _, unflushed := range output.connections {
			if output.envelopeCount <= maxInlineEnvelopes {
				unflushed.flush()
			} else {
				go unflushed.flush()
			}
		}
	}
}

func (m *Mesh) addPeer(address string, sending *connection) *peer {
	loop := m.config.Runner.Loop
	added := &peer{address: address, sending: sending, receiveTime: loop.Now()}
	sending.replyConnection.Store(sending)
	added.idleTimer = loop.RunAfter(idleTimeout, func() {
		if deadline := added.receiveTime.Add(idleTimeout); loop.Now() < deadline {
			added.idleTimer.SetAt(deadline)
		} else {
			m.disconnect(added, errIdle)
		}
	})
	m.peers[address] = added
	return added
}

func (m *Mesh) dialPeer(target *peer, dialled *connection, delay time.Duration) {
	time.Sleep(delay)
	err := dialled.dial(target.address)
	if err == nil {
		err = dialled.run(func(envelope *wire.Envelope) { m.handleEnvelope(target, dialled, envelope) })
	}
	m.config.Runner.Post(func() { m.disconnect(target, err) })
}

func (m *Mesh) acceptConnections() {
	for m.ctx.Err() == nil {
		socket, err := m.listener.Accept()
		if err == nil {
			go m.serveAccepted(socket, m.reserveHandshake())
		} else if m.ctx.Err() == nil {
			m.config.Logger.Warn("cannot accept a cluster connection", "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

// reserveHandshake returns the delay until the next inbound connection's turn. Over maxHandshakeDelay, it has none.
// Only one goroutine may call it: the limiter counts an interval twice if its callers' times are out of order.
func (m *Mesh) reserveHandshake() time.Duration {
	now := time.Now()
	reservation := m.handshakeLimiter.ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay > maxHandshakeDelay {
		reservation.CancelAt(now)
	}
	return delay
}

func (m *Mesh) serveAccepted(socket net.Conn, delay time.Duration) {
	// A prompt close would look like the end of this process, and bring the next dial sooner.
	if time.Sleep(min(delay, maxHandshakeDelay)); delay > maxHandshakeDelay {
		m.config.Logger.Debug("too many new cluster connections", "remote", socket.RemoteAddr().String())
		_ = socket.Close()
		return
	}
	accepted := newConnection(m)
	address, err := accepted.accept(socket)
	if err != nil {
		if !errors.Is(err, errVersionMismatch) && !errors.Is(err, errOwnProbe) {
			m.config.Logger.Warn("refused a cluster connection", "remote", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	var source *peer
	m.config.Runner.PostUrgent(func() { source = m.adoptConnection(address, accepted) })
	err = accepted.run(func(envelope *wire.Envelope) { m.handleEnvelope(source, accepted, envelope) })
	m.config.Runner.Post(func() { m.disconnect(source, err) })
}

func (m *Mesh) adoptConnection(address string, accepted *connection) *peer {
	// A peer dials only when it has no connection, so one that it has used is dead.
	if existing := m.peers[address]; existing != nil && (existing.accepted != nil || existing.receiving != nil) {
		m.disconnect(existing, errReplaced)
	}
	source := m.peers[address]
	if source == nil {
		source = m.addPeer(address, accepted)
	}
	source.accepted, source.receiving = accepted, accepted
	accepted.replyConnection.Store(source.sending)
	return source
}

func (m *Mesh) handleEnvelope(source *peer, from *connection, envelope *wire.Envelope) {
	switch {
	case m.peers[source.address] != source:
	case source.receiving != nil && source.receiving != from:
		// The peer has abandoned this connection, and later messages may have overtaken this one.
		m.disconnect(source, errReplaced)
	default:
		source.receiving, source.receiveTime = from, m.config.Runner.Loop.Now()
		m.handler.HandleEnvelope(source.address, envelope)
	}
}

func (m *Mesh) disconnect(lost *peer, cause error) {
	if m.peers[lost.address] != lost {
		return
	}
	delete(m.peers, lost.address)
	lost.idleTimer.Stop()
	lost.sending.cancel(cause)
	if lost.accepted != nil {
		lost.accepted.cancel(cause)
	}
	level := slog.LevelInfo
	isUnused := m.config.Runner.Loop.Now().Sub(max(lost.sendTime, lost.receiveTime)) > idleTimeout/2
	if isUnused || m.failed[lost.address] || lost.receiving == nil && !isConfigurationError(cause) {
		level = slog.LevelDebug
	}
	m.config.Logger.Log(m.ctx, level, "cluster connection ended", "peer", lost.address, "error", cause)
	m.failed[lost.address] = true
	m.config.Runner.Loop.RunAfter(redialInterval, func() { delete(m.failed, lost.address) })
	m.handler.HandleDisconnect(lost.address)
}

func isConfigurationError(err error) bool {
	var verificationError *tls.CertificateVerificationError
	return errors.As(err, &verificationError)
}
