package room

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxResumeCommits bounds a node's transactions in flight that only confirm resumes. A gateway's
	// crash causes one for each room. A higher limit confirms them sooner, and delays joins meanwhile.
	maxResumeCommits = 32
	// A transaction counts toward that limit for at most resumeCommitTimeout, so that rooms which cannot commit block no
	// others.
	resumeCommitTimeout = time.Second
)

// resumeQueue gives the node's rooms turns to commit their resumes.
type resumeQueue struct {
	rooms       []*Room
	commitCount int
	// claiming holds the inherited rooms whose claims may be pending. Meanwhile claimPeriodLimit replaces maxResumeCommits,
	// since a claim cannot pass the writes in the store's log. It starts at 1, and rises with each turn
	// that ends while the store works, so that a claim which never commits delays the resumes only briefly.
	claiming         []*Room
	claimPeriodLimit int
}

// addClaim must precede the claim of r.
func (q *resumeQueue) addClaim(r *Room) {
	if !q.hasPendingClaim() {
		q.claimPeriodLimit = 1
	}
	q.claiming = append(q.claiming, r)
}

// hasPendingClaim ignores the rooms without members, for which no client waits.
func (q *resumeQueue) hasPendingClaim() bool {
	q.claiming = slices.DeleteFunc(q.claiming, func(r *Room) bool { return r.isClosed || r.writer != nil || r.members.GetCount() == 0 })
	return len(q.claiming) > 0
}

// enqueue adds r, if it has uncommitted resumes and is not queued.
func (q *resumeQueue) enqueue(r *Room) {
	if !r.resumes.isQueued && r.hasUncommittedResumes() {
		r.resumes.isQueued, q.rooms = true, append(q.rooms, r)
		// The input of one loop iteration shares a transaction.
		r.loop.RunAfter(0, q.startCommits)
	}
}

func (q *resumeQueue) startCommits() {
	limit := maxResumeCommits
	if q.hasPendingClaim() {
		limit = min(limit, q.claimPeriodLimit)
	}
	for len(q.rooms) > 0 && q.commitCount < limit {
		r := q.rooms[0]
		q.rooms[0], q.rooms = nil, q.rooms[1:]
		if r.resumes.isQueued = r.hasUncommittedResumes(); r.resumes.isQueued {
			q.startCommit(r)
		}
	}
}

func (q *resumeQueue) startCommit(r *Room) {
	q.commitCount++
	endTurn := sync.OnceFunc(func() {
		if q.commitCount--; !r.service.config.IsStoreFailing() {
			q.claimPeriodLimit++
		}
		q.startCommits()
	})
	timer := r.loop.RunAfter(resumeCommitTimeout, endTurn)
	r.commitResumes(func() {
		timer.Stop()
		r.resumes.isQueued = false
		q.enqueue(r)
		endTurn()
	})
}
