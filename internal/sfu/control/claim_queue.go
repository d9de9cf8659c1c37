package control

import "slices"

// maxIdleClaimCount is the number of concurrent claims of rooms without members. A node can inherit thousands that only
// wait for a webhook receiver. More finish sooner, and delay the other rooms' joins and claims for longer.
const maxIdleClaimCount = 16

// claimQueue paces the claims for which no client waits.
type claimQueue struct {
	// waiting is in order of arrival, and may hold rooms that have since started their claim.
	waiting, running []*ownedRoom
}

func (q *claimQueue) addRoom(r *ownedRoom) {
	r.isClaimQueued, q.waiting = true, append(q.waiting, r)
	q.startClaims()
}

// startClaims must follow each commit of a claim, and run periodically for the rooms that have closed.
func (q *claimQueue) startClaims() {
	q.running = slices.DeleteFunc(q.running, func(r *ownedRoom) bool { return r.isClosed || r.roster.GetWriter() != nil })
	for ; len(q.waiting) > 0 && len(q.running) < maxIdleClaimCount; q.waiting = q.waiting[1:] {
		if r := q.waiting[0]; r.isClaimQueued && !r.isClosed {
			q.running = append(q.running, r)
			r.startQueuedClaim()
		}
		q.waiting[0] = nil
	}
}

// startQueuedClaim lets the room pass the queue, as for a request that needs its roster.
func (r *ownedRoom) startQueuedClaim() {
	if r.isClaimQueued {
		r.isClaimQueued = false
		r.claimHeader()
	}
}
