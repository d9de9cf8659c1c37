package control

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	// regionSettleDelay is how long one other region must have been the nearest to a room's members before
	// the room moves. A shorter one moves a room more often while its members join.
	regionSettleDelay = 2 * time.Second
	// A room stays for regionRetryDelay after a takeover or a move. The delay doubles after
	// each attempt that fails, up to maxRegionRetryDelay, since an attempt costs the clients ICE restarts.
	regionRetryDelay, maxRegionRetryDelay = 10 * time.Second, 5 * time.Minute
	// maxRegionMoveShare is the share of a node's participants above which it starts no further move between regions.
	maxRegionMoveShare = 0.25
	// maxDestinationShare keeps a room that has overflowed from returning to a node that would soon pass it on.
	maxDestinationShare = 0.85
	// A region is cut off after regionSilenceTimeout without a reply. Its members' timeouts then wait for up to
	// maxPartitionDuration. A longer one lists for longer those that have vanished with a lost region.
	regionSilenceTimeout, maxPartitionDuration = 3 * time.Second, 10 * time.Minute
)

// regionChoice is the state of a room's moves between regions.
type regionChoice struct {
	// region has been the nearest to the members since startTime.
	region               string
	startTime, retryTime eventloop.Time
	retryDelay           time.Duration
}

// moveRoomToMembers starts to move at most one room to the region that is nearest to its members.
func (n *Node) moveRoomToMembers() {
	if n.self.Region == "" || n.hasRecentTakeover() || n.isRecovering() || n.store.HasRecentlyFailed() {
		return
	}
	now, regions := n.loop.Now(), n.peers.ListRegions()
	canStart := float64(n.countRelocatingParticipants()) <= maxRegionMoveShare*float64(n.participantCount)
	for _, r := range n.rooms.ListValues() {
		choice := &r.regionChoice
		if region := r.chooseRegion(regions); region != choice.region {
			choice.region, choice.startTime = region, now
		}
		if choice.region == n.self.Region && r.relocation != nil && r.relocation.region != "" {
			r.relocation.endTime = 0
		}
		if !canStart || choice.region == n.self.Region || now.Sub(choice.startTime) < regionSettleDelay || r.isRelocating() ||
			now < max(choice.retryTime, r.takeover.Time.Add(regionRetryDelay)) || r.standbys.GetReplaceableLink() == nil {
			continue
		}
		r.relocation = &relocation{
			endTime: now.Add(replication.RetirementTimeout), canReceive: r.fitsRegionalMove, region: choice.region,
		}
		if r.advanceRelocation(); r.isRelocating() {
			choice.retryDelay = min(max(2*choice.retryDelay, regionRetryDelay), maxRegionRetryDelay)
			choice.retryTime, canStart = now.Add(replication.RetirementTimeout+choice.retryDelay), false
		}
	}
}

// chooseRegion returns the region that should have the room: this node's, or one of regions that can receive it.
func (r *ownedRoom) chooseRegion(regions []string) string {
	n, members := r.node, placement.MemberRegions{}
	for state := range r.media.IterateStates() {
		if !state.Record.IsSignallingOnly {
			members[state.Record.Region]++
		}
	}
	for {
		region := n.distances.ChooseRegion(members, n.self.Region, regions)
		if region == n.self.Region || r.canMoveTo(region) {
			return region
		}
		regions = slices.DeleteFunc(slices.Clone(regions), func(other string) bool { return other == region })
	}
}

func (r *ownedRoom) canMoveTo(region string) bool {
	peers := r.node.peers
	destination, _ := peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		if peers.GetRegion(peer.Address) != region || !r.fitsRegionalMove(peer.Load) {
			return math.Inf(1)
		}
		return 0
	})
	return destination != nil
}

func (r *ownedRoom) fitsRegionalMove(load wire.Load) bool {
	return load.GetFreeCount() >= r.reservedCount && load.GetUsedShare(r.reservedCount) <= maxDestinationShare
}

func (r *ownedRoom) isStandby(address string) bool {
	return slices.ContainsFunc(r.standbys.ListLinks(), func(link *replication.Link) bool { return link.Address == address })
}

// canMoveWithoutRejoin reports whether target could take the room now, with every session.
func (r *ownedRoom) canMoveWithoutRejoin(target *replication.Link) bool {
	return !r.standbys.IsAppointing() && !r.media.HasQueuedRestart() && target.HasHistory() && r.media.IsReadyToMove(target) &&
		!slices.ContainsFunc(r.standbys.ListLinks(), func(link *replication.Link) bool { return !link.IsLive() && !link.HasFailed() })
}

func (n *Node) measureDistance(address string, reply *wire.HeartbeatReply) {
	if n.self.Region == "" {
		return
	}
	if node := n.registry.GetRecord(address); node != nil {
		n.distances.HandleReply(n.loop.Now(), node.Region, reply)
		if _, isKnown := n.regionReplyTimes[node.Region]; isKnown {
			n.regionReplyTimes[node.Region] = n.monitor.GetRunningTime()
		}
	}
}

// isRegionCutOff reports whether region has been silent for less than maxPartitionDuration.
func (n *Node) isRegionCutOff(region string) bool {
	replyTime, isKnown := n.regionReplyTimes[region]
	silence := n.monitor.GetRunningTime().Sub(replyTime)
	return isKnown && region != n.self.Region && silence > regionSilenceTimeout && silence < maxPartitionDuration
}

// updateRegions follows a change of the registry.
func (n *Node) updateRegions() {
	previous := n.regionReplyTimes
	n.regionReplyTimes = map[string]eventloop.RunningTime{}
	isRetired := func(node *registry.Node) bool { return node.State == registry.StateRetired }
	for _, region := range registry.ListRegions(slices.DeleteFunc(n.registry.ListRecords(), isRetired)) {
		replyTime, isKnown := previous[region]
		if !isKnown {
			replyTime = n.monitor.GetRunningTime()
		}
		n.regionReplyTimes[region] = replyTime
	}
	n.checkRegionSettings()
}

// checkRegionSettings logs each new contradiction among the settings of the cell's nodes. The node keeps
// running, since a cluster passes through such a state while it is given regions.
func (n *Node) checkRegionSettings() {
	previous := n.regionProblem
	n.regionProblem = ""
	if err := registry.CheckRegions(n.registry.ListNodes()); err != nil {
		if n.regionProblem = err.Error(); n.regionProblem != previous {
			n.logger.Error("region settings are inconsistent", "error", err)
		}
	}
}
