package room

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A node replays missed roster changes at replayByteRate a second, after a burst of replayBurstTime's
	// worth. A higher rate ends a mass resume sooner, and delays the heartbeats behind it in the mesh.
	replayByteRate  = 50 << 20
	replayBurstTime = 5 * time.Millisecond
	// replayOverheadBytes stands for the cost of one message, apart from its payload.
	replayOverheadBytes = 1 << 10
)

// replayQueue paces the replays of all of a node's rooms. A client that waits in it gets no live changes.
type replayQueue struct {
	loop        *eventloop.Loop
	timer       *eventloop.Timer
	attachments []*attachment
	// budgetTime is when the replays so far will have been paid for.
	budgetTime eventloop.Time
}

func newReplayQueue(loop *eventloop.Loop) *replayQueue {
	queue := &replayQueue{loop: loop}
	queue.timer = loop.NewTimer(queue.replayDue)
	return queue
}

func (q *replayQueue) enqueue(a *attachment) {
	a.awaitsReplay, q.attachments = true, append(q.attachments, a)
	q.replayDue()
}

func (q *replayQueue) chargeBytes(byteCount int) {
	cost := time.Duration(byteCount+replayOverheadBytes) * time.Second / replayByteRate
	q.budgetTime = max(q.budgetTime, q.loop.Now()).Add(cost)
}

func (q *replayQueue) replayDue() {
	for len(q.attachments) > 0 {
		if q.budgetTime.Sub(q.loop.Now()) > replayBurstTime {
			q.timer.SetAt(q.budgetTime)
			return
		}
		a := q.attachments[0]
		q.attachments[0], q.attachments, a.awaitsReplay = nil, q.attachments[1:], false
		q.chargeBytes(0)
		a.replayChanges()
	}
}
