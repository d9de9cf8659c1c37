package stream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// lengthSize is the prefix that RFC 4571 puts before each datagram.
	lengthSize = 2
	// writeBatchSize lets the packets of a small frame share one system call.
	writeBatchSize = 8192
	// The delay before each redelivery of a check doubles between these bounds, which cover a client's connect timeout of 5 s.
	minRedeliveryDelay = 40 * time.Millisecond
	maxRedeliveryDelay = 3 * time.Second
)

// ServeTCP accepts ICE-TCP connections (RFC 6544) until ctx ends, and then closes listener.
func (s *Server) ServeTCP(ctx context.Context, listener net.Listener) {
	s.serve(ctx, listener, func(c *connection) {
		go writeFrames(c)
		source := ice.Endpoint{Address: parseAddress(c.RemoteAddr()), ConnectionID: c.id}
		var redelivery sync.WaitGroup
		defer redelivery.Wait()
		connectionCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		isFirst := true
		readFrames(c, func(packet []byte) {
			if isFirst && stun.IsMessage(packet) {
				check := bytes.Clone(packet)
				redelivery.Go(func() { c.redeliverCheck(connectionCtx, func() { s.handler(source, check) }) })
			}
			isFirst = false
			s.handler(source, packet)
		})
	})
}

// redeliverCheck calls deliverCheck with back-off until the node answers. A check can precede its
// credentials, and a client need not retransmit it over TCP (RFC 8489, 6.2.2). Firefox does not.
func (c *connection) redeliverCheck(ctx context.Context, deliverCheck func()) {
	for delay := minRedeliveryDelay; delay <= maxRedeliveryDelay; delay *= 2 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if c.isAnswered.Load() {
			return
		}
		deliverCheck()
	}
}

// readFrames returns at the end of input, or at a frame longer than any valid one.
func readFrames(input io.Reader, handlePacket func(packet []byte)) {
	reader := bufio.NewReaderSize(input, 2*maxDatagramSize)
	for {
		prefix, err := reader.Peek(lengthSize)
		if err != nil || binary.BigEndian.Uint16(prefix) > maxDatagramSize {
			return
		}
		frame, err := reader.Peek(lengthSize + int(binary.BigEndian.Uint16(prefix)))
		if err != nil {
			return
		}
		handlePacket(frame[lengthSize:])
		_, _ = reader.Discard(len(frame)) // The bytes are buffered.
	}
}

func writeFrames(c *connection) {
	defer func() { _ = c.Close() }()
	writer := bufio.NewWriterSize(c, writeBatchSize)
	frame := make([]byte, lengthSize+maxDatagramSize)
	for {
		size, err := c.readOutbound(frame[lengthSize:])
		if err != nil {
			return
		}
		binary.BigEndian.PutUint16(frame, uint16(size))
		if _, err = writer.Write(frame[:lengthSize+size]); err == nil && c.outbound.Count() == 0 {
			err = writer.Flush()
		}
		if err != nil {
			return
		}
	}
}
