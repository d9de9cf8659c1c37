package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Only the clients connect the two sides of a partition. An owner that loses them to a standby therefore marks their resume tokens.
// A standby that gets such a token, and cannot claim, sends every client to another gateway for a while, so that reclaimClients finds them all.
const (
	// recallPeriod lets a client try several gateways. If the owner does not take the clients back, they have no signalling for that long.
	recallPeriod = 4 * time.Second
	// recallMemory is how long after the start of that period the clients' departure means that it has.
	recallMemory = 3 * recallPeriod
)

// recall is the state of a room that was taken from an owner which is known to be running.
type recall struct {
	isRequested bool
	// hasSeenToken means that a marked resume token has arrived. Without one, no other node is known to take a room that this one yields.
	hasSeenToken bool
	// startTime is 0 before the period, and senders are the members whose media arrived then.
	startTime eventloop.Time
	senders   []*member
}

// isRecalling reports whether the room's clients must try the previous owner's gateways.
func (r *room) isRecalling() bool {
	return r.writer == nil && r.recall.startTime != 0 && r.node.loop.Now().Sub(r.recall.startTime) < recallPeriod
}

func (r *room) advanceRecall() {
	state, now := &r.recall, r.node.loop.Now()
	if r.isClosed || r.writer != nil || !state.isRequested || now.Sub(r.takeoverTime) < reclaimDelay+departureDelay {
		return
	}
	if state.startTime == 0 {
		state.startTime = now
		for _, m := range r.members.ListValues() {
			if m.isSendingMedia() {
				state.senders = append(state.senders, m)
			}
		}
		r.redirectMembers()
	}
	departedCount := 0
	for _, m := range state.senders {
		if m.session != nil && m.session.isOffline {
			departedCount++
		}
	}
	if state.hasSeenToken && now.Sub(state.startTime) < recallMemory && 2*departedCount > len(state.senders) {
		r.yieldOwnership(roster.Grant{})
	}
}
