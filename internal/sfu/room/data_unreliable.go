package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A room relays unreliable messages to maxUnreliableRate recipients a second, and to those of unreliableBurst at
	// once. A higher rate takes more of the loop from the other rooms.
	maxUnreliableRate = 100_000
	unreliableBurst   = 200 * time.Millisecond
)

// unreliableData is a room's state for the messages that bypass the store.
type unreliableData struct {
	// idleTime is when the relayed messages no longer count toward maxUnreliableRate.
	idleTime     eventloop.Time
	relayedBytes int
}

// relayUnreliable sends message to its connected recipients.
func (r *Room) relayUnreliable(message protocol.Data) {
	state, now := &r.data.unreliable, r.loop.Now()
	if state.idleTime.Sub(now) > unreliableBurst {
		return
	}
	var recipients []*Member
	if len(message.To) == 0 {
		recipients = r.members.ListValues()
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(message.To))) {
		recipients = append(recipients, r.members.Get(id))
	}
	state.idleTime = max(state.idleTime, now).Add(time.Duration(len(recipients)) * time.Second / maxUnreliableRate)
	state.relayedBytes += datalog.GetSize(&message)
	recipients = slices.DeleteFunc(recipients, func(m *Member) bool { return m == nil || m.state.Record.ID == message.From })
	message.Sequence, message.FirstPending, message.AcceptsRefusal = 0, 0, false
	gatewaylink.SendUnreliable(listConnections(recipients), &message)
}

// getRelayedBytes returns the size of all messages that this owner has released to its clients.
func (r *Room) getRelayedBytes() int {
	if r.data.log == nil {
		return r.data.unreliable.relayedBytes
	}
	return r.data.unreliable.relayedBytes + r.data.log.GetDeliveredBytes()
}
