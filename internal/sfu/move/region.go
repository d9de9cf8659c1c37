package move

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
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
)

// regionChoice is the state of a room's moves between regions.
type regionChoice struct {
	// region has been the nearest to the members since startTime.
	region               string
	startTime, retryTime eventloop.Time
	retryDelay           time.Duration
}

// moveRoomToMembers starts to move at most one room to the region that is nearest to its members.
func (p *Planner) moveRoomToMembers() {
	if p.Self.Region == "" || p.HasRecentTakeover() || p.IsRecovering() || p.Store.HasRecentlyFailed() {
		return
	}
	now, regions := p.Loop.Now(), p.Peers.ListRegions()
	canStart := float64(p.countRelocatingParticipants()) <= maxRegionMoveShare*float64(p.GetOccupancy().ParticipantCount)
	for _, r := range p.rooms.ListValues() {
		choice := &r.regionChoice
		if region := r.chooseRegion(regions); region != choice.region {
			choice.region, choice.startTime = region, now
		}
		if choice.region == p.Self.Region && r.relocation != nil && r.relocation.region != "" {
			r.relocation.endTime = 0
		}
		if !canStart || choice.region == p.Self.Region || now.Sub(choice.startTime) < regionSettleDelay || r.isRelocating() ||
			now < max(choice.retryTime, r.GetState().TakeoverTime.Add(regionRetryDelay)) || r.Standbys.GetReplaceableLink() == nil {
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
func (r *Room) chooseRegion(regions []string) string {
	p, members := r.planner, placement.MemberRegions{}
	for state := range r.Media.IterateStates() {
		if !state.Record.IsSignallingOnly {
			members[state.Record.Region]++
		}
	}
	for {
		region := p.Distances.ChooseRegion(members, p.Self.Region, regions)
		if region == p.Self.Region || r.canMoveTo(region) {
			return region
		}
		regions = slices.DeleteFunc(slices.Clone(regions), func(other string) bool { return other == region })
	}
}

func (r *Room) canMoveTo(region string) bool {
	peers := r.planner.Peers
	destination, _ := peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		if peers.GetRegion(peer.Address) != region || !r.fitsRegionalMove(peer.Load) {
			return math.Inf(1)
		}
		return 0
	})
	return destination != nil
}

func (r *Room) fitsRegionalMove(load wire.Load) bool {
	reservedCount := r.GetState().ReservedCount
	return load.GetFreeCount() >= reservedCount && load.GetUsedShare(reservedCount) <= maxDestinationShare
}

func (r *Room) isStandby(address string) bool {
	return slices.ContainsFunc(r.Standbys.ListLinks(), func(link *replication.Link) bool { return link.Address == address })
}

// canMoveWithoutRejoin reports whether target could take the room now, with every session. That includes the
// session of a join in progress, whose loss would make every listener wait for that member's media.
func (r *Room) canMoveWithoutRejoin(target *replication.Link) bool {
	writer := r.Roster.GetWriter()
	if writer == nil || writer.Staged.GetVersion() != writer.Committed.GetVersion() || r.Media.HasConnectingMember() {
		return false
	}
	return !r.Standbys.IsAppointing() && !r.Media.HasQueuedRestart() && target.HasHistory() && r.Media.IsReadyToMove(target) &&
		!slices.ContainsFunc(r.Standbys.ListLinks(), func(link *replication.Link) bool { return !link.IsLive() && !link.HasFailed() })
}
