package move

import (
	"math"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// maxDestinationShare keeps a room that has overflowed from returning to a node that would soon pass it on.
const maxDestinationShare = 0.85

// moveRoomsToMembers requests the move of each room to the region that is nearest to its members.
func (p *Planner) moveRoomsToMembers() {
	if p.Self.Region == "" {
		return
	}
	regions := p.Peers.ListRegions()
	for _, r := range p.rooms.ListValues() {
		switch region := r.chooseRegion(regions); {
		case region == p.Self.Region && r.relocation != nil && r.relocation.region != "":
			r.relocation.endTime = 0
		case region != p.Self.Region && !r.isRelocating():
			r.requestChange(reasonMembersRegion, func() bool { return r.startRegionalRelocation(region) })
		}
	}
}

func (r *Room) startRegionalRelocation(region string) (hasStarted bool) {
	return r.Standbys.GetReplaceableLink() != nil && r.startRelocation(relocation{canReceive: r.fitsRegionalMove, region: region})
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
		if peers.GetRegion(peer.Address) != region || peer.Load.IsDegraded() || !r.fitsRegionalMove(peer.Load) {
			return math.Inf(1)
		}
		return 0
	})
	return destination != nil
}

func (r *Room) fitsRegionalMove(load wire.Load) bool {
	load, reservedCount := load.GetSteady(), r.GetState().ReservedCount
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
