// Package tcp adapts TCP connections to event loops that exchange many small messages.
package tcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// Conn is a TCP connection whose system calls bypass the Go scheduler. They cannot block,
// and an ordinary one wakes the runtime's monitor thread, which in a mostly idle
// process costs as much as the call itself.
type Conn struct {
	net.Conn
	raw syscall.RawConn
	// writeMutex keeps the parts of one Write together.
	writeMutex sync.Mutex
}

// NewConn wraps connection, which must be an open *net.TCPConn.
func NewConn(connection net.Conn) *Conn {
	raw, _ := connection.(*net.TCPConn).SyscallConn() // It fails only for the zero value.
	return &Conn{Conn: connection, raw: raw}
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (byteCount int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) bool {
		byteCount, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) { return c.writeBytes(data, true) }

// WriteAvailable writes as much of data as the socket's buffer takes without waiting.
func (c *Conn) WriteAvailable(data []byte) (int, error) { return c.writeBytes(data, false) }

func (c *Conn) writeBytes(data []byte, isBlocking bool) (writtenCount int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var byteCount int
			byteCount, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += byteCount
		}
		return errno != syscall.EAGAIN || !isBlocking
	})
	if err == nil && errno != 0 && errno != syscall.EAGAIN {
		err = os.NewSyscallError("write", errno)
	}
	return writtenCount, err
}

func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		byteCount, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(byteCount), 0
		}
		if !errors.Is(errno, syscall.EINTR) {
			return 0, errno
		}
	}
}

// Listener accepts connections as Conns.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(connection), nil
}
