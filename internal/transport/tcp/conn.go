// Package tcp adapts TCP connections to event loops that exchange many small messages.
package tcp

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/curvato/steadycall/internal/platform/nameserver"
)

// Conn is a TCP connection whose system calls bypass the Go scheduler. They cannot block,
// and an ordinary one wakes the runtime's monitor thread, which in a mostly idle
// process costs as much as the call itself.
type Conn struct {
	net.Conn
	socket  *net.TCPConn
	raw     syscall.RawConn
	backlog backlog
	// handleClose, if it is set, follows each Close.
	handleClose func()
}

// Dial connects to address, without TCP keepalives: each protocol above has its own timeouts.
func Dial(ctx context.Context, address string) (*Conn, error) {
	connection, err := nameserver.Dial(ctx, &net.Dialer{KeepAlive: -1}, address)
	if err != nil {
		return nil, err
	}
	return newConn(connection), nil
}

// Listen returns a listener whose connections are *Conn, without TCP keepalives.
func Listen(address string) (net.Listener, error) {
	opened, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{opened}, nil
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(connection), nil
}

func newConn(connection net.Conn) *Conn {
	socket := connection.(*net.TCPConn)
	raw, _ := socket.SyscallConn() // It fails only for the zero value.
	return &Conn{Conn: socket, socket: socket, raw: raw}
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	if c.handleClose != nil {
		defer c.handleClose()
	}
	return c.socket.Close()
}

// CloseWrite lets an HTTP server deliver a response before it closes a connection with unread input.
func (c *Conn) CloseWrite() error { return c.socket.CloseWrite() }

// HasEnded reports whether the connection is closed, or the kernel has the peer's FIN or reset, even behind unread input. It does not block.
func (c *Conn) HasEnded() (hasEnded bool) {
	err := c.raw.Control(func(descriptor uintptr) {
		descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: peerClosedEvent}}
		for {
			if _, err := unix.Poll(descriptors, 0); !errors.Is(err, unix.EINTR) {
				break
			}
		}
		hasEnded = descriptors[0].Revents != 0
	})
	return hasEnded || err != nil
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
func (c *Conn) Write(data []byte) (int, error) {
	if c.backlog.maxBytes > 0 {
		return c.writeOrQueue(data)
	}
	return c.writeBytes(data, true)
}

// writeBytes stops at a full socket buffer unless isBlocking.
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
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
