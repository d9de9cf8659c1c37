package control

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
	// maxRelocatingShare is the share of a node's participants in pending relocations above which a refused join starts no other.
	// Those relocations free capacity for the join's retry, and the peers' reported loads do not include them yet.
	maxRelocatingShare = 0.1
	// overCapacityTimeout is how long a node stays over its capacity before it moves rooms. It outlasts the CPU peak of a takeover.
	overCapacityTimeout = 5 * time.Second
)

// relocation is the search for a node that has the capacity for a room. It makes that node the first standby, and then starts a move.
type relocation struct {
	endTime eventloop.Time
	// canReceive reports whether a node with load has that capacity.
	canReceive func(load wire.Load) bool
	// region is empty unless the room moves to be nearer to its members.
	region string
}

// isMuchEmptier reports whether a node with load and this room would have replication.MinFreeShare fewer participants than the owner has.
// It compares counts, because an empty node has not measured its capacity.
func (r *ownedRoom) isMuchEmptier(load wire.Load) bool {
	return float64(load.ReservedCount+r.reservedCount) <= (1-replication.MinFreeShare)*float64(r.node.reservedCount)
}

// moveIfOutgrown moves a room that was refused a member, if a peer can hold it with space to grow.
func (r *ownedRoom) moveIfOutgrown() {
	if r.isRelocating() || float64(r.node.countRelocatingParticipants()) > maxRelocatingShare*float64(r.node.participantCount) {
		return
	}
	r.startRelocation(func(load wire.Load) bool {
		// A first standby's free count has already set the room aside, as part of InheritedCount.
		freeCount := load.GetFreeCount()
		return freeCount > 2*r.participantCount && (freeCount > int(replication.MinFreeShare*float64(load.Capacity)) || r.isMuchEmptier(load))
	})
}

func (r *ownedRoom) isRelocating() bool { return r.move != nil || r.relocation != nil }

func (n *Node) countRelocatingParticipants() (count int) {
	for _, r := range n.rooms.ListValues() {
		if r.isRelocating() {
			count += r.participantCount
		}
	}
	return count
}

func (r *ownedRoom) startRelocation(canReceive func(wire.Load) bool) {
	if !r.isRelocating() {
		r.relocation = &relocation{endTime: r.node.loop.Now().Add(replication.RetirementTimeout), canReceive: canReceive}
		r.advanceRelocation()
	}
}

func (r *ownedRoom) advanceRelocation() {
	n, link, canReceive, region := r.node, r.standbys.GetMoveTarget(), r.relocation.canReceive, r.relocation.region
	isInRegion := func(address string) bool { return region == "" || n.peers.GetRegion(address) == region }
	r.standbys.IsRelocating = len(n.peers.ListRegions()) > 1
	switch {
	case r.move != nil || link == nil || n.loop.Now() > r.relocation.endTime:
	case !link.Peer.Load.IsDegraded() && canReceive(link.Peer.Load) && isInRegion(link.Address):
		// The relocation waits, since a move would defer the room's joins.
		if r.isOptionalMovePostponed(link) || region != "" && !r.canMoveWithoutRejoin(link) {
			return
		}
		r.move = &move{startTime: n.loop.Now(), isOptional: true}
		if region != "" {
			r.advanceMove()
		}
	case link.IsRetiring() || r.standbys.IsAppointing():
		return
	case r.standbys.GetReplaceableLink() == link && !n.store.HasRecentlyFailed() && !n.isRecovering():
		destination, _ := n.peers.ChooseDestination(func(peer *liveness.Peer) float64 {
			load := peer.Load
			if load.InheritedCount += r.reservedCount; !canReceive(load) || !isInRegion(peer.Address) {
				return math.Inf(1)
			}
			if region != "" && r.isStandby(peer.Address) {
				// The clients have checked their paths to it.
				return 0
			}
			return load.GetUsedShare(r.reservedCount)
		})
		if destination != nil && r.standbys.ReplaceFirstStandby(link, destination) {
			return
		}
	}
	r.relocation, r.standbys.IsRelocating = nil, false
}

// relocateRooms advances the relocations, and starts one more if takeovers, recoveries or drains have left the node over its capacity.
func (n *Node) relocateRooms() {
	for _, r := range n.rooms.ListValues() {
		if r.relocation != nil {
			r.advanceRelocation()
		}
	}
	remainingCount, resources := n.participantCount-n.countRelocatingParticipants(), n.getResources()
	capacity := resources.GetRoomCapacity().Count
	if n.participantCount <= capacity {
		n.overloadTime = 0
		return
	}
	n.overloadTime = cmp.Or(n.overloadTime, n.loop.Now())
	if remainingCount <= capacity || n.loop.Now().Sub(n.overloadTime) < overCapacityTimeout || n.hasRecentTakeover() || n.isRecovering() || n.store.HasRecentlyFailed() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if r.takeover.Time == 0 && !r.isRecovered || r.participantCount == 0 || r.hasJustMoved() || r.isRelocating() || r.roster.GetWriter() == nil {
			continue
		}
		r.startRelocation(func(load wire.Load) bool {
			// Unlike a measured capacity, the participant limit has no noise.
			return load.GetUsedShare(r.reservedCount) <= 1 && (n.participantCount > resources.MaxParticipants || r.isMuchEmptier(load))
		})
		if r.isRelocating() {
			return
		}
	}
}
