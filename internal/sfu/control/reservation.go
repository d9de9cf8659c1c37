package control

import (
	"time"

	"github.com/curvato/steadycall/protocol"
)

// maxReservationJitter spreads the checks of rooms that peers have claimed in the same instant, so that the first refusal makes capacity for the others.
const maxReservationJitter = 300 * time.Millisecond

// reservationCheck is the second admission of a new room with a size hint, once the rooms that peers have admitted with it have reached their standbys.
type reservationCheck struct {
	isPending bool
	// refusal is set while the joins that have waited are refused.
	refusal *protocol.Error
}

// startReservationCheck defers the room's joins if this node could not also inherit a peer's room of the same size.
func (r *room) startReservationCheck() {
	n := r.node
	if !n.peers.hasPossibleTarget() || r.admitBesideReservation(r.expectedCount) == nil {
		return
	}
	r.reservation.isPending = true
	r.checkStandbys()
	n.loop.RunAfter(maxReplicationLag+time.Duration(n.config.Random.Int64N(int64(maxReservationJitter))), r.finishReservationCheck)
}

func (r *room) finishReservationCheck() {
	if r.isClosed {
		return
	}
	r.reservation = reservationCheck{refusal: r.admitBesideReservation(0)}
	r.runDeferred()
	if r.reservation.refusal == nil {
		return
	}
	r.node.refusalCount++
	r.reservation, r.expectedCount = reservationCheck{}, 0
	r.updateCounts()
	if r.isEmpty() {
		r.releaseIfSettled()
	}
}

// admitBesideReservation returns nil if count participants fit beside the node's reservations and the rooms that it is known to inherit.
func (r *room) admitBesideReservation(count int) *protocol.Error {
	n := r.node
	load := n.getLoad()
	load.InheritedCount -= n.peers.estimateUnreplicatedShare(0)
	return n.workers.getResources().GetMemberCapacity().Admit(load, count)
}
