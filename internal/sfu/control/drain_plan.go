package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// A drain starts to replace standbys for replacementPeriod, and waits for those replacements until planTimeout.
	// The rest of drainTimeout is for the moves.
	replacementPeriod = planTimeout - 2*time.Second
	planTimeout       = drainTimeout / 2
	// planProbeTimeout is how long a drain waits for the store before it keeps the present standbys.
	planProbeTimeout = time.Second
	// planSettleDelay separates the last ICE restart from the moves, so that the clients have checked their new paths.
	planSettleDelay = time.Second
	// otherDrainDelay is how long the standbys' loads can lack a drain that has started together with this one.
	otherDrainDelay = 2 * standbyHeartbeatInterval
	// minShareGain is the difference in load, as a share of capacity, for which a drain replaces a standby that has the capacity.
	minShareGain = 0.1
)

// drainPlan is the first phase of a drain, which replaces the first standbys that the rooms would overload.
// No room moves meanwhile, so the peers' reported loads and assignedCounts count each room once.
type drainPlan struct {
	isProbing, hasStoreReply, isComplete bool
	// replacementTime is when a replacement or its ICE restarts were last in progress, or 0 before the first.
	replacementTime eventloop.Time
}

// advancePlan starts the replacements of one maintenanceInterval, or completes the plan.
func (d *drain) advancePlan() {
	n, plan, age := d.node, &d.plan, d.node.loop.Now().Sub(d.startTime)
	// A room cannot move while its appointment waits for the store.
	isStoreDown := n.store.hasRecentlyFailed() || !plan.hasStoreReply && age > planProbeTimeout
	if plan.isComplete || age >= planTimeout || isStoreDown || n.monitor.IsStarved() || n.mediaPath.HasFault() || n.isUnserved() {
		plan.isComplete = true
		return
	}
	var overloaded []*standbyLink
	isReplacing := n.restarts.GetCount() > 0
	for _, r := range n.rooms.ListValues() {
		switch link := r.getMoveTarget(); {
		case link == nil || r.move != nil:
		case link.retirementTime != 0:
			isReplacing = true
		// A replacement restarts ICE up to twice for each client.
		case age+2*time.Duration(len(link.paths))*n.restarts.GetSpacing() > replacementPeriod:
		case link.rank == 0 && link.findBetterDestination() != nil:
			overloaded = append(overloaded, link)
		}
	}
	if isReplacing && plan.replacementTime != 0 {
		plan.replacementTime = n.loop.Now()
	}
	switch {
	case len(overloaded) == 0:
		plan.isComplete = n.loop.Now().Sub(plan.replacementTime) > planSettleDelay && (age > otherDrainDelay || !n.hasDrainingPeer())
	case plan.hasStoreReply:
		d.replaceStandbys(overloaded)
	case !plan.isProbing:
		plan.isProbing = true
		n.storePath.readProbeKey(func(err error) { plan.hasStoreReply = err == nil })
	}
}

// replaceStandbys replaces the most loaded of links, as far as the restart queue allows.
func (d *drain) replaceStandbys(links []*standbyLink) {
	n := d.node
	restartBudget := int(maintenanceInterval / n.restarts.GetSpacing())
	if n.restarts.GetCount() > 2*restartBudget {
		return
	}
	slices.SortStableFunc(links, func(a, b *standbyLink) int {
		return cmp.Compare(n.getShareAfterDrain(b.peer, 0), n.getShareAfterDrain(a.peer, 0))
	})
	for _, link := range links {
		r, destination := link.room, link.findBetterDestination()
		if destination == nil || r.getReplaceableStandby() != link || !r.replaceFirstStandby(link, destination) {
			continue
		}
		d.plan.replacementTime = n.loop.Now()
		// The standbys report the replacement to other draining nodes.
		r.sendReplication()
		if restartBudget -= max(1, len(link.paths)); restartBudget <= 0 {
			return
		}
	}
}

// findBetterDestination returns the peer that should get the room in a drain instead of this first standby, or nil.
func (l *standbyLink) findBetterDestination() *registry.Node {
	n := l.room.node
	share := n.getShareAfterDrain(l.peer, 0)
	if share <= 1-minFreeShare || l.room.reservedCount == 0 {
		return nil
	}
	best, bestShare := n.peers.chooseDestination(func(peer *liveness.Peer) float64 { return n.getShareAfterDrain(peer, l.room.reservedCount) })
	if share-bestShare > minShareGain || share > 1 && bestShare <= 1 {
		return best
	}
	return nil
}

// getShareAfterDrain returns the share of its capacity that peer would use with addedCount and the rooms that this and other drains give it.
func (n *Node) getShareAfterDrain(peer *liveness.Peer, addedCount int) float64 {
	return getUsedShare(peer.Load, n.peers.assignedCounts[0][peer.Address]+peer.Load.OtherDrainCount+addedCount)
}

func (n *Node) hasDrainingPeer() bool {
	return slices.ContainsFunc(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.Load.IsDraining && peer.IsUp(detector.StandbyTimeout) })
}

// countOtherDrains returns the participants that this node is about to get from draining owners other than the one at address.
func (n *Node) countOtherDrains(address string) (count int) {
	for _, watch := range n.ownerWatches.ListValues() {
		if !watch.peer.Load.IsDraining || watch.peer.Address == address {
			continue
		}
		for _, s := range watch.rooms.ListValues() {
			if s.isSecond == s.isFirstRetiring {
				count += s.reservedCount
			}
		}
	}
	return count
}
