package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// A drain starts to replace standbys for replacementPeriod, and waits for those replacements until PlanTimeout.
	replacementPeriod = PlanTimeout - 2*time.Second
	// PlanTimeout is the longest duration of a DrainPlan. It must leave the drain the time for its moves.
	PlanTimeout = 10 * time.Second
	// planProbeTimeout is how long a drain waits for the store before it keeps the present standbys.
	planProbeTimeout = time.Second
	// planSettleDelay separates the last ICE restart from the moves, so that the clients have checked their new paths.
	planSettleDelay = time.Second
	// otherDrainDelay is how long the standbys' loads can lack a drain that has started together with this one.
	otherDrainDelay = 2 * standbyHeartbeatInterval
	// minShareGain is the difference in load, as a share of capacity, for which a drain replaces a standby that has the
	// capacity.
	minShareGain = 0.1
	// MinFreeShare is the part of its capacity that a node must have free to receive a room. It exceeds the noise
	// of a measured capacity, on which rooms would otherwise circle among nodes that are all nearly full.
	MinFreeShare = 0.3
)

// DrainPlan is the first phase of a drain, which replaces the first standbys that the rooms would overload.
// No room moves meanwhile, so the peers' reported loads and assigned counts include each room once.
// The zero value is a plan that has not started.
type DrainPlan struct {
	isProbing, hasStoreReply, isComplete bool
	// replacementTime is when a replacement or its ICE restarts were last in progress, or 0 before the first.
	replacementTime eventloop.Time
}

// DrainState is the input of one step of a DrainPlan.
type DrainState struct {
	// Age is the time since the drain started, and Interval the time until the next step.
	Age, Interval time.Duration
	// IsUrgent means that the node serves its rooms badly, so that they must move at once.
	IsUrgent bool
	// RestartCount ICE restarts are queued, and start RestartSpacing apart.
	RestartCount   int
	RestartSpacing time.Duration
}

// IsComplete reports whether the rooms may move.
func (p *DrainPlan) IsComplete() bool { return p.isComplete }

// HandleProbe takes the result of the read that Advance has asked for.
func (p *DrainPlan) HandleProbe(err error) { p.hasStoreReply = err == nil }

// Advance starts the replacements of one interval, or completes the plan. It may first ask for a read of the store.
func (p *DrainPlan) Advance(peers *Peers, state DrainState) (needsProbe bool) {
	now := peers.config.Loop.Now()
	// A room cannot move while its appointment waits for the store.
	isStoreDown := peers.config.HasStoreFailed() || !p.hasStoreReply && state.Age > planProbeTimeout
	if p.isComplete || state.Age >= PlanTimeout || isStoreDown || state.IsUrgent {
		p.isComplete = true
		return false
	}
	var overloaded []*Link
	isReplacing := state.RestartCount > 0
	for g := range peers.groups.IterateValues() {
		switch link := g.GetMoveTarget(); {
		case link == nil || g.source.GetMove().IsPending:
		case link.IsRetiring() || g.IsAwaitingFirst():
			isReplacing = true
		// A replacement restarts ICE up to twice for each client.
		case state.Age+2*time.Duration(len(link.paths))*state.RestartSpacing > replacementPeriod:
		case link.rank == 0 && link.findBetterDestination() != nil:
			overloaded = append(overloaded, link)
		}
	}
	if isReplacing && p.replacementTime != 0 {
		p.replacementTime = now
	}
	switch {
	case len(overloaded) == 0:
		p.isComplete = now.Sub(p.replacementTime) > planSettleDelay && (state.Age > otherDrainDelay || !peers.hasDrainingPeer())
	case p.hasStoreReply:
		p.replaceStandbys(peers, overloaded, state)
	case !p.isProbing:
		p.isProbing = true
		return true
	}
	return false
}

// replaceStandbys replaces the most loaded of links, as far as the restart queue allows.
func (p *DrainPlan) replaceStandbys(peers *Peers, links []*Link, state DrainState) {
	restartBudget := int(state.Interval / state.RestartSpacing)
	if state.RestartCount > 2*restartBudget {
		return
	}
	slices.SortStableFunc(links, func(a, b *Link) int {
		return cmp.Compare(peers.getShareAfterDrain(b.Peer, 0), peers.getShareAfterDrain(a.Peer, 0))
	})
	for _, link := range links {
		g, destination := link.group, link.findBetterDestination()
		if destination == nil || g.GetReplaceableLink() != link || !g.ReplaceFirstStandby(link, destination) {
			continue
		}
		p.replacementTime = g.loop.Now()
		// The standbys report the replacement to other draining nodes.
		g.SendChanges()
		if restartBudget -= max(1, len(link.paths)); restartBudget <= 0 {
			return
		}
	}
}

// findBetterDestination returns the peer that should get the room in a drain instead of this first standby, or nil.
func (l *Link) findBetterDestination() *registry.Node {
	peers, reservedCount := l.group.peers, l.group.source.GetReservedCount()
	share := peers.getShareAfterDrain(l.Peer, 0)
	isNear := peers.IsNear(l.Address)
	if share <= 1-MinFreeShare && isNear || reservedCount == 0 {
		return nil
	}
	best, bestShare := peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		if peer.Load.IsDegraded() {
			return math.Inf(1)
		}
		return peers.getShareAfterDrain(peer, reservedCount)
	})
	if best != nil && peers.IsNear(best.Address) != isNear {
		// A room leaves its region only for capacity.
		if bestShare <= 1 && (!isNear || share > 1) {
			return best
		}
		return nil
	}
	if share > 1-MinFreeShare && (share-bestShare > minShareGain || share > 1 && bestShare <= 1) {
		return best
	}
	return nil
}

// getShareAfterDrain returns the share of its capacity that peer would use with addedCount,
// and with the rooms that this and other drains give it.
func (s *Peers) getShareAfterDrain(peer *liveness.Peer, addedCount int) float64 {
	return peer.Load.GetUsedShare(s.assignedCounts[0][peer.Address] + peer.Load.OtherDrainCount + addedCount)
}

func (s *Peers) hasDrainingPeer() bool {
	return slices.ContainsFunc(s.config.Monitor.ListPeers(), func(peer *liveness.Peer) bool {
		return peer.Load.IsDraining && peer.IsUp(detector.StandbyTimeout)
	})
}
