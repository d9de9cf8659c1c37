package tcp

import (
	"fmt"
	"sync"
)

// BufferedConn is a Conn whose Write never blocks. What the socket does not take
// at once goes to a backlog, which a goroutine writes.
type BufferedConn struct {
	*Conn
	maxBacklogBytes int

	mutex sync.Mutex
	// backlog follows the drainingBytes that the goroutine is writing. It runs while drainingBytes is positive.
	backlog       []byte
	drainingBytes int
}

// NewBufferedConn returns a connection whose Write fails once over maxBacklogBytes are waiting.
func NewBufferedConn(connection *Conn, maxBacklogBytes int) *BufferedConn {
	return &BufferedConn{Conn: connection, maxBacklogBytes: maxBacklogBytes}
}

// Write implements net.Conn. Close discards the backlog.
func (c *BufferedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.drainingBytes+len(c.backlog) > c.maxBacklogBytes {
		return 0, fmt.Errorf("send backlog exceeds %d bytes", c.maxBacklogBytes)
	}
	if c.drainingBytes > 0 {
		c.backlog = append(c.backlog, data...)
		return len(data), nil
	}
	writtenCount, err := c.writeBytes(data, false)
	if err != nil {
		return writtenCount, err
	}
	if c.drainingBytes = len(data) - writtenCount; c.drainingBytes > 0 {
		go c.drainBacklog(append([]byte(nil), data[writtenCount:]...))
	}
	return len(data), nil
}

func (c *BufferedConn) drainBacklog(data []byte) {
	for len(data) > 0 {
		if _, err := c.Conn.Write(data); err != nil {
			// The stream has a gap, so no later byte may be sent. The reader observes the closure.
			_ = c.Close()
		}
		c.mutex.Lock()
		data, c.backlog, c.drainingBytes = c.backlog, nil, len(c.backlog)
		c.mutex.Unlock()
	}
}
