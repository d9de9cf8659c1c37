package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// connectTimeout bounds a dial with its TLS handshake. A shorter one reconnects
	// sooner after a partition, and fails more often on an overloaded host.
	connectTimeout = 2 * time.Second
	// maxQueuedEnvelopes bounds the memory held for a peer that does not read.
	maxQueuedEnvelopes = 1 << 17
	// maxPostedEnvelopes bounds one peer's backlog on the loop; beyond it, TCP pushes back.
	maxPostedEnvelopes = 1024
	bufferBytes        = 16 << 10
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

	socket  *tls.Conn
	writer  *bufio.Writer
	encoder *gob.Encoder
	decoder *gob.Decoder

	mutex sync.Mutex
	queue []*wire.Envelope
	wake  chan struct{}
}

func newConnection(mesh *Mesh) *connection {
	ctx, cancel := context.WithCancelCause(mesh.ctx)
	return &connection{mesh: mesh, ctx: ctx, cancel: cancel, wake: make(chan struct{}, 1)}
}

func (c *connection) attach(socket *tls.Conn) {
	c.socket = socket
	c.writer = bufio.NewWriterSize(socket, bufferBytes)
	c.encoder = gob.NewEncoder(c.writer)
	c.decoder = gob.NewDecoder(bufio.NewReaderSize(socket, bufferBytes))
	// Closing the TCP socket directly cannot block on a peer that does not read.
	context.AfterFunc(c.ctx, func() { _ = socket.NetConn().Close() })
}

func (c *connection) dial(address string) error {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: c.mesh.config.TLS}
	socket, err := dialer.DialContext(c.ctx, "tcp", address)
	if err != nil {
		return err
	}
	c.attach(socket.(*tls.Conn))
	return c.encoder.Encode(frame{Address: c.mesh.config.Address})
}

// accept completes the handshake and returns the dialler's advertised address.
func (c *connection) accept(socket net.Conn) (string, error) {
	c.attach(tls.Server(socket, c.mesh.config.TLS))
	timeout := time.AfterFunc(idleTimeout, func() { c.cancel(errIdle) })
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

func (c *connection) enqueue(envelope *wire.Envelope) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == maxQueuedEnvelopes {
		c.cancel(fmt.Errorf("send queue exceeds %d envelopes", maxQueuedEnvelopes))
		return
	}
	c.queue = append(c.queue, envelope)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// run exchanges frames until the connection ends, and returns the cause. It calls handle on the loop.
func (c *connection) run(handle func(*wire.Envelope)) error {
	go func() { c.cancel(c.writeFrames()) }()
	c.cancel(c.readFrames(handle))
	return context.Cause(c.ctx)
}

func (c *connection) readFrame() (frame, error) {
	var received frame
	if err := c.decoder.Decode(&received); err != nil {
		return received, err
	}
	return received, received.decompress()
}

func (c *connection) readFrames(handle func(*wire.Envelope)) error {
	posted := make(chan struct{}, maxPostedEnvelopes)
	for {
		received, err := c.readFrame()
		if err != nil {
			return err
		}
		if received.Envelope == nil {
			continue
		}
		select {
		case posted <- struct{}{}:
		case <-c.ctx.Done():
			return nil
		}
		c.mesh.config.Runner.Post(func() {
			<-posted
			handle(received.Envelope)
		})
	}
}

func (c *connection) writeFrames() error {
	var batch []*wire.Envelope
	for {
		select {
		case <-c.ctx.Done():
			return nil
		case <-c.wake:
			c.mutex.Lock()
			batch, c.queue = c.queue, batch[:0]
			c.mutex.Unlock()
		}
		for _, envelope := range batch {
			if err := c.encoder.Encode(newFrame(envelope)); err != nil {
				return err
			}
		}
		clear(batch)
		if err := c.writer.Flush(); err != nil {
			return err
		}
	}
}
