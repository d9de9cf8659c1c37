// Package nameserver keeps a slow or silent nameserver from failing every dial of a host name.
//
// Go's resolver waits 5 s for each nameserver in turn, and starts every lookup at the first. The cluster's dials have
// shorter timeouts, so Dial lets a lookup outlast them. To spare each new connection that wait, Install gives a
// nameserver that has timed out a short timeout until it answers again.
package nameserver

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// silentTimeout is the wait for a nameserver that has timed out. A lookup waits once for each search domain, and must end
// within a dial's 2 s. With a shorter one, the first lookup after the nameserver's return would more often miss its answer.
const silentTimeout = 100 * time.Millisecond

// Install changes net.DefaultResolver, and must precede every lookup. It has no effect where Go uses the C library's resolver.
func Install() { net.DefaultResolver.Dial = new(tracker).dialServer }

type tracker struct {
	// servers holds a *server for each address.
	servers sync.Map
}

type server struct {
	// answerCount rises with each answer, so that one lost datagram among answered ones does not set isSilent.
	answerCount atomic.Uint64
	isSilent    atomic.Bool
}

func (t *tracker) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	socket, isUDP := connection.(*net.UDPConn)
	if !isUDP {
		return connection, err
	}
	stored, _ := t.servers.LoadOrStore(address, new(server))
	target := stored.(*server)
	return &query{UDPConn: socket, server: target, initialAnswerCount: target.answerCount.Load()}, nil
}

// query is the socket of one exchange. The resolver uses it from one goroutine.
type query struct {
	*net.UDPConn

	server             *server
	initialAnswerCount uint64
	// deadline is the resolver's own, if SetDeadline has set an earlier one and no answer has arrived. It is otherwise zero.
	deadline time.Time
}

// SetDeadline implements net.Conn.
func (q *query) SetDeadline(deadline time.Time) error {
	if shortDeadline := time.Now().Add(silentTimeout); q.server.isSilent.Load() && shortDeadline.Before(deadline) {
		q.deadline, deadline = deadline, shortDeadline
	}
	return q.UDPConn.SetDeadline(deadline)
}

// Read implements net.Conn.
func (q *query) Read(buffer []byte) (int, error) {
	count, err := q.UDPConn.Read(buffer)
	if err == nil {
		q.deadline = time.Time{}
		q.server.answerCount.Add(1)
		q.server.isSilent.Store(false)
	} else if errors.Is(err, os.ErrDeadlineExceeded) && q.server.answerCount.Load() == q.initialAnswerCount {
		q.server.isSilent.Store(true)
	}
	return count, err
}

// Close implements net.Conn. It first awaits a late answer in the background, which restores the timeout of a slow nameserver.
func (q *query) Close() error {
	if q.deadline.IsZero() {
		return q.UDPConn.Close()
	}
	go func() {
		defer q.UDPConn.Close()
		if q.UDPConn.SetDeadline(q.deadline) == nil {
			_, _ = q.Read(make([]byte, 512))
		}
	}()
	return nil
}
