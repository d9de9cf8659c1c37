package mediaserver

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// steeringInterval is the least time between two steering programs. Each
// costs up to a millisecond to compile; until then a new client's packets
// take the slower path through another worker.
const steeringInterval = 250 * time.Millisecond

// routeTable says which worker serves each endpoint and ICE username. Workers read it only for
// datagrams that the kernel delivered to the wrong socket.
type routeTable struct {
	mutex                  sync.RWMutex
	entries                map[ice.Endpoint]routeEntry
	shardIndexesByUsername map[string]int
	// changed signals that the endpoints with media have changed.
	changed chan struct{}
}

type routeEntry struct {
	shardIndex int
	route      worker.Route
}

func newRouteTable() routeTable {
	return routeTable{entries: map[ice.Endpoint]routeEntry{}, shardIndexesByUsername: map[string]int{}, changed: make(chan struct{}, 1)}
}

// SetRoute implements worker.Router.
func (h *shard) SetRoute(endpoint ice.Endpoint, route worker.Route) {
	table := &h.server.routes
	table.mutex.Lock()
	defer table.mutex.Unlock()
	previous, isKnown := table.entries[endpoint]
	hasMoved := isKnown && previous.shardIndex != h.index && route != worker.RouteNone
	if hasMoved {
		h.server.shards[previous.shardIndex].releaseEndpoint(endpoint)
	}
	if route != worker.RouteNone {
		table.entries[endpoint] = routeEntry{h.index, route}
	} else if previous.shardIndex == h.index {
		delete(table.entries, endpoint)
	}
	if route == worker.RouteMedia || hasMoved {
		select {
		case table.changed <- struct{}{}:
		default:
		}
	}
}

// releaseEndpoint makes the worker pass on the packets of an endpoint that another worker's client has reused.
func (h *shard) releaseEndpoint(endpoint ice.Endpoint) {
	h.runner.Post(func() {
		if shardIndex, isKnown := h.server.routes.findShard(endpoint); !isKnown || shardIndex != h.index {
			h.worker.ReleaseEndpoint(endpoint)
		}
	})
}

// SetUsername implements worker.Router.
func (h *shard) SetUsername(username string, isPresent bool) {
	table := &h.server.routes
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if isPresent {
		table.shardIndexesByUsername[username] = h.index
	} else if table.shardIndexesByUsername[username] == h.index {
		delete(table.shardIndexesByUsername, username)
	}
}

// SendRelay implements worker.Router.
func (h *shard) SendRelay(workerIndex int, relay mediaplane.Relay) {
	destination := h.server.shards[workerIndex]
	destination.runner.Post(func() {
		destination.worker.HandleCommand(relay)
		relay.Batch.VisitArrivals(destination.runner.RecordArrival)
	})
}

// RedirectByUsername implements worker.Router.
func (h *shard) RedirectByUsername(username []byte, source ice.Endpoint, packet []byte) bool {
	table := &h.server.routes
	table.mutex.RLock()
	shardIndex, isKnown := table.shardIndexesByUsername[string(username)]
	table.mutex.RUnlock()
	return isKnown && h.redirectPacket(shardIndex, source, packet)
}

// RedirectBySource implements worker.Router.
func (h *shard) RedirectBySource(source ice.Endpoint, packet []byte) bool {
	shardIndex, isKnown := h.server.routes.findShard(source)
	return isKnown && h.redirectPacket(shardIndex, source, packet)
}

func (t *routeTable) findShard(source ice.Endpoint) (shardIndex int, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	entry, isKnown := t.entries[source]
	return entry.shardIndex, isKnown
}

func (h *shard) redirectPacket(shardIndex int, source ice.Endpoint, packet []byte) bool {
	if shardIndex == h.index {
		return false
	}
	h.server.shards[shardIndex].enqueuePacket(source, h.runner.Loop.GetArrivalTime(), packet)
	return true
}

// steerUntilDone keeps the kernel's choice of socket in step with the table.
func (s *Server) steerUntilDone(ctx context.Context) {
	hasWarned := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.routes.changed:
		}
		if len(s.shards) == 1 {
			continue
		}
		if err := s.shards[0].socket.SetSteering(s.routes.listMediaSources()); err != nil && !hasWarned {
			hasWarned = true
			s.config.Logger.Warn("kernel packet steering failed, so workers pass packets to each other at a higher CPU cost", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(steeringInterval):
		}
	}
}

func (t *routeTable) listMediaSources() map[netip.AddrPort]int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	sources := make(map[netip.AddrPort]int, len(t.entries))
	for endpoint, entry := range t.entries {
		if entry.route == worker.RouteMedia && endpoint.ConnectionID == 0 {
			sources[endpoint.Address] = entry.shardIndex
		}
	}
	return sources
}
