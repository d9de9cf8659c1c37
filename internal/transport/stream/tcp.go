package stream

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"

	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// lengthSize is the prefix that RFC 4571 puts before each datagram.
	lengthSize = 2
	// writeBatchSize lets the packets of a small frame share one system call.
	writeBatchSize = 8192
)

// ServeTCP accepts ICE-TCP connections (RFC 6544) until ctx ends, and then closes listener.
func (s *Server) ServeTCP(ctx context.Context, listener net.Listener) {
	s.serve(ctx, listener, func(c *connection) {
		go writeFrames(c)
		source := ice.Endpoint{Address: parseAddress(c.RemoteAddr()), ConnectionID: c.id}
		readFrames(c, func(packet []byte) { s.handler(source, packet) })
	})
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
