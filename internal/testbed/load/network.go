package load

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
)

// egressBuffer is the length of a capped node's transmit queue.
const egressBuffer = 50 * time.Millisecond

// serverNetwork emulates the servers' end of the clients' traffic: partitions
// and the egress cap. The zero value passes everything. The maps do not change during a run.
type serverNetwork struct {
	nodes map[netip.AddrPort]*serverLink
	// gateways is keyed by host:port.
	gateways map[string]*serverLink
}

// serverLink is shared by every loop of the generator. Directions are the server's.
type serverLink struct {
	inbound, outbound gate
	egress            egressQueue
}

// gate drops datagrams and delays TCP streams while it is blocked.
type gate struct {
	isBlocked atomic.Bool
	// mutex is write-locked while isBlocked.
	mutex sync.RWMutex
}

func (g *gate) setBlocked(isBlocked bool) {
	switch {
	case g.isBlocked.Swap(isBlocked) == isBlocked:
	case isBlocked:
		g.mutex.Lock()
	default:
		g.mutex.Unlock()
	}
}

func (g *gate) waitUntilOpen() {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
}

// egressQueue is a drop-tail queue at limit; 0 means no limit.
type egressQueue struct {
	limit         bwe.Bitrate
	mutex         sync.Mutex
	lastDeparture eventloop.Time
}

func (q *egressQueue) admitPacket(now eventloop.Time, size int) (delay time.Duration, isDropped bool) {
	if q.limit == 0 {
		return 0, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	departure := max(now, q.lastDeparture).Add(q.limit.GetDuration(size))
	if departure.Sub(now) > egressBuffer {
		return 0, true
	}
	q.lastDeparture = departure
	return departure.Sub(now), false
}

func (n *serverNetwork) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
			if link := n.gateways[address]; err == nil && link != nil {
				return gatedConnection{connection, link}, nil
			}
			return connection, err
		},
	}}
}

type gatedConnection struct {
	net.Conn
	link *serverLink
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	defer c.link.outbound.waitUntilOpen()
	return c.Conn.Read(buffer)
}

func (c gatedConnection) Write(buffer []byte) (int, error) {
	c.link.inbound.waitUntilOpen()
	return c.Conn.Write(buffer)
}
