package control

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// After a partition, TCP retransmits up to as long as it lasted. maxBackoffPeriod bounds the wait for that.
	maxBackoffPeriod = 2 * time.Second
	// A proof of majority that takes longer than maxProofDelay may have waited for a partition to heal.
	maxProofDelay = 100 * time.Millisecond
	// gatewayDelay is how late for its slot a gateway's heartbeat must be to suggest a partition.
	gatewayDelay = 300 * time.Millisecond
)

// checkClusterContact reports whether the owner's silence cannot be due to a partition around this node.
func (w *ownerWatch) checkClusterContact() bool {
	now := w.node.loop.Now()
	if w.doubtTime <= w.peer.AnsweredTime {
		w.doubtTime, w.proofTime = now, 0
	}
	if w.node.monitor.GetRunningTime() < w.node.backoffEndTime || !w.checkMajority() {
		return false
	}
	w.proofTime = cmp.Or(w.proofTime, now)
	return w.proofTime.Sub(w.doubtTime) <= maxProofDelay+w.node.monitor.GetMaxRoundTrip() || now.Sub(w.proofTime) >= min(w.proofTime.Sub(w.peer.AnsweredTime), maxBackoffPeriod)
}

// checkMajority reports whether this node's zone is known not to be cut off from the
// rest of the cluster. In such a partition the local witnesses have lost the owner
// too, while its clients have not, and a takeover would split the room.
func (w *ownerWatch) checkMajority() bool {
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

// handleSilentRooms takes a gateway's report that the clients of these rooms' owner have lost their media.
// That shows a failure and not a partition, also of the owners that have no client at that gateway.
func (n *Node) handleSilentRooms(names []string) {
	n.lookups.HandleMediaLoss(names)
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

// mayBePartitioned reports whether both a node and a gateway are lost, so that they could serve rooms together.
func (n *Node) mayBePartitioned() bool {
	isSilent := func(peer *liveness.Peer) bool { return peer.GetDelay() >= standbyTimeout }
	return slices.ContainsFunc(n.monitor.ListPeers(), isSilent) && n.findGatewayLoss() != 0
}

func (n *Node) getMaxGatewaySilence() time.Duration {
	return min(time.Duration(max(n.gateways.GetCount(), maxUnscheduledGateways))*slotInterval, maxSlotPeriod) + gatewayDelay
}

// findSilentGateways returns when the latest gateway to fall silent was last heard, and when the latest to exit was. Either may be 0.
func (n *Node) findSilentGateways() (silenceTime, exitTime eventloop.Time) {
	for _, link := range n.gateways.ListValues() {
		if link.hasExited {
			exitTime = max(exitTime, link.receiveTime)
		} else if link.isSilent() {
			silenceTime = max(silenceTime, link.receiveTime)
		}
	}
	return silenceTime, exitTime
}

func (l *gatewayLink) isSilent() bool {
	return l.node.monitor.GetRunningTime().Sub(l.receiveTime) > l.node.getMaxGatewaySilence()
}

// findGatewayLoss returns the later result of findSilentGateways. A firewall that resets connections makes a partition look like an exit.
func (n *Node) findGatewayLoss() eventloop.Time {
	silenceTime, exitTime := n.findSilentGateways()
	return max(silenceTime, exitTime)
}

// reachesMajority reports whether this node and those of peers that it reaches cover more than half of the zones, or of the nodes if there is one zone.
func (n *Node) reachesMajority(peers []*liveness.Peer, isReached func(*liveness.Peer) bool) bool {
	isZoneReached, reachedCount := map[string]bool{n.self.Zone: true}, 1
	for _, peer := range peers {
		zone := n.getZone(peer.Address)
		if isZoneReached[zone] = isZoneReached[zone] || isReached(peer); isReached(peer) {
			reachedCount++
		}
	}
	if len(isZoneReached) == 1 {
		return 2*reachedCount > len(peers)+1
	}
	zoneCount := len(isZoneReached)
	maps.DeleteFunc(isZoneReached, func(_ string, isReached bool) bool { return !isReached })
	return 2*len(isZoneReached) > zoneCount
}
