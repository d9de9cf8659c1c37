package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// redirectionPeriod is how long after one client's departure the others are sent
// away. It covers several gateways, and bounds their lack of signalling if the suspicion is wrong.
const redirectionPeriod = 10 * time.Second

// maxRosterProofAge exceeds a read of the store across distant zones.
const maxRosterProofAge = 1500 * time.Millisecond

// mayBeCutOffFrom reports whether a partition around this node's zone could explain the silence of peer. Of two zones,
// peer may be the only node of its own, so only a gateway that fell silent with it suggests more than its failure.
func (n *Node) mayBeCutOffFrom(peer *liveness.Peer) bool {
	return n.getZone(peer.Address) != n.self.Zone && (n.countZones() > 2 || n.hasLostGateway(peer))
}

// hasLostEveryGateway reports whether the last gateways fell silent together with peer.
// The nodes that still answer, of any zone, may then be cut off together with this one.
func (n *Node) hasLostEveryGateway(peer *liveness.Peer) bool {
	return n.hasLostGateway(peer) && !slices.ContainsFunc(n.gateways.ListLinks(), func(link *gatewaylink.Link) bool {
		return n.gateways.GetSilence(link) <= peer.GetDelay()-liveness.TickInterval
	})
}

// hasLostGateway reports whether some gateway has not been heard since peer fell silent,
// give or take a tick, and was until shortly before.
func (n *Node) hasLostGateway(peer *liveness.Peer) bool {
	return slices.ContainsFunc(n.gateways.ListLinks(), func(link *gatewaylink.Link) bool {
		lead := n.gateways.GetSilence(link) - peer.GetDelay()
		return lead > -liveness.TickInterval && lead <= liveness.MaxTurnPeriod && !link.HasExited
	})
}

// hasSilentGateway reports whether a gateway has been out of reach for long enough to have a room claimed elsewhere.
func (n *Node) hasSilentGateway() bool {
	links := n.gateways.ListLinks()
	return slices.ContainsFunc(links, func(link *gatewaylink.Link) bool {
		return !link.HasExited && n.gateways.GetSilence(link) > liveness.GetTurnPeriod(len(links))+claimDelay
	})
}

// redirectIfSuperseded sends the clients to another gateway if a node beyond a partition seems to have taken the room.
// Those that it could not reach would otherwise stay here, apart from the rest.
// If it has not, they return and their media continues.
func (r *ownedRoom) redirectIfSuperseded() {
	if r.node.loop.Now().Sub(r.proof.rosterTerm.End) < replication.StandbyTimeout {
		// The store still names this node, so it is the other side that is cut off.
		return
	}
	isTakenByStandby := slices.ContainsFunc(r.standbys.Links, func(link *replication.Link) bool {
		return r.hasLostClientTo(link.Peer)
	})
	// Any node may claim the room of an owner that cannot reach the store.
	lacksStore := r.node.store.hasRecentlyFailed() || r.node.loop.Now().Sub(r.proof.rosterTerm.End) > maxRosterProofAge
	isClaimed := lacksStore && slices.ContainsFunc(r.node.monitor.ListPeers(), r.hasLostClientTo)
	if !isTakenByStandby && !isClaimed {
		return
	}
	r.RedirectClients("the room seems to have moved to a node that this gateway cannot reach")
}

// hasLostClientTo reports whether peer and a gateway are silent, and a client has stopped sending since peer answered.
func (r *ownedRoom) hasLostClientTo(peer *liveness.Peer) bool {
	if peer.GetDelay() < replication.StandbyTimeout || !r.node.hasSilentGateway() {
		return false
	}
	return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool {
		return m.media.IsNominated() && m.unreachableTime > peer.AnsweredTime &&
			r.node.loop.Now().Sub(m.unreachableTime) < redirectionPeriod
	})
}

// handleSilentRooms takes a gateway's report that the clients of these rooms' owner have lost their media.
// That shows a failure and not a partition, also of the owners that have no client at that gateway.
func (n *Node) handleSilentRooms(names []string) {
	for _, name := range names {
		n.adoptIfOrphaned(name)
	}
	if slices.ContainsFunc(names, func(name string) bool { return n.getKnownOwner(name).Address != "" }) {
		for _, watch := range n.ownerWatches.ListValues() {
			watch.HandleMediaLoss(n.loop.Now())
			watch.checkOwner()
		}
	}
}

// getZone returns the zone of the node at address. For a gateway or an unknown node it returns this node's own.
func (n *Node) getZone(address string) string {
	if node := n.registry.GetNode(address); node != nil {
		return node.Zone
	}
	return n.self.Zone
}

func (n *Node) countZones() int {
	var zones []string
	for _, node := range n.registry.ListNodes() {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return len(zones)
}
