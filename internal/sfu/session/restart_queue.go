package session

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// ICE restarts are restartSpacing apart on a node with one worker, and closer
	// with more, down to minRestartSpacing. Each moves up to 80 KB of SDP. Sent at
	// once after a takeover, they delay all other work of the control loop.
	restartSpacing    = 16 * time.Millisecond
	minRestartSpacing = 2 * time.Millisecond
	// restartInterval spaces the ICE restarts for a client that a standby cannot reach.
	restartInterval = 15 * time.Second
	// A client that has not reached this node within connectTimeout tries the standbys too, which shows who is at fault.
	// Half of it suffices while no other client reaches this node either.
	connectTimeout = 1500 * time.Millisecond
	// TakeoverRestartDelay keeps the ICE restart of a protected client clear of the keyframes after a takeover.
	TakeoverRestartDelay = 500 * time.Millisecond
)

// AddStandbys queues the ICE restart that adds the room's standbys to the session, if it is due and possible.
func (n *Negotiator) AddStandbys() {
	if n.needsRestart() {
		n.config.Restarts.enqueue(n)
	}
}

func (n *Negotiator) needsRestart() bool {
	current, now := n.current, n.config.Loop.Now()
	if !n.HasSession() || !n.host.IsAttached() {
		return false
	}
	// A client ignores an inherited offer if another owner has sent it a later one.
	isOfferObsolete := n.member.Session.GenerationJump > 0 && now.Sub(current.takeoverTime) >= standbyHoldTimeout
	if n.member.Session.ICE.RemoteUsername == "" && !isOfferObsolete {
		return false
	}
	isConnected := n.IsPathAlive() && current.isNominated && n.member.Session.Replica != nil
	age := now.Sub(current.restartTime)
	isUnreached := age >= connectTimeout && !n.IsPathAlive() && n.member.Session.Replica == nil ||
		age >= connectTimeout/2 && n.config.IsMediaSilent()
	if !isConnected && !isUnreached {
		return false
	}
	standbys := n.host.ListStandbys()
	isProtected := slices.ContainsFunc(standbys, func(standby Standby) bool { return standby.IsLive && standby.CanReach })
	if isProtected && now.Sub(current.takeoverTime) < TakeoverRestartDelay {
		return false
	}
	// The previous owner may have restarted ICE while it was cut off. The client's checks then fail here.
	if n.member.Session.GenerationJump > 0 {
		return true
	}
	mayRetry := now.Sub(current.restartTime) >= restartInterval
	return slices.ContainsFunc(standbys, func(standby Standby) bool {
		return standby.IsLive && (!n.isListed(standby) || !standby.HasChecked && mayRetry)
	})
}

// RestartQueue paces the ICE restarts by which a node adds standbys, in the order of their requests.
type RestartQueue struct {
	loop     *eventloop.Loop
	spacing  time.Duration
	entries  []queueEntry
	timer    *eventloop.Timer
	nextTime eventloop.Time
}

type queueEntry struct {
	negotiator *Negotiator
	session    *localState
}

// NewRestartQueue returns the queue of a node with workerCount media workers.
func NewRestartQueue(loop *eventloop.Loop, workerCount int) *RestartQueue {
	queue := &RestartQueue{loop: loop, spacing: max(minRestartSpacing, restartSpacing/time.Duration(workerCount))}
	queue.timer = loop.NewTimer(queue.startNext)
	return queue
}

// GetLength returns the number of sessions that wait.
func (q *RestartQueue) GetLength() int { return len(q.entries) }

func (q *RestartQueue) enqueue(n *Negotiator) {
	if !n.current.isQueued {
		n.current.isQueued, q.entries = true, append(q.entries, queueEntry{n, n.current})
		q.timer.SetNoLaterThan(q.nextTime)
	}
}

// startNext starts one restart however late it runs, so a busy loop lowers the rate.
func (q *RestartQueue) startNext() {
	for len(q.entries) > 0 {
		entry := q.entries[0]
		q.entries[0], q.entries = queueEntry{}, q.entries[1:]
		entry.session.isQueued = false
		if entry.negotiator.current == entry.session && entry.negotiator.needsRestart() {
			entry.negotiator.restartICE(standbyHoldTimeout)
			q.nextTime = q.loop.Now().Add(q.spacing)
			break
		}
	}
	if len(q.entries) > 0 {
		q.timer.SetAt(q.nextTime)
	}
}
