package room

import (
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
	for len(q.rooms) > 0 && q.commitCount < maxResumeCommits {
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
		q.commitCount--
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
