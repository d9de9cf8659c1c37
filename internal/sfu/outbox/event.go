package outbox

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/protocol"
)

// EventKind is the type of a Event.
type EventKind string

// The kinds of Event. A room starts with its first member and ends when it has none.
const (
	EventRoomStarted   EventKind = "room-started"
	EventRoomEnded     EventKind = "room-ended"
	EventRoomUpdated   EventKind = "room-updated"
	EventMemberJoined  EventKind = "member-joined"
	EventMemberUpdated EventKind = "member-updated"
	EventMemberLeft    EventKind = "member-left"
)

// Event is one committed event. RosterVersion orders the events of a room.
type Event struct {
	// ID is the same whichever owner delivers the event.
	ID            string    `json:"-"`
	Kind          EventKind `json:"kind"`
	Room          string    `json:"room"`
	RosterVersion uint64    `json:"rosterVersion"`
	// Generation is the store's. A RosterVersion can repeat in another one.
	Generation string    `json:"generation"`
	Time       time.Time `json:"time"`
	// Member is nil for the room's own events.
	Member *protocol.Member     `json:"member,omitempty"`
	Reason protocol.LeaveReason `json:"reason,omitempty"`
	// RoomState is set in EventRoomUpdated.
	RoomState protocol.RoomState `json:"roomState,omitzero"`
	// Call is set for EventMemberLeft, unless the record was lost with its nodes.
	Call *calls.Summary `json:"call,omitempty"`
}

// RetryAfterError is a failed delivery whose receiver has asked for no further attempt within Delay.
type RetryAfterError struct {
	Cause error
	Delay time.Duration
}

func (e *RetryAfterError) Error() string { return e.Cause.Error() }

// Counters count events by their outcome.
type Counters struct {
	Delivered uint64
	// Dropped counts the events that were refused with a final status, or whose retries ended.
	Dropped uint64
}
