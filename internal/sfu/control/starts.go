package control

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A node whose CPU demand exceeds pacedDemand starts first sessions startSpacing apart for each
	// worker, after a burst of startBurstTime's worth. Offers and handshakes run beside the workers, on the same
	// cores. A shorter spacing connects a burst of joins sooner, and stalls the running calls.
	pacedDemand    = 0.2
	startSpacing   = 12 * time.Millisecond
	startBurstTime = 100 * time.Millisecond
	// A node that needs more than all its CPU spaces them overloadSpacingFactor times as far.
	overloadSpacingFactor = 3
)

// startQueue paces the first media sessions of members. Their joins are acknowledged at once, and rejoins bypass it.
type startQueue struct {
	node    *Node
	members []*member
	timer   *eventloop.Timer
	// budgetTime is when the sessions so far will have been paid for.
	budgetTime eventloop.Time
}

func newStartQueue(node *Node) *startQueue {
	queue := &startQueue{node: node}
	queue.timer = node.loop.NewTimer(queue.startDue)
	return queue
}

func (q *startQueue) enqueue(m *member) {
	q.members = append(q.members, m)
	q.startDue()
}

func (q *startQueue) startDue() {
	n, now := q.node, q.node.loop.Now()
	for ; len(q.members) > 0; q.members = q.members[1:] {
		if dueTime := q.budgetTime.Add(-startBurstTime); now < dueTime && n.workers.cpuDemand > pacedDemand {
			q.timer.SetAt(dueTime)
			n.handleSurge()
			return
		}
		m := q.members[0]
		q.members[0] = nil
		// A detached member is queued again when it attaches.
		if r := m.room; !r.isClosed && r.members.Get(m.state.Record.ID) == m && m.attachment != nil && m.getSession() == nil {
			spacing := startSpacing / time.Duration(n.config.Workers.GetCount())
			if n.workers.cpuDemand > 1 {
				spacing *= overloadSpacingFactor
			}
			q.budgetTime = min(max(q.budgetTime, now), now.Add(startBurstTime)).Add(spacing)
			m.startSession()
		}
	}
}

func (n *Node) handleSurge() {
	if n.config.HandleSurge != nil {
		n.config.HandleSurge()
	}
}
