// Package nameservertest replaces the nameservers of a test program.
package nameservertest

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"
)

// Install makes net.DefaultResolver resolve every name to 127.0.0.1, and answer each AAAA query after the duration that
// getDelay returns. That is what a lookup takes if the first nameserver drops that query. Call Install before any dial.
func Install(getDelay func() time.Duration) {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, getDelay)
		return pipe{client}, nil
	}}
}

// pipe ignores the resolver's deadline, which depends on the host's resolv.conf.
type pipe struct{ net.Conn }

// SetDeadline implements net.Conn.
func (pipe) SetDeadline(time.Time) error { return nil }

// answerQuery uses the framing of DNS over TCP.
func answerQuery(connection net.Conn, getDelay func() time.Duration) {
	const headerBytes, typeA = 12, 1
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(connection, query); err != nil {
		return
	}
	nameEnd := headerBytes + bytes.IndexByte(query[headerBytes:], 0) + 1
	reply := append([]byte{query[0], query[1], 0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerBytes:nameEnd+4]...)
	if binary.BigEndian.Uint16(query[nameEnd:]) == typeA {
		reply[7] = 1 // The answer count.
		reply = append(reply, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 30, 0, 4, 127, 0, 0, 1)
	} else {
		time.Sleep(getDelay())
	}
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}
