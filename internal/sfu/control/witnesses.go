package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// witnessCount is the number that are asked among the peers in the zones of the two nodes, and among the other peers.
	witnessCount = 2
	// gatewayWitnessCount covers a gateway in each of three zones. Without the nearest, a verdict can take a distant round trip.
	gatewayWitnessCount = 4
)

// askWitnesses asks a few gateways and peers, chosen at random among those that answer.
//
// A witness without a connection to the owner must dial it, and those handshakes can turn a short pause into a
// takeover. So with enough gateways, it prefers the owner's other standbys among the peers.
func (w *ownerWatch) askWitnesses() {
	n := w.node
	w.inquiryTime = n.loop.Now()
	var gateways, nearPeers, thirdZonePeers []string
	for _, link := range n.gateways.ListValues() {
		if !link.isBroken && n.monitor.GetRunningTime().Sub(link.receiveTime) < evidenceLifetime {
			gateways = append(gateways, link.address)
		}
	}
	for _, peer := range n.monitor.ListPeers() {
		switch zone := n.getZone(peer.Address); {
		case peer == w.peer || !peer.IsUp(suspicionTimeout):
		case zone == n.self.Zone || zone == n.getZone(w.peer.Address):
			nearPeers = append(nearPeers, peer.Address)
		default:
			thirdZonePeers = append(thirdZonePeers, peer.Address)
		}
	}
	if len(gateways) >= gatewayWitnessCount {
		nearPeers = w.selectStandbys(nearPeers)
		if standbys := w.selectStandbys(thirdZonePeers); len(standbys) > 0 {
			thirdZonePeers = standbys
		}
	}
	envelope := &wire.Envelope{WitnessRequest: &wire.WitnessRequest{Address: w.peer.Address, RequestTime: w.inquiryTime}}
	askRandom := func(addresses []string, count int) {
		for _, index := range n.config.Random.Perm(len(addresses))[:min(len(addresses), count)] {
			n.send(addresses[index], envelope)
			// A distant witness shows that its zone is reachable a round trip before its verdict.
			if peer := n.monitor.GetPeer(addresses[index]); peer != nil && peer.RoundTrip > 0 {
				peer.SendHeartbeat()
			}
		}
	}
	askRandom(gateways, gatewayWitnessCount)
	askRandom(nearPeers, witnessCount)
	askRandom(thirdZonePeers, witnessCount)
	w.probeFirstStandbys()
}

// probeFirstStandbys measures whether the distant standbys that rank before this node have failed with the owner.
func (w *ownerWatch) probeFirstStandbys() {
	monitor, isProbed := w.node.monitor, map[string]bool{}
	for _, s := range w.rooms.ListValues() {
		if s.isSecond && monitor.GetMaxRoundTrip() > 0 && !isProbed[s.otherStandby.Address] {
			isProbed[s.otherStandby.Address] = true
			if peer := monitor.GetPeer(s.otherStandby.Address); peer != nil {
				peer.SendHeartbeat()
			}
		}
	}
}

// selectStandbys returns those of addresses that share a room of the owner with this node.
func (w *ownerWatch) selectStandbys(addresses []string) []string {
	rooms := w.rooms.ListValues()
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return !slices.ContainsFunc(rooms, func(s *standbyRoom) bool { return s.otherStandby != nil && s.otherStandby.Address == address })
	})
}
