package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

const (
	// After a partition, TCP retransmits up to as long as it lasted. maxBackoffPeriod bounds the wait for that.
	maxBackoffPeriod = 2 * time.Second
	// A proof of majority that takes longer than maxProofDelay may have waited for a partition to heal.
	maxProofDelay = 100 * time.Millisecond
	// redirectionPeriod is how long after one client's departure the others are sent
	// away. It covers several gateways, and bounds their lack of signalling if the suspicion is wrong.
	redirectionPeriod = 10 * time.Second
)

// isConnectedToCluster reports whether the owner's silence cannot be due to a partition around this node.
func (w *ownerWatch) isConnectedToCluster() bool {
	now := w.node.loop.Now()
	if w.doubtTime <= w.peer.AnsweredTime {
		w.doubtTime, w.proofTime = now, 0
	}
	if w.node.monitor.GetRunningTime() < w.node.backoffEndTime || !w.isInMajority() {
		return false
	}
	w.proofTime = cmp.Or(w.proofTime, now)
	return w.proofTime.Sub(w.doubtTime) <= maxProofDelay+w.node.monitor.GetMaxRoundTrip() || now.Sub(w.proofTime) >= min(w.proofTime.Sub(w.peer.AnsweredTime), maxBackoffPeriod)
}

// isInMajority reports whether this node's zone is known not to be cut off from the
// rest of the cluster. In such a partition the local witnesses have lost the owner
// too, while its clients have not, and a takeover would split the room.
func (w *ownerWatch) isInMajority() bool {
	n := w.node
	for _, peer := range n.monitor.ListPeers() {
		if peer.RoundTrip > 0 && n.getZone(peer.Address) != n.self.Zone && peer.AnsweredTime > w.peer.GetSilenceStart() {
			w.majorityTime = max(w.majorityTime, peer.AnsweredTime)
		}
	}
	if w.isRecent(w.majorityTime) || n.getZone(w.peer.Address) == n.self.Zone || !w.mayBeCutOff() {
		return true
	}
	w.readStore()
	return false
}

// mayBeCutOff reports whether a partition could explain the owner's silence, and split its rooms. Of two zones,
// the owner may be the only node of its own, so only a gateway that fell silent with it suggests more than its failure.
func (w *ownerWatch) mayBeCutOff() bool {
	return w.node.countZones() > 2 || w.node.hasLostGateway(w.peer)
}

// hasLostGateway reports whether some gateway has not been heard since peer fell silent, give or take a tick, and was until shortly before.
func (n *Node) hasLostGateway(peer *liveness.Peer) bool {
	return slices.ContainsFunc(n.gateways.ListValues(), func(link *gatewayLink) bool {
		lead := n.monitor.GetRunningTime().Sub(link.receiveTime) - peer.GetDelay()
		return lead > -liveness.TickInterval && lead <= maxSlotPeriod && !link.hasExited
	})
}

// redirectIfSuperseded sends the clients to another gateway if a node beyond a partition seems to have taken the room.
// Those that it could not reach would otherwise stay here, apart from the rest. If it has not, they return and their media continues.
func (r *room) redirectIfSuperseded() {
	isTakenByStandby := slices.ContainsFunc(r.standbys, func(link *standbyLink) bool { return r.hasLostClientTo(link.peer) })
	// Any node may claim the room of an owner that cannot reach the store.
	if !isTakenByStandby && (!r.node.store.hasRecentlyFailed() || !slices.ContainsFunc(r.node.monitor.ListPeers(), r.hasLostClientTo)) {
		return
	}
	r.redirectMembers()
}

// hasLostClientTo reports whether peer has fallen silent together with a gateway, and a client has stopped sending since.
func (r *room) hasLostClientTo(peer *liveness.Peer) bool {
	if peer.GetDelay() < standbyTimeout || !r.node.hasLostGateway(peer) {
		return false
	}
	return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool {
		return m.session != nil && m.session.unreachableTime > peer.AnsweredTime && r.node.loop.Now().Sub(m.session.unreachableTime) < redirectionPeriod
	})
}

// handleSilentRooms takes a gateway's report that the clients of these rooms' owner have lost their media.
// That shows a failure and not a partition, also of the owners that have no client at that gateway.
func (n *Node) handleSilentRooms(names []string) {
	for _, name := range names {
		if l := n.lookups[name]; l != nil {
			l.request.HasLostMedia, l.request.MayBePartitioned = true, false
		}
	}
	if slices.ContainsFunc(names, func(name string) bool { return n.getKnownOwner(name).Address != "" }) {
		n.clientSilenceTime = n.loop.Now()
		n.checkOwners()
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
