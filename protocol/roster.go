package protocol

import "fmt"

// MemberID identifies one roster entry of a room. It is never 0. RTP packets
// name their source by it, as the CSRC.
type MemberID uint32

// Rights are what a token permits within its room.
type Rights struct {
	CanPublish   bool `json:"publish"`
	CanSubscribe bool `json:"subscribe"`
	CanSendData  bool `json:"data"`
	// IsHost permits each Command.
	IsHost bool `json:"host,omitempty"`
}

// HasAny reports whether some right is set. A member without any receives nothing of the meeting.
func (r Rights) HasAny() bool { return r != Rights{} }

// Publishing lists the sources that a member has turned on.
type Publishing struct {
	Microphone bool `json:"microphone"`
	Camera     bool `json:"camera"`
	Screen     bool `json:"screen"`
}

// Member is one roster entry. A join with an identity that is already present
// replaces the older entry.
type Member struct {
	ID         MemberID   `json:"id"`
	Identity   string     `json:"identity"`
	Name       string     `json:"name,omitempty"`
	Publishing Publishing `json:"publishing"`
}

// ChangeKind is the type of a RosterChange.
type ChangeKind string

// The kinds of RosterChange.
const (
	ChangeJoin   ChangeKind = "join"
	ChangeUpdate ChangeKind = "update"
	ChangeLeave  ChangeKind = "leave"
)

// LeaveReason says why a member left the roster.
type LeaveReason string

// The reasons for a ChangeLeave.
const (
	LeaveRequested LeaveReason = "requested"
	LeaveTimeout   LeaveReason = "timeout"
	LeaveReplaced  LeaveReason = "replaced"
	LeaveRemoved   LeaveReason = "removed"
	LeaveRoomEnded LeaveReason = "room-ended"
	// LeaveRosterLost is only in an Error. The store has lost the member's entry, or was restored from an earlier backup.
	LeaveRosterLost LeaveReason = "roster-lost"
)

// NewLeftError returns the fatal Error that tells member id why it is not in the roster.
func NewLeftError(id MemberID, reason LeaveReason) *Error {
	return &Error{Code: ErrorLeft, IsFatal: true, LeaveReason: reason, Message: fmt.Sprintf("member %d is no longer in the room: %s", id, reason)}
}

// RosterChange is one committed change. Versions are consecutive within a room.
type RosterChange struct {
	Version uint64      `json:"version"`
	Kind    ChangeKind  `json:"kind"`
	Member  Member      `json:"member"`
	Reason  LeaveReason `json:"reason,omitempty"`
}

// RosterChanges carries changes in version order. A client skips versions that
// it has applied, and sends Sync when it sees a gap.
type RosterChanges struct {
	Changes []RosterChange `json:"changes"`
}
