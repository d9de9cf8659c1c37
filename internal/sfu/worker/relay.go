package worker

import (
	"errors"
	"net/netip"

	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// relayState is a worker's share of the traffic between nodes. Its datagrams are no evidence about the clients' paths,
// so they are counted apart.
type relayState struct {
	rooms       map[relay.Route]*room
	packetCount uint64
	// probeRoute is nil until mediaplane.ListenForRelayProbes.
	probeRoute *relay.Route
}

// getRouteUsername returns the name under which the Router knows a route. No ICE username has a space.
func getRouteUsername(route relay.Route) string { return " " + string(route[:]) }

func (r *room) setSections(topology relay.Topology) {
	if r.topology = &topology; !r.isOwner() {
		return
	}
	r.media.SetSections(topology)
	w := r.worker
	if r.route == nil && (len(r.workerIndexes) == 0 || r.workerIndexes[0] == w.config.Index) {
		route := topology.GetRoute()
		if w.relay.rooms == nil {
			w.relay.rooms = map[relay.Route]*room{}
		}
		r.route, w.relay.rooms[route] = &route, r
		w.config.Router.SetUsername(getRouteUsername(route), true)
	}
}

func (r *room) releaseRoute() {
	if r.route != nil {
		delete(r.worker.relay.rooms, *r.route)
		r.worker.config.Router.SetUsername(getRouteUsername(*r.route), false)
	}
}

// dispatchRelayDatagram takes a datagram that another node has sent to the section with route.
func (w *Worker) dispatchRelayDatagram(route relay.Route, source ice.Endpoint, datagram []byte) {
	if w.relay.probeRoute != nil && route == *w.relay.probeRoute {
		w.config.Emit(mediaplane.RelayProbeReceived{SourceRoute: channel.ParseProbe(datagram)})
		return
	}
	r := w.relay.rooms[route]
	if r == nil {
		w.countUnlessRedirected(w.config.Router.RedirectByUsername([]byte(getRouteUsername(route)), source, datagram))
		return
	}
	w.relay.packetCount++
	w.totals.BytesIn += uint64(len(datagram))
	switch err := r.media.HandleSectionDatagram(datagram); {
	case err == nil:
	case errors.Is(err, channel.ErrAuthentication):
		w.totals.Dropped.Authentication++
	case errors.Is(err, channel.ErrDuplicate):
		w.totals.Dropped.Duplicate++
	default:
		w.totals.Dropped.NotForwarding++
	}
}

func (w *Worker) sendRelayDatagram(address netip.AddrPort, datagram []byte) {
	destination := ice.Endpoint{Address: address}
	w.relay.packetCount++
	w.totals.BytesOut += uint64(len(datagram))
	w.config.Send(destination, datagram)
}

func (w *Worker) sendRelayProbe(probe mediaplane.SendRelayProbe) {
	w.config.Send(ice.Endpoint{Address: probe.Address}, channel.NewProbe(probe.Route, probe.SourceRoute))
}
