package replication

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// durabilityRetryInterval is how often a room that waits for an unreachable standby looks again.
const durabilityRetryInterval = 50 * time.Millisecond

// ownershipCheck tracks whether a standby that has stopped acknowledging may have taken the room, or still may.
// A store write that starts after its grant has expired rules both out.
type ownershipCheck struct {
	// dueTime is when that write may start for the replaced standbys, and startTime when the last committed one did.
	dueTime, startTime eventloop.Time
	isWriting          bool
	callbacks          []func()
}

// RunWhenDurable calls callback once every node that could take the room over has its present state.
func (g *Group) RunWhenDurable(callback func()) {
	g.RunAfterReplication(func(hasEveryAck bool) {
		check := &g.ownership
		// A standby that has recovered or been replaced since its failure needs another replication.
		isCurrent := hasEveryAck || g.FindLink((*Link).hasFailed) != nil
		if isCurrent && check.startTime >= g.getOwnershipDueTime() {
			callback()
			return
		}
		g.checkOwnership()
		check.callbacks = append(check.callbacks, callback)
		if len(check.callbacks) == 1 {
			g.config.Loop.RunAfter(durabilityRetryInterval, g.retryDurableCallbacks)
		}
	})
}

func (g *Group) retryDurableCallbacks() {
	callbacks := g.ownership.callbacks
	g.ownership.callbacks = nil
	if g.isClosed {
		return
	}
	g.RunWhenDurable(func() {
		for _, callback := range callbacks {
			callback()
		}
	})
}

func (g *Group) getOwnershipDueTime() eventloop.Time {
	dueTime := g.ownership.dueTime
	for _, link := range g.Links {
		dueTime = max(dueTime, g.getTakeoverDeadline(link))
	}
	return dueTime
}

// getTakeoverDeadline returns until when a failed standby may take the room unnoticed, or 0 if it cannot.
func (g *Group) getTakeoverDeadline(link *Link) eventloop.Time {
	switch peer := link.Peer; {
	case !peer.IsDown(StandbyTimeout) || link.isDeclined:
		return 0
	case !peer.IsClosed || !peer.WasClosedPromptly:
		return peer.AnsweredTime.Add(standbyHeartbeatInterval + GrantLifetime)
	case g.GetLiveStandby() != nil:
		return 0
	default:
		// Its process has exited, unless a firewall resets all of this node's connections.
		return peer.AnsweredTime
	}
}

// scheduleOwnershipCheck keeps the deadline of a standby that is being replaced. The write
// does not wait for a data message, by which time the store might be down.
func (g *Group) scheduleOwnershipCheck(replaced *Link) {
	loop := g.config.Loop
	if deadline := g.getTakeoverDeadline(replaced); deadline > loop.Now() {
		g.ownership.dueTime = max(g.ownership.dueTime, deadline)
		loop.RunAfter(deadline.Sub(loop.Now()), g.checkOwnership)
	}
}

func (g *Group) checkOwnership() {
	check, now := &g.ownership, g.config.Loop.Now()
	if g.isClosed || g.config.Room.Writer == nil || check.isWriting || now < g.getOwnershipDueTime() {
		return
	}
	check.isWriting = true
	g.config.Room.Writer.StageHeader()
	g.config.Room.Writer.RunAfterCommit(func() { check.isWriting, check.startTime = false, now })
}

// RunAfterRemoval calls callback once the staged leaves are committed, and every
// standby that could take over has applied them or has lost its grant.
func (g *Group) RunAfterRemoval(callback func()) {
	loop := g.config.Loop
	waitForExpiry := func(isAcknowledged bool) {
		delay := max(0, g.GrantExpiryTime.Sub(loop.Now()))
		if !isAcknowledged {
			delay = GrantLifetime
		}
		loop.RunAfter(delay, func() {
			// A new owner gets the request again from the gateway.
			if !g.isClosed || g.config.Room.IsEmpty() {
				callback()
			}
		})
	}
	// The write also proves that no later owner has the member.
	g.config.Room.Writer.StageHeader()
	g.config.Room.Writer.RunAfterCommit(func() { g.RunAfterReplication(waitForExpiry) })
}
