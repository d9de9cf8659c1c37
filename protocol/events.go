package protocol

import "time"

// RoomEventKind is the type of a RoomEvent.
type RoomEventKind string

// The kinds of RoomEvent. A room starts with its first member and ends when it has none.
const (
	EventRoomStarted   RoomEventKind = "room-started"
	EventRoomEnded     RoomEventKind = "room-ended"
	EventMemberJoined  RoomEventKind = "member-joined"
	EventMemberUpdated RoomEventKind = "member-updated"
	EventMemberLeft    RoomEventKind = "member-left"
)

// RoomEvent is the body of a webhook. RosterVersion orders the events of a room.
type RoomEvent struct {
	// ID is the same in every delivery of the event, by any node.
	ID            string        `json:"id"`
	Kind          RoomEventKind `json:"kind"`
	Room          string        `json:"room"`
	RosterVersion uint64        `json:"rosterVersion"`
	Time          time.Time     `json:"time"`
	// Member is nil for the room's own events.
	Member *Member     `json:"member,omitempty"`
	Reason LeaveReason `json:"reason,omitempty"`
	// Quality is set in member-left, unless every node that had it stopped before the delivery.
	Quality *CallQuality `json:"quality,omitempty"`
}
