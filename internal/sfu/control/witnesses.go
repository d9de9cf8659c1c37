package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// witnessCount is the number of witnesses of each kind.
const witnessCount = 3

// askWitnesses asks a few gateways, other standbys of the owner, and peers of a third zone, chosen at
// random among those that answer. Only the last can prove that this node's zone is not cut off.
func (w *ownerWatch) askWitnesses() {
	n := w.node
	var gateways, standbys, thirdZonePeers []string
	for _, link := range n.gateways.ListLinks() {
		if !link.IsBroken && n.gateways.GetSilence(link) < liveness.MaxTurnPeriod/2 {
			gateways = append(gateways, link.Address)
		}
	}
	rooms := w.rooms.ListValues()
	for _, peer := range n.monitor.ListPeers() {
		isShared := func(s *standbyRoom) bool {
			return s.Latest.OtherStandby != nil && s.Latest.OtherStandby.Address == peer.Address
		}
		switch zone := n.getZone(peer.Address); {
		case peer == w.peer || !peer.IsUp(detector.MinTimeout):
		case zone != n.self.Zone && zone != n.getZone(w.peer.Address):
			thirdZonePeers = append(thirdZonePeers, peer.Address)
		case slices.ContainsFunc(rooms, isShared) || len(gateways) < witnessCount:
			standbys = append(standbys, peer.Address)
		}
	}
	envelope := &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: w.peer.Address, RequestTime: n.loop.Now()}}
	for _, addresses := range [][]string{gateways, standbys, thirdZonePeers} {
		for _, index := range n.config.Random.Perm(len(addresses))[:min(len(addresses), witnessCount)] {
			n.send(addresses[index], envelope)
		}
	}
}

func (w *ownerWatch) handleVerdict(witness string, reply *wire.WitnessReply) {
	n := w.node
	if n.getZone(witness) != n.self.Zone {
		w.otherZoneTime = max(w.otherZoneTime, reply.Request.RequestTime)
	}
	if link := n.gateways.GetLink(witness); link != nil {
		link.ReceiveTime = n.monitor.GetRunningTime()
	}
	w.HandleVerdict(n.loop.Now(), reply.Request.RequestTime, reply.Verdict)
	w.checkOwner()
}
