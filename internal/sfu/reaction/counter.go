// Package reaction sums a room's reactions, so that each member receives a bounded number of messages.
package reaction

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// BatchInterval spaces a room's messages. A shorter one delays reactions less, and costs each member more messages.
	BatchInterval = 250 * time.Millisecond
	// MaxKinds bounds one message. Reactions of further kinds are dropped.
	MaxKinds = 16
	// MaxAttributedRoomSize is the largest room whose messages name the senders.
	MaxAttributedRoomSize = 50
)

// Counter holds the reactions that wait for the next message.
type Counter struct {
	loop     *eventloop.Loop
	send     func(*protocol.Reactions)
	counts   []protocol.ReactionCount
	nextTime eventloop.Time
}

// NewCounter returns a Counter that passes each message to send.
func NewCounter(loop *eventloop.Loop, send func(*protocol.Reactions)) *Counter {
	return &Counter{loop: loop, send: send}
}

// AddReaction counts one of kind, in a room of memberCount. The first after a pause leaves without delay.
func (c *Counter) AddReaction(kind string, senderID protocol.MemberID, memberCount int) {
	if len(c.counts) == 0 {
		c.loop.RunAfter(max(0, c.nextTime.Sub(c.loop.Now())), c.sendCounts)
	}
	index := slices.IndexFunc(c.counts, func(count protocol.ReactionCount) bool { return count.Kind == kind })
	if index < 0 {
		if index = len(c.counts); index == MaxKinds {
			return
		}
		c.counts = append(c.counts, protocol.ReactionCount{Kind: kind})
	}
	count := &c.counts[index]
	if count.Count++; memberCount <= MaxAttributedRoomSize && !slices.Contains(count.From, senderID) {
		count.From = append(count.From, senderID)
	}
}

func (c *Counter) sendCounts() {
	message := &protocol.Reactions{Counts: c.counts}
	c.counts, c.nextTime = nil, c.loop.Now().Add(BatchInterval)
	c.send(message)
}
