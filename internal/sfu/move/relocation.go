package move

import (
	"math"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// relocation is the search for a node that has the capacity for a room. It makes that node the first standby, and
// then starts a move.
type relocation struct {
	endTime eventloop.Time
	// canReceive reports whether a node with load has that capacity.
	canReceive func(load wire.Load) bool
	// region is empty unless the room moves to be nearer to its members.
	region string
	// acceptsUnreliable admits a node that is degraded only for an earlier event.
	acceptsUnreliable bool
}

func (c *relocation) accepts(p *Planner, address string, load wire.Load) bool {
	isHealthy := !load.IsDegraded() || c.acceptsUnreliable && detector.IsOnlyUnreliable(load)
	return isHealthy && c.canReceive(load) && (c.region == "" || p.Peers.GetRegion(address) == c.region)
}

// isMuchEmptier reports whether a node with load and this room would have replication.MinFreeShare fewer
// participants than the owner has. It compares counts, because an empty node has not measured its capacity.
func (r *Room) isMuchEmptier(load wire.Load) bool {
	return float64(load.ReservedCount+r.GetState().ReservedCount) <=
		(1-replication.MinFreeShare)*float64(r.planner.GetOccupancy().ReservedCount)
}

// MoveIfOutgrown moves a room that was refused a member, if a peer can hold it with space to grow.
func (r *Room) MoveIfOutgrown() {
	if r.isRelocating() {
		return
	}
	search := relocation{canReceive: func(load wire.Load) bool {
		// A first standby's free count has already set the room aside, as part of InheritedCount.
		freeCount := load.GetFreeCount()
		return freeCount > 2*r.GetState().ParticipantCount &&
			(freeCount > int(replication.MinFreeShare*float64(load.Capacity)) || r.isMuchEmptier(load))
	}}
	cause := reasonRefusal
	if !r.hasDestination(&search) {
		cause, search.acceptsUnreliable = reasonLastResort, true
	}
	r.requestChange(cause, func() bool { return r.startRelocation(search) })
}

func (r *Room) isRelocating() bool { return r.move != nil || r.relocation != nil }

func (p *Planner) countRelocatingParticipants() (count int) {
	for r := range p.rooms.IterateValues() {
		if r.isRelocating() {
			count += r.GetState().ParticipantCount
		}
	}
	return count
}

func (r *Room) startRelocation(search relocation) (hasStarted bool) {
	if !r.hasDestination(&search) {
		return false
	}
	search.endTime, r.relocation = r.planner.Loop.Now().Add(replication.RetirementTimeout), &search
	r.advanceRelocation()
	return r.isRelocating()
}

func (r *Room) hasDestination(search *relocation) bool {
	link := r.Standbys.GetMoveTarget()
	return link != nil && (search.accepts(r.planner, link.Address, link.Peer.Load) || r.chooseDestination(search) != nil)
}

// chooseDestination returns the peer that should become the first standby, or nil.
func (r *Room) chooseDestination(search *relocation) *registry.Node {
	destination, _ := r.planner.Peers.ChooseDestination(func(peer *liveness.Peer) float64 {
		load := peer.Load
		if load.InheritedCount += r.GetState().ReservedCount; !search.accepts(r.planner, peer.Address, load) {
			return math.Inf(1)
		}
		if search.region != "" && r.isStandby(peer.Address) {
			// The clients have checked their paths to it.
			return 0
		}
		return load.GetUsedShare(r.GetState().ReservedCount)
	})
	return destination
}

func (r *Room) advanceRelocation() {
	p, link, search := r.planner, r.Standbys.GetMoveTarget(), r.relocation
	switch {
	case r.move != nil || link == nil || p.Loop.Now() > search.endTime:
	case r.Standbys.IsAwaitingFirst():
		return
	case search.accepts(p, link.Address, link.Peer.Load):
		// The relocation waits, since a move would defer the room's joins.
		if !r.TestDestination(link.Address) || r.chooseTarget(&move{isOptional: true}) == nil || search.region != "" && !r.canMoveWithoutRejoin(link) {
			return
		}
		r.startOptionalMove()
		if search.region != "" {
			r.Advance()
		}
	case link.IsRetiring() || r.Standbys.IsAppointing():
		return
	case r.Standbys.GetReplaceableLink() == link && !p.Store.HasRecentlyFailed() && !p.IsRecovering():
		// A first standby that does not reach the other sections would get no move, and would split the call in a takeover.
		destination := r.chooseDestination(search)
		if destination != nil && (!r.TestDestination(destination.Address) || r.Standbys.ReplaceFirstStandby(link, destination) || p.Peers.IsProbing(destination.Address)) {
			return
		}
	}
	r.relocation = nil
}

func (r *Room) startOptionalMove() {
	r.move = &move{startTime: r.planner.Loop.Now(), isOptional: true}
}

// relocateRooms advances the relocations, and starts more if takeovers, recoveries or drains have left the node
// over its capacity.
func (p *Planner) relocateRooms() {
	for _, r := range p.rooms.ListValues() {
		if r.relocation != nil {
			r.advanceRelocation()
		}
	}
	resources := p.GetResources()
	excessCount := p.GetOccupancy().ParticipantCount - resources.GetRoomCapacity().Count
	if excessCount <= 0 {
		return
	}
	excessCount -= p.countRelocatingParticipants()
	ownShare := p.GetLoad().GetUsedShare(0)
	// A node that has the capacity for addedCount more must then use replication.MinFreeShare less of it than this one.
	isLessUsed := func(load wire.Load, addedCount int) bool {
		return load.GetUsedShare(addedCount) <= min(1, (1-replication.MinFreeShare)*ownShare)
	}
	for _, r := range p.rooms.ListValues() {
		state, hasStarted := r.GetState(), false
		switch {
		case state.ParticipantCount == 0 || r.isRelocating():
		case p.isBusy:
			// An overloaded node restarts ICE slowly, so its backlog may not end before it has fewer rooms.
			hasStarted = r.requestChange(reasonOverload, func() bool {
				return excessCount > 0 && r.moveIfReady(func(load wire.Load) bool { return isLessUsed(load, state.ReservedCount) })
			})
		case (state.TakeoverTime != 0 || state.IsRecovered) && r.Roster.GetWriter() != nil:
			hasStarted = r.requestChange(reasonOverload, func() bool {
				if excessCount <= 0 {
					return false
				}
				// A room that would return to its members afterwards goes there at once.
				if region := r.chooseRegion(p.Peers.ListRegions()); region != p.Self.Region {
					return r.startRegionalRelocation(region)
				}
				return r.startRelocation(relocation{canReceive: func(load wire.Load) bool {
					// Unlike a measured capacity, the participant limit has no noise.
					return isLessUsed(load, state.ReservedCount) || load.GetUsedShare(r.GetState().ReservedCount) <= 1 &&
						(p.GetOccupancy().ParticipantCount > resources.MaxParticipants || r.isMuchEmptier(load))
				}})
			})
		}
		if hasStarted {
			excessCount -= state.ParticipantCount
		}
	}
}

// moveIfReady moves the room if its first standby has the capacity and reaches its clients. That needs no ICE restart.
func (r *Room) moveIfReady(canReceive func(wire.Load) bool) bool {
	link := r.Standbys.GetMoveTarget()
	if link == nil {
		return false
	}
	if load := link.Peer.Load; load.IsDegraded() || load.IsRecovering || !canReceive(load) || !link.HasHistory() ||
		!r.Media.IsReadyToMove(link) {
		return false
	}
	r.startOptionalMove()
	r.Advance()
	return true
}
