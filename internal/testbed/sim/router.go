package sim

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// relayDelay is the wait for the next pass of the worker that receives a relayed batch.
const relayDelay = 3 * time.Millisecond

// routeTable says which of a mediaWorker's cores serves each endpoint and ICE username.
type routeTable struct {
	byEndpoint map[ice.Endpoint]*router
	byUsername map[string]*router
}

// router implements worker.Router for one core. Datagrams reach the first core, which redirects them.
type router struct {
	host *mediaWorker
	core *worker.Worker
	// busyTime is the modelled cost of the core's first chargedCount packets.
	busyTime     time.Duration
	chargedCount uint64
}

func (r *router) readBusyTime() time.Duration {
	if r.host.thread != nil {
		return r.host.thread.GetBusyTime()
	}
	packetCount := r.core.GetPacketCount()
	r.busyTime += time.Duration(packetCount-r.chargedCount) * r.host.instance.sim.cpuPerPacket
	r.chargedCount = packetCount
	return r.busyTime
}

func (r *router) SetRoute(endpoint ice.Endpoint, route worker.Route) {
	setEntry(r.host.routes.byEndpoint, endpoint, r, route != worker.RouteNone)
}

func (r *router) SetUsername(username string, isPresent bool) {
	setEntry(r.host.routes.byUsername, username, r, isPresent)
}

func setEntry[K comparable](entries map[K]*router, key K, r *router, isPresent bool) {
	if isPresent {
		entries[key] = r
	} else if entries[key] == r {
		delete(entries, key)
	}
}

func (r *router) SendRelay(workerIndex int, relay mediaplane.Relay) {
	destination := r.host.instance.routers[workerIndex].core
	r.host.loop.RunAfter(relayDelay, func() { destination.HandleCommand(relay) })
}

func (r *router) RedirectByUsername(username []byte, source ice.Endpoint, packet []byte) bool {
	return r.redirect(r.host.routes.byUsername[string(username)], source, packet)
}

func (r *router) RedirectBySource(source ice.Endpoint, packet []byte) bool {
	return r.redirect(r.host.routes.byEndpoint[source], source, packet)
}

func (r *router) redirect(destination *router, source ice.Endpoint, packet []byte) bool {
	if destination == nil || destination == r {
		return false
	}
	destination.core.HandlePacket(source, packet)
	return true
}
