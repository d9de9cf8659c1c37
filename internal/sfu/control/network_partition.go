package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
)

const (
	// After a partition, TCP retransmits up to as long as it lasted. maxBackoffPeriod bounds the wait for that.
	maxBackoffPeriod = 2 * time.Second
	// A proof of majority that takes longer than maxProofDelay may have waited for a partition to heal.
	maxProofDelay = 100 * time.Millisecond
	// redirectionPeriod is how long after one client's departure the others are sent
	// away. It covers several gateways, and bounds their lack of signalling if the suspicion is wrong.
	redirectionPeriod = 10 * time.Second
	// loneReportDelay is how long the silence of a single client must be reported before it counts, since it may
	// be that client's own outage. By then the clients of a failed gateway have resumed, and a grant has not expired.
	loneReportDelay = 1500 * time.Millisecond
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
	return w.proofTime.Sub(w.doubtTime) <= maxProofDelay || now.Sub(w.proofTime) >= min(w.proofTime.Sub(w.peer.AnsweredTime), maxBackoffPeriod)
}

// isInMajority reports whether this node's zone is known not to be cut off from the
// rest of the cluster. In such a partition the local witnesses have lost the owner
// too, while its clients have not, and a takeover would split the room.
func (w *ownerWatch) isInMajority() bool {
	n := w.node
	hasOneZone := n.countZones() == 1
	if w.isRecent(w.majorityTime) || !hasOneZone && n.getZone(w.peer.Address) == n.self.Zone || !w.mayBeCutOff() {
		return true
	}
	otherPeers := slices.DeleteFunc(slices.Clone(n.monitor.ListPeers()), func(peer *liveness.Peer) bool { return peer == w.peer })
	if hasOneZone && n.reachesMajority(otherPeers, func(peer *liveness.Peer) bool {
		return peer.AnsweredTime >= w.peer.GetSilenceStart() && w.isRecent(peer.AnsweredTime)
	}) {
		return true
	}
	if !w.isReadingStore {
		w.isReadingStore = true
		for _, peer := range otherPeers {
			if hasOneZone && peer.GetDelay() == 0 {
				peer.SendHeartbeat()
			}
		}
		requestTime := n.loop.Now()
		roster.ReadHeader(n.store.GetUnguarded(), w.rooms.ListValues()[0].key.Name, func(_ roster.Header, err error) {
			if w.isReadingStore = false; err == nil {
				w.majorityTime = max(w.majorityTime, requestTime)
				w.checkOwner()
			}
		})
	}
	return false
}

// mayBeCutOff reports whether a partition could explain the owner's silence, and split its rooms. Of two zones,
// the owner may be the only node of its own, so only a gateway that fell silent with it suggests more than its failure.
func (w *ownerWatch) mayBeCutOff() bool {
	return w.node.countZones() > 2 || w.node.hasLostGateway(w.peer) || w.mayBeReset()
}

// mayBeReset reports whether a firewall that resets connections could explain the owner's closed one: a gateway has not been heard since.
func (w *ownerWatch) mayBeReset() bool {
	return w.peer.IsClosed && slices.ContainsFunc(w.node.gateways.ListValues(), func(link *gatewayLink) bool {
		lead := w.node.monitor.GetRunningTime().Sub(link.receiveTime) - w.peer.GetDelay()
		return lead > 0 && lead <= maxSlotPeriod
	})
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
func (n *Node) handleSilentRooms(address string, names []string, clientCount int) {
	if !slices.ContainsFunc(names, func(name string) bool { return n.getKnownOwner(name).Address != "" }) {
		return
	}
	if link := n.gateways.Get(address); link == nil || clientCount == 0 || link.addSilenceReport(clientCount) {
		n.clientSilenceTime = n.loop.Now()
		n.checkOwners()
	}
}

// addSilenceReport reports whether the gateways' recent reports are more than one client's own outage can explain.
func (l *gatewayLink) addSilenceReport(clientCount int) (isConclusive bool) {
	n, now := l.node, l.node.monitor.GetRunningTime()
	if now.Sub(l.reportTime) >= evidenceLifetime {
		l.firstReportTime = now
	}
	l.reportTime, l.silentClientCount = now, clientCount
	silentCount, mediaCount := 0, 0
	for _, link := range n.gateways.ListValues() {
		if now.Sub(link.reportTime) < evidenceLifetime {
			silentCount += link.silentClientCount
		}
	}
	for _, s := range n.standbyRooms.ListValues() {
		for _, state := range s.members.ListValues() {
			if s.watch.peer.IsDown(inquiryDelay) && s.isCheckable(state) {
				mediaCount++
			}
		}
	}
	return silentCount >= min(2, mediaCount) || now.Sub(l.firstReportTime) >= loneReportDelay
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
