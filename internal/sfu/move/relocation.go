package move

import (
	"cmp"
	"math"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	// maxRelocatingShare is the share of a node's participants in pending relocations above which a refused join starts
	// no other. Those relocations free capacity for the join's retry, and the peers' reported loads do not include them
	// yet.
	maxRelocatingShare = 0.1
	// overCapacityTimeout is how long a node stays over its capacity before it moves rooms. It outlasts the CPU peak of
	// a takeover.
	overCapacityTimeout = 5 * time.Second
)

// relocation is the search for a node that has the capacity for a room. It makes that node the first standby, and
// then starts a move.
type relocation struct {
	endTime eventloop.Time
	// canReceive reports whether a node with load has that capacity.
	canReceive func(load wire.Load) bool
	// region is empty unless the room moves to be nearer to its members.
	region string
}

// isMuchEmptier reports whether a node with load and this room would have replication.MinFreeShare fewer
// participants than the owner has. It compares counts, because an empty node has not measured its capacity.
func (r *Room) isMuchEmptier(load wire.Load) bool {
	return float64(load.ReservedCount+r.GetState().ReservedCount) <=
		(1-replication.MinFreeShare)*float64(r.planner.GetOccupancy().ReservedCount)
}

// MoveIfOutgrown moves a room that was refused a member, if a peer can hold it with space to grow.
func (r *Room) MoveIfOutgrown() {
	maxCount := maxRelocatingShare * float64(r.planner.GetOccupancy().ParticipantCount)
	if r.isRelocating() || float64(r.planner.countRelocatingParticipants()) > maxCount {
		return
	}
	r.startRelocation(func(load wire.Load) bool {
		// A first standby's free count has already set the room aside, as part of InheritedCount.
		freeCount := load.GetFreeCount()
		return freeCount > 2*r.GetState().ParticipantCount &&
			(freeCount > int(replication.MinFreeShare*float64(load.Capacity)) || r.isMuchEmptier(load))
	})
}

func (r *Room) isRelocating() bool { return r.move != nil || r.relocation != nil }

func (p *Planner) countRelocatingParticipants() (count int) {
	for _, r := range p.rooms.ListValues() {
		if r.isRelocating() {
			count += r.GetState().ParticipantCount
		}
	}
	return count
}

func (r *Room) startRelocation(canReceive func(wire.Load) bool) {
	if !r.isRelocating() {
		r.relocation = &relocation{endTime: r.planner.Loop.Now().Add(replication.RetirementTimeout), canReceive: canReceive}
		r.advanceRelocation()
	}
}

func (r *Room) advanceRelocation() {
	p, link, canReceive, region := r.planner, r.Standbys.GetMoveTarget(), r.relocation.canReceive, r.relocation.region
	isInRegion := func(address string) bool { return region == "" || p.Peers.GetRegion(address) == region }
	r.Standbys.IsRelocating = len(p.Peers.ListRegions()) > 1
	switch {
	case r.move != nil || link == nil || p.Loop.Now() > r.relocation.endTime:
	case !link.Peer.Load.IsDegraded() && canReceive(link.Peer.Load) && isInRegion(link.Address):
		// The relocation waits, since a move would defer the room's joins.
		if r.isOptionalMovePostponed(link) || region != "" && !r.canMoveWithoutRejoin(link) {
			return
		}
		r.move = &move{startTime: p.Loop.Now(), isOptional: true}
		if region != "" {
			r.Advance()
		}
	case link.IsRetiring() || r.Standbys.IsAppointing():
		return
	case r.Standbys.GetReplaceableLink() == link && !p.Store.HasRecentlyFailed() && !p.IsRecovering():
		destination, _ := p.Peers.ChooseDestination(func(peer *liveness.Peer) float64 {
			load := peer.Load
			if load.InheritedCount += r.GetState().ReservedCount; !canReceive(load) || !isInRegion(peer.Address) {
				return math.Inf(1)
			}
			if region != "" && r.isStandby(peer.Address) {
				// The clients have checked their paths to it.
				return 0
			}
			return load.GetUsedShare(r.GetState().ReservedCount)
		})
		if destination != nil && r.Standbys.ReplaceFirstStandby(link, destination) {
			return
		}
	}
	r.relocation, r.Standbys.IsRelocating = nil, false
}

// relocateRooms advances the relocations, and starts one more if takeovers, recoveries or drains have left the node
// over its capacity.
func (p *Planner) relocateRooms() {
	for _, r := range p.rooms.ListValues() {
		if r.relocation != nil {
			r.advanceRelocation()
		}
	}
	remainingCount, resources := p.GetOccupancy().ParticipantCount-p.countRelocatingParticipants(), p.GetResources()
	capacity := resources.GetRoomCapacity().Count
	if p.GetOccupancy().ParticipantCount <= capacity {
		p.overloadTime = 0
		return
	}
	p.overloadTime = cmp.Or(p.overloadTime, p.Loop.Now())
	if remainingCount <= capacity || p.Loop.Now().Sub(p.overloadTime) < overCapacityTimeout ||
		p.HasRecentTakeover() || p.Store.HasRecentlyFailed() {
		return
	}
	// An overloaded node restarts ICE slowly, so its recovery may not end before it has fewer rooms.
	if p.IsRecovering() {
		p.moveReadyRoom()
		return
	}
	for _, r := range p.rooms.ListValues() {
		state := r.GetState()
		if state.TakeoverTime == 0 && !state.IsRecovered || state.ParticipantCount == 0 || state.HasJustMoved ||
			r.isRelocating() || r.Roster.GetWriter() == nil {
			continue
		}
		r.startRelocation(func(load wire.Load) bool {
			// Unlike a measured capacity, the participant limit has no noise.
			return p.isLessUsed(load, state.ReservedCount) || load.GetUsedShare(r.GetState().ReservedCount) <= 1 &&
				(p.GetOccupancy().ParticipantCount > resources.MaxParticipants || r.isMuchEmptier(load))
		})
		if r.isRelocating() {
			return
		}
	}
}

// moveReadyRoom moves at most one room whose first standby has the capacity and reaches its clients. That needs no
// ICE restart.
func (p *Planner) moveReadyRoom() {
	for _, r := range p.rooms.ListValues() {
		link, state := r.Standbys.GetMoveTarget(), r.GetState()
		if link == nil || r.isRelocating() || state.ParticipantCount == 0 || state.HasJustMoved {
			continue
		}
		if load := link.Peer.Load; !load.IsDegraded() && !load.IsRecovering && p.isLessUsed(load, state.ReservedCount) &&
			link.HasHistory() && r.Media.IsReadyToMove(link) {
			r.move = &move{startTime: p.Loop.Now(), isOptional: true}
			r.Advance()
			return
		}
	}
}

// isLessUsed reports whether a node with load has the capacity for addedCount more participants, and would then use
// replication.MinFreeShare less of it than this node does of its own.
func (p *Planner) isLessUsed(load wire.Load, addedCount int) bool {
	return load.GetUsedShare(addedCount) <= min(1, (1-replication.MinFreeShare)*p.GetLoad().GetUsedShare(0))
}
