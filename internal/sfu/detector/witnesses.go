package detector

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// witnessCount is the number that are asked among the peers in the zones of the two nodes, and among the other peers.
	witnessCount = 2
	// gatewayWitnessCount covers a gateway in each of three zones. Without the nearest, a
	// verdict can take a distant round trip.
	gatewayWitnessCount = 4
)

// askWitnesses asks a few gateways and peers, chosen at random among those that answer.
//
// A witness without a connection to the owner must dial it, and those handshakes can turn a short pause into a
// takeover. So with enough gateways, it prefers the owner's other standbys among the peers.
func (w *OwnerWatch) askWitnesses() {
	c := w.cluster
	w.inquiryTime = c.Loop.Now()
	w.suspicionTime = cmp.Or(w.suspicionTime, w.inquiryTime)
	var gateways, nearGateways, nearPeers, thirdZonePeers, regionPeers []string
	for _, gateway := range c.ListGateways() {
		if !gateway.IsBroken && c.Monitor.GetRunningTime().Sub(gateway.ReceiveTime) < EvidenceLifetime {
			if gateways = append(gateways, gateway.Address); gateway.Region == c.Region {
				nearGateways = append(nearGateways, gateway.Address)
			}
		}
	}
	for _, peer := range c.Monitor.ListPeers() {
		switch zone := c.getZone(peer.Address); {
		case peer == w.peer || !peer.IsUp(SuspicionTimeout):
		case w.getRegion() != c.Region && c.getRegion(peer.Address) == w.getRegion():
			regionPeers = append(regionPeers, peer.Address)
		case zone == c.Zone || zone == c.getZone(w.peer.Address):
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
	var asked []string
	askRandom := func(addresses []string, count int) {
		for _, index := range c.Random.Perm(len(addresses))[:min(len(addresses), count)] {
			c.Network.Send(addresses[index], envelope)
			asked = append(asked, addresses[index])
			// A distant witness shows that its zone is reachable a round trip before its verdict.
			if peer := c.Monitor.GetPeer(addresses[index]); peer != nil && peer.RoundTrip > 0 {
				peer.SendHeartbeat()
			}
		}
	}
	askRandom(gateways, gatewayWitnessCount)
	// With only distant witnesses, a near standby would be no sooner than the far one, and both would take over.
	if !slices.ContainsFunc(asked, func(address string) bool { return slices.Contains(nearGateways, address) }) {
		askRandom(nearGateways, 1)
	}
	askRandom(nearPeers, witnessCount)
	askRandom(thirdZonePeers, witnessCount)
	askRandom(regionPeers, witnessCount)
	w.probeFirstStandbys()
}

// probeFirstStandbys measures whether the distant standbys that rank before this node have failed with the owner.
func (w *OwnerWatch) probeFirstStandbys() {
	monitor, isProbed := w.cluster.Monitor, map[string]bool{}
	for _, r := range w.replicas.ListValues() {
		if r.isSecond && monitor.GetMaxRoundTrip() > 0 && !isProbed[r.otherStandby.Address] {
			isProbed[r.otherStandby.Address] = true
			if peer := monitor.GetPeer(r.otherStandby.Address); peer != nil {
				peer.SendHeartbeat()
			}
		}
	}
}

// selectStandbys returns those of addresses that share a room of the owner with this node.
func (w *OwnerWatch) selectStandbys(addresses []string) []string {
	replicas := w.replicas.ListValues()
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return !slices.ContainsFunc(replicas, func(r *Replica) bool { return r.otherStandby != nil && r.otherStandby.Address == address })
	})
}
