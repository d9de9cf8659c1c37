package mesh

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/tcp"
)

const (
	// connectTimeout bounds a TCP handshake. A shorter one reconnects sooner
	// after a partition, and fails more often on a lossy path.
	connectTimeout = 2 * time.Second
	// maxQueuedEnvelopes bounds the memory held during a dial, and maxBacklogBytes that for a peer that does not read.
	maxQueuedEnvelopes = 1 << 17
	maxBacklogBytes    = 64 << 20
	// maxPostedBytes bounds one peer's backlog on the loop. Beyond it TCP pushes back, and urgent messages wait too.
	maxPostedBytes = 512 << 10
	bufferBytes    = 16 << 10
)

// connection is one TLS connection and its send queue, which accepts envelopes before the dial completes.
type connection struct {
	mesh   *Mesh
	ctx    context.Context
	cancel context.CancelCauseFunc

	encoder frameEncoder
	decoder frameDecoder

	// The reading goroutine owns received, the envelopes that are decoded and not yet posted, and the size of their last read.
	socket        *tls.Conn
	received      []*wire.Envelope
	readByteCount int
	handle        func(*wire.Envelope)
	postedBytes   *semaphore.Weighted

	// replyConnection carries this process's messages to the peer. It is nil until the loop has adopted the connection.
	replyConnection atomic.Pointer[connection]
	// isRunning means that the handshake is over. writeMutex guards encoder from then on.
	isRunning  atomic.Bool
	writeMutex sync.Mutex

	mutex sync.Mutex
	queue []*wire.Envelope
	// isFlushing means that a call of flush is due or running. The first is made by run.
	isFlushing bool
}

func newConnection(mesh *Mesh) *connection {
	ctx, cancel := context.WithCancelCause(mesh.ctx)
	return &connection{mesh: mesh, ctx: ctx, cancel: cancel, postedBytes: semaphore.NewWeighted(maxPostedBytes), isFlushing: true}
}

// attach starts TLS on socket with tls.Client or tls.Server.
func (c *connection) attach(socket *tcp.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn) {
	socket.EnableBacklog(maxBacklogBytes)
	c.socket = startTLS(socket, c.mesh.config.TLS)
	c.encoder = newFrameEncoder(bufio.NewWriterSize(c.socket, bufferBytes))
	c.decoder = newFrameDecoder(bufio.NewReaderSize(c, bufferBytes))
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
}

// dial leaves the end of a slow TLS handshake to the peer's idle timer. An earlier timeout would
// abandon every handshake that waits for its turn at a busy peer, and each redial would wait as long.
func (c *connection) dial(address string) error {
	ctx, cancel := context.WithTimeout(c.ctx, connectTimeout)
	defer cancel()
	socket, err := tcp.Dial(ctx, address)
	if err != nil {
		return err
	}
	c.attach(socket, tls.Client)
	if err := c.socket.HandshakeContext(c.ctx); err != nil {
		return err
	}
	if err := c.checkVersion(address); err != nil {
		return err
	}
	return c.encoder.values.Encode(greeting{Address: c.mesh.config.Address})
}

// accept completes the handshake and returns the dialler's advertised address.
func (c *connection) accept(socket net.Conn) (string, error) {
	c.attach(socket.(*tcp.Conn), tls.Server)
	timeout := time.AfterFunc(idleTimeout, func() { c.cancel(errIdle) })
	defer timeout.Stop()
	var first greeting
	err := c.decoder.values.Decode(&first)
	if err == nil && first.IsProbe {
		err = c.answerProbe(first)
	}
	// A probe needs no version. A dialler that has noticed the mismatch sends no valid greeting.
	if state := c.socket.ConnectionState(); !first.IsProbe && state.HandshakeComplete && (err == nil || state.NegotiatedProtocol != "") {
		err = cmp.Or(c.checkVersion(cmp.Or(first.Address, socket.RemoteAddr().String())), err)
	}
	if err == nil && first.Address == "" {
		err = errors.New("the greeting has no address")
	}
	if err != nil {
		c.cancel(err)
	}
	return first.Address, err
}

// enqueue reports whether the caller must arrange a call of flush.
func (c *connection) enqueue(envelope *wire.Envelope) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == maxQueuedEnvelopes {
		c.cancel(fmt.Errorf("send queue exceeds %d envelopes", maxQueuedEnvelopes))
		return false
	}
	c.queue = append(c.queue, envelope)
	needsFlush, c.isFlushing = !c.isFlushing, true
	return needsFlush
}

// flush writes the queue without blocking. What is queued meanwhile is left to a new goroutine.
func (c *connection) flush() {
	if err := c.writeQueue(); err != nil {
		c.cancel(err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFlushing = len(c.queue) > 0; c.isFlushing {
		go c.flush()
	}
}

// writeQueue writes the queued envelopes, and then further.
func (c *connection) writeQueue(further ...*wire.Envelope) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	envelopes := c.queue
	c.queue = nil
	c.mutex.Unlock()
	for _, envelope := range append(envelopes, further...) {
		if err := c.encoder.encodeFrame(newFrame(envelope)); err != nil {
			return err
		}
	}
	return c.encoder.writer.Flush()
}

// run exchanges frames until the connection ends, and returns the cause. It calls handle on the loop.
func (c *connection) run(handle func(*wire.Envelope)) error {
	c.handle = handle
	c.isRunning.Store(true)
	go c.flush()
	for c.ctx.Err() == nil {
		received, err := c.readFrame()
		if err != nil {
			c.cancel(err)
		} else {
			c.received = append(c.received, received.Envelope)
			c.answerHeartbeat(received.Envelope.Heartbeat)
		}
	}
	return context.Cause(c.ctx)
}

// answerHeartbeat writes the interim reply to heartbeat, if that is not nil and one is due.
func (c *connection) answerHeartbeat(heartbeat *wire.Heartbeat) {
	sending := c.replyConnection.Load()
	if heartbeat == nil || c.mesh.responder == nil || sending == nil || !sending.isRunning.Load() {
		return
	}
	if reply := c.mesh.responder.AnswerHeartbeat(eventloop.ReadClock(), heartbeat); reply != nil {
		if err := sending.writeQueue(&wire.Envelope{InterimReply: reply}); err != nil {
			sending.cancel(err)
		}
	}
}

// Read is the decoder's source. It first posts the envelopes of the previous read, so that they share a pass.
func (c *connection) Read(buffer []byte) (_ int, err error) {
	if len(c.received) > 0 {
		if err := c.postReceived(); err != nil {
			return 0, err
		}
	}
	c.readByteCount, err = c.socket.Read(buffer)
	return c.readByteCount, err
}

func (c *connection) postReceived() error {
	envelopes, byteCount := c.received, int64(min(c.readByteCount, maxPostedBytes))
	c.received = nil
	if err := c.postedBytes.Acquire(c.ctx, byteCount); err != nil {
		return err
	}
	var handleUrgent func()
	if slices.ContainsFunc(envelopes, (*wire.Envelope).IsUrgent) {
		handleUrgent = func() {
			for index, envelope := range envelopes {
				if envelope.IsUrgent() {
					envelopes[index] = nil
					c.handle(envelope)
				}
			}
		}
	}
	c.mesh.config.Runner.PostAndRun(func() {
		c.postedBytes.Release(byteCount)
		for _, envelope := range envelopes {
			if envelope != nil {
				c.handle(envelope)
			}
		}
	}, handleUrgent)
	return nil
}

func (c *connection) readFrame() (frame, error) {
	received, err := c.decoder.decodeFrame()
	if err != nil {
		return received, err
	}
	err = received.decompress()
	return received, err
}
