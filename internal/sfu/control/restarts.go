package control

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/session"
)

const (
	// ICE restarts are restartSpacing apart on a node with one worker, and closer
	// with more, down to minRestartSpacing. Each moves about 80 KB of SDP. Sent at
	// once after a takeover, they delay heartbeat replies enough to cause the next one.
	restartSpacing    = 16 * time.Millisecond
	minRestartSpacing = 2 * time.Millisecond
)

// restartQueue paces the ICE restarts of a node, in the order of their requests.
type restartQueue struct {
	node     *Node
	sessions []*session.Session
	timer    *eventloop.Timer
	nextTime eventloop.Time
}

func newRestartQueue(node *Node) *restartQueue {
	queue := &restartQueue{node: node}
	queue.timer = node.loop.NewTimer(queue.startNext)
	return queue
}

func (q *restartQueue) enqueue(s *session.Session) {
	q.sessions = append(q.sessions, s)
	q.timer.SetNoLaterThan(q.nextTime)
}

func (q *restartQueue) getSpacing() time.Duration {
	return max(minRestartSpacing, restartSpacing/time.Duration(q.node.config.Workers.GetCount()))
}

// startNext starts one restart however late it runs, so a busy loop lowers the rate.
func (q *restartQueue) startNext() {
	for hasStarted := false; !hasStarted && len(q.sessions) > 0; q.sessions = q.sessions[1:] {
		s := q.sessions[0]
		q.sessions[0] = nil
		if hasStarted = s.RestartIfNeeded(); hasStarted {
			q.nextTime = q.node.loop.Now().Add(q.getSpacing())
		}
	}
	if len(q.sessions) > 0 {
		q.timer.SetAt(q.nextTime)
	}
}
