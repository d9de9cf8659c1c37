package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
)

// A failed standby may have taken the room over, and wait for the store. If its drop commits first, its clients
// must rejoin. An owner that a partition has kept from the store would often win that race at the partition's end.

// claimWindow covers the deadline of a claim that was sent just before the store's return, and its repetition.
// It delays the replacement of a silent standby, and the restrictions that wait for that.
const claimWindow = 700 * time.Millisecond

// mayBeClaiming reports whether the standby has failed, and its process may still hold the grant.
func (l *standbyLink) mayBeClaiming() bool {
	hasRestarted := l.peer.Incarnation != 0 && l.peer.Incarnation != l.Incarnation
	return l.hasFailed() && !l.isDeclined && !hasRestarted && !l.room.node.hasHolderExited(l.Grant)
}

// runAfterClaimWindow calls callback once the store has worked for long enough that each of links could have claimed
// the room. It does not if the room closes first.
func (r *room) runAfterClaimWindow(links []*standbyLink, callback func()) {
	n := r.node
	if r.isClosed {
		return
	}
	readStore := func(next func()) {
		n.storePath.readProbeKey(func(err error) {
			switch {
			case r.isClosed:
			case err != nil:
				n.loop.RunAfter(roster.RetryInterval, func() { r.runAfterClaimWindow(links, callback) })
			default:
				next()
			}
		})
	}
	if !slices.ContainsFunc(links, (*standbyLink).mayBeClaiming) {
		callback()
		return
	}
	readStore(func() {
		// A standby whose connection has closed takes over at once, so it has claimed by now if the store was healthy.
		isSilent := slices.ContainsFunc(links, func(link *standbyLink) bool { return link.mayBeClaiming() && !link.peer.IsClosed })
		if !isSilent && !n.store.hasRecentlyFailed() && !n.store.WasRecentlyLate() {
			callback()
		} else {
			n.loop.RunAfter(claimWindow, func() { readStore(callback) })
		}
	})
}
