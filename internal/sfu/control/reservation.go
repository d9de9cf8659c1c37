package control

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// maxReservationJitter spreads the checks of rooms that peers have claimed in the same instant, so that the first refusal makes capacity for the others.
const maxReservationJitter = 300 * time.Millisecond

// minReleaseDelay lets the request for which an empty room was claimed finish, since it would otherwise claim the room again.
const minReleaseDelay = 500 * time.Millisecond

// reservationCheck is the second admission of a new room with a size hint, once the rooms that peers have admitted with it have reached their standbys.
type reservationCheck struct {
	// needsAdmission means that the room was claimed empty and without the first admission, as for a server API request.
	needsAdmission bool
	isPending      bool
	// hasTriedRelease means that deferJoinFromOtherRegion has deferred a join.
	hasTriedRelease bool
	// refusal is set while the joins that have waited are refused.
	refusal *protocol.Error
}

// admitRoom returns the participant count to reserve for a new room with sizeHint, and the refusal if the node lacks that capacity.
func (n *Node) admitRoom(sizeHint int) (expectedCount int, refusal *protocol.Error) {
	if expectedCount, refusal = n.checkRoomCapacity(sizeHint); refusal != nil {
		n.refusalCount++
	}
	return expectedCount, refusal
}

func (n *Node) checkRoomCapacity(sizeHint int) (expectedCount int, refusal *protocol.Error) {
	resources, load := n.getResources(), n.getAdmissionLoad()
	capacity := resources.GetRoomCapacity()
	expectedCount = placement.GetExpectedSize(sizeHint, capacity.Count)
	if n.mediaPath.IsOutOfService() {
		capacity = placement.Capacity{Resource: "faulty media path"}
	}
	// Only the usual size counts against the surge capacity, or an empty node would never take a large room.
	return expectedCount, cmp.Or(capacity.Admit(load, expectedCount), resources.GetSurgeCapacity().Admit(load, min(expectedCount, placement.DefaultRoomSize)))
}

// A room that needsAdmission is released if its node does not suit a first join, so that the gateway places it by that
// join. A request of the server API may claim it again first, so a join that IsRedirected is decided where it arrives.

// deferJoinFromOtherRegion releases the room if the region of request is not the node's. It reports whether request is
// deferred. That runs here if the room still needs this owner.
func (r *ownedRoom) deferJoinFromOtherRegion(request *wire.Attach) bool {
	n, memberRegion := r.node, request.Member.Region
	if request.IsRedirected {
		return false
	}
	if r.reservation.hasTriedRelease || memberRegion == "" || n.self.Region == "" || memberRegion == n.self.Region {
		return r.reservation.isPending
	}
	r.reservation.hasTriedRelease, r.reservation.isPending = true, true
	n.loop.RunAfter(max(0, r.occupiedTime.Add(minReleaseDelay).Sub(n.loop.Now())), func() {
		if r.reservation.isPending = false; !r.isClosed && r.reservation.needsAdmission && r.roster.IsEmpty() {
			r.releaseIfSettled()
		}
		if !r.isClosed {
			r.roster.RunDeferred()
		}
	})
	return true
}

// admitFirstJoin runs the admission that the room's claim omitted. If it fails, the room is released so that
// the gateway places it again, or refuse is called if the room still needs this owner.
func (r *ownedRoom) admitFirstJoin(request *wire.Attach, refuse func(*protocol.Error)) bool {
	expectedCount, refusal := r.node.admitRoom(request.SizeHint)
	if refusal == nil {
		r.reservation.needsAdmission = false
		r.reserveGrowth(expectedCount, request.SizeHint > 0)
		return true
	}
	if request.IsRedirected {
		refuse(refusal)
	}
	r.node.loop.RunAfter(minReleaseDelay, func() {
		if !r.isClosed && r.reservation.needsAdmission && r.roster.IsEmpty() {
			r.releaseIfSettled()
		}
		refuse(refusal)
	})
	return false
}

// startReservationCheck defers the room's joins if this node could not also inherit a peer's room of the same size.
func (r *ownedRoom) startReservationCheck() {
	n := r.node
	if !n.peers.HasPossibleTarget() || r.admitBesideReservation(r.expectedCount) == nil {
		return
	}
	r.reservation.isPending = true
	r.standbys.CheckStandbys()
	n.loop.RunAfter(maxReplicationLag+time.Duration(n.config.Random.Int64N(int64(maxReservationJitter))), r.finishReservationCheck)
}

func (r *ownedRoom) finishReservationCheck() {
	if r.isClosed {
		return
	}
	r.reservation = reservationCheck{refusal: r.admitBesideReservation(0)}
	r.roster.RunDeferred()
	if r.reservation.refusal == nil {
		return
	}
	r.node.refusalCount++
	r.reservation, r.expectedCount = reservationCheck{}, 0
	r.updateCounts()
	if r.roster.IsEmpty() {
		r.releaseIfSettled()
	}
}

// admitBesideReservation returns nil if count participants fit beside the node's reservations and the rooms that it is known to inherit.
func (r *ownedRoom) admitBesideReservation(count int) *protocol.Error {
	n := r.node
	load := n.getAdmissionLoad()
	load.InheritedCount = max(0, load.InheritedCount-n.estimateUnreplicatedShare(0))
	return n.getResources().GetMemberCapacity().Admit(load, count)
}

// admitMember returns nil if the node has capacity for one more member of this room.
func (r *ownedRoom) admitMember() *protocol.Error {
	n := r.node
	resources := n.getResources()
	isReserved := r.participantCount < r.reservedCount && n.participantCount < resources.MaxParticipants
	if isReserved {
		return nil
	}
	refusal := resources.GetMemberCapacity().Admit(r.getAdmissionLoad(), 1)
	if refusal != nil {
		n.refusalCount++
		r.mover.MoveIfOutgrown()
	}
	return refusal
}

// getAdmissionLoad returns the node's load for a further member. The growth of this room alone does not indicate a
// surge at the peers.
func (r *ownedRoom) getAdmissionLoad() wire.Load {
	n := r.node
	load := n.getAdmissionLoad()
	ownShare := n.estimateUnreplicatedShare(0) - n.estimateUnreplicatedShare(r.reservedCount-r.replicatedCount)
	load.InheritedCount = max(0, load.InheritedCount-ownShare)
	return load
}
