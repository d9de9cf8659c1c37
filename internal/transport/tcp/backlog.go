package tcp

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// backlog holds what the socket has not taken. A goroutine writes it while drainingBytes is positive.
type backlog struct {
	maxBytes int
	mutex    sync.Mutex
	// waiting follows the drainingBytes that the goroutine is writing.
	waiting       []byte
	drainingBytes int
	// handleDrain is the callback of RunWhenDrained, or nil.
	handleDrain func()
}

// EnableBacklog makes every later Write return without blocking, and fail once over
// maxBytes are waiting. Close discards them. No Write may be in progress.
func (c *Conn) EnableBacklog(maxBytes int) { c.backlog.maxBytes = maxBytes }

// LimitUnsentBytes makes the socket take no more data while the kernel holds maxBytes that it has not sent.
func (c *Conn) LimitUnsentBytes(maxBytes int) (err error) {
	controlErr := c.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBytes)
	})
	return errors.Join(controlErr, err)
}

// RunWhenDrained calls callback, on any goroutine, once the backlog is empty. It replaces an earlier callback.
func (c *Conn) RunWhenDrained(callback func()) {
	c.backlog.mutex.Lock()
	c.backlog.handleDrain = callback
	c.backlog.unlockAndNotify()
}

func (b *backlog) unlockAndNotify() {
	var callback func()
	if b.drainingBytes == 0 {
		callback, b.handleDrain = b.handleDrain, nil
	}
	b.mutex.Unlock()
	if callback != nil {
		callback()
	}
}

func (c *Conn) writeOrQueue(data []byte) (int, error) {
	b := &c.backlog
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.drainingBytes+len(b.waiting) > b.maxBytes {
		return 0, fmt.Errorf("send backlog exceeds %d bytes", b.maxBytes)
	}
	if b.drainingBytes > 0 {
		b.waiting = append(b.waiting, data...)
		return len(data), nil
	}
	writtenCount, err := c.writeBytes(data, false)
	if err != nil {
		return writtenCount, err
	}
	if b.drainingBytes = len(data) - writtenCount; b.drainingBytes > 0 {
		go c.drainBacklog(append([]byte(nil), data[writtenCount:]...))
	}
	return len(data), nil
}

func (c *Conn) drainBacklog(data []byte) {
	for b := &c.backlog; len(data) > 0; {
		if _, err := c.writeBytes(data, true); err != nil {
			// The stream has a gap, so no later byte may be sent. The reader observes the closure.
			_ = c.Close()
		}
		b.mutex.Lock()
		data, b.waiting, b.drainingBytes = b.waiting, nil, len(b.waiting)
		b.unlockAndNotify()
	}
}

type contextKey struct{}

// AttachConn is the http.Server.ConnContext of a server on a listener from Listen, with or without TLS.
func AttachConn(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, contextKey{}, connection)
}

// GetAttachedConn returns the connection of a request's context.
func GetAttachedConn(ctx context.Context) *Conn { return ctx.Value(contextKey{}).(*Conn) }
