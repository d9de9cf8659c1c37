package mesh

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/tcp"
)

const (
	// ConnectTimeout bounds a TCP handshake, and a first dial with its TLS handshake. A shorter one
	// reconnects sooner after a partition, and fails more often on an overloaded host.
	ConnectTimeout = 2 * time.Second
	// maxQueuedEnvelopes bounds the memory held during a dial, and maxBacklogBytes that for a peer that does not read.
	maxQueuedEnvelopes = 1 << 17
	maxBacklogBytes    = 64 << 20
	// maxPostedBytes bounds one peer's backlog on the loop. Beyond it TCP pushes back, and its heartbeats wait too.
	maxPostedBytes = 512 << 10
	bufferBytes    = 16 << 10
)

// frame is the unit on the wire. The dialler's first frame has only Address.
type frame struct {
	Address  string
	Envelope *wire.Envelope
	// Compressed, if set, replaces the envelope's Delivery.Payload or Answer.SDP.
	Compressed []byte
}

// connection is one TLS connection and its send queue, which accepts envelopes before the dial completes.
type connection struct {
	mesh   *Mesh
	ctx    context.Context
	cancel context.CancelCauseFunc

	writer  *bufio.Writer
	encoder *gob.Encoder
	decoder *gob.Decoder

	// The reading goroutine owns received, the envelopes that are decoded and not yet posted, and the size of their last
	// read.
	socket        *tls.Conn
	received      []*wire.Envelope
	readByteCount int
	handle        func(*wire.Envelope)
	postedBytes   *semaphore.Weighted

	mutex sync.Mutex
	queue []*wire.Envelope
	// isWritable is false before the handshake has ended, and while a call of flush writes.
	isWritable bool
}

func newConnection(mesh *Mesh) *connection {
	ctx, cancel := context.WithCancelCause(mesh.ctx)
	return &connection{mesh: mesh, ctx: ctx, cancel: cancel, postedBytes: semaphore.NewWeighted(maxPostedBytes)}
}

// attach starts TLS on socket with tls.Client or tls.Server.
func (c *connection) attach(socket *tcp.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn) {
	socket.EnableBacklog(maxBacklogBytes)
	c.socket = startTLS(socket, c.mesh.config.TLS)
	c.writer = bufio.NewWriterSize(c.socket, bufferBytes)
	c.encoder = gob.NewEncoder(c.writer)
	c.decoder = gob.NewDecoder(bufio.NewReaderSize(c, bufferBytes))
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
}

func (c *connection) dial(address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(c.ctx, timeout, errHandshakeTimeout)
	defer cancel()
	connectContext, cancelConnect := context.WithTimeout(ctx, ConnectTimeout)
	defer cancelConnect()
	socket, err := tcp.Dial(connectContext, address)
	if err != nil {
		return err
	}
	c.attach(socket, tls.Client)
	if err := c.socket.HandshakeContext(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return c.encoder.Encode(frame{Address: c.mesh.config.Address})
}

// accept completes the handshake and returns the dialler's advertised address.
func (c *connection) accept(socket net.Conn) (string, error) {
	c.attach(socket.(*tcp.Conn), tls.Server)
	timeout := time.AfterFunc(maxHandshakeTimeout, func() { c.cancel(errHandshakeTimeout) })
	defer timeout.Stop()
	first, err := c.readFrame()
	if err == nil && first.Address == "" {
		err = errors.New("first frame has no address")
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
	return len(c.queue) == 1
}

// flush writes the queue without blocking. It is safe for concurrent use.
func (c *connection) flush() {
	c.mutex.Lock()
	if !c.isWritable {
		c.mutex.Unlock()
		return
	}
	batch := c.queue
	c.queue, c.isWritable = nil, false
	c.mutex.Unlock()
	if err := c.writeFrames(batch); err != nil {
		c.cancel(err)
		return
	}
	c.allowWrites()
}

// allowWrites leaves what has been queued meanwhile to a new goroutine.
func (c *connection) allowWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWritable = true
	if len(c.queue) > 0 {
		go c.flush()
	}
}

func (c *connection) writeFrames(envelopes []*wire.Envelope) error {
	for _, envelope := range envelopes {
		if err := c.encoder.Encode(newFrame(envelope)); err != nil {
			return err
		}
	}
	return c.writer.Flush()
}

// run exchanges frames with the process at address until the connection ends, and returns the cause.
// It calls handle on the loop.
func (c *connection) run(address string, handle func(*wire.Envelope)) error {
	c.handle = handle
	c.allowWrites()
	sendReply := func(reply *wire.Envelope) { c.mesh.SendOffLoop(address, reply) }
	for c.ctx.Err() == nil {
		received, err := c.readFrame()
		if err != nil {
			c.cancel(err)
		} else if received.Envelope != nil {
			c.receiveEnvelope(address, received.Envelope, sendReply)
		}
	}
	return context.Cause(c.ctx)
}

func (c *connection) receiveEnvelope(address string, envelope *wire.Envelope, sendReply func(*wire.Envelope)) {
	if envelope.SectionRelay != nil && c.mesh.HandleRelay != nil {
		c.mesh.HandleRelay(envelope.SectionRelay)
		return
	}
	if responder := c.mesh.responder; responder != nil && envelope.Heartbeat != nil {
		responder.AnswerHeartbeat(eventloop.ReadClock(), address, envelope.Heartbeat, sendReply)
	}
	c.received = append(c.received, envelope)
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
	c.mesh.config.Runner.PostAndRun(func() {
		c.postedBytes.Release(byteCount)
		for _, envelope := range envelopes {
			c.handle(envelope)
		}
	})
	return nil
}

func (c *connection) readFrame() (frame, error) {
	var received frame
	if err := c.decoder.Decode(&received); err != nil {
		return received, err
	}
	return received, received.decompress()
}
