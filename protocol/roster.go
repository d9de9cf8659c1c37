package protocol

import (
	"fmt"
	"strings"
)

// MemberID identifies one roster entry of a room. It is never 0. RTP packets
// name their source by it, as the CSRC.
type MemberID uint32

// Rights are what a token permits within its room.
type Rights struct {
	CanPublish   bool `json:"publish"`
	CanSubscribe bool `json:"subscribe"`
	CanSendData  bool `json:"data"`
	// IsHost permits the commands that act on the room or on other members.
	IsHost bool `json:"host,omitempty"`
}

// HasAny reports whether some right is set. A member without any receives nothing of the meeting.
func (r Rights) HasAny() bool { return r != Rights{} }

// Union returns the rights that are set in r or in other.
func (r Rights) Union(other Rights) Rights {
	return Rights{r.CanPublish || other.CanPublish, r.CanSubscribe || other.CanSubscribe, r.CanSendData || other.CanSendData, r.IsHost || other.IsHost}
}

// Subtract returns the rights that are set in r and not in other.
func (r Rights) Subtract(other Rights) Rights {
	return Rights{r.CanPublish && !other.CanPublish, r.CanSubscribe && !other.CanSubscribe, r.CanSendData && !other.CanSendData, r.IsHost && !other.IsHost}
}

// ParseRights returns the rights with names, which are those of their JSON fields in any case.
func ParseRights(names []string) (rights Rights, err error) {
	fields := map[string]*bool{"publish": &rights.CanPublish, "subscribe": &rights.CanSubscribe, "data": &rights.CanSendData, "host": &rights.IsHost}
	for _, name := range names {
		field := fields[strings.ToLower(strings.TrimSpace(name))]
		if field == nil {
			return Rights{}, fmt.Errorf("rights has %q, expected publish, subscribe, data or host", name)
		}
		*field = true
	}
	return rights, nil
}

// GetDefaultRights returns every right except IsHost.
func GetDefaultRights() Rights {
	return Rights{CanPublish: true, CanSubscribe: true, CanSendData: true}
}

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
	// IsHost and MissingRights are the member's difference from GetDefaultRights, so that they cost most entries nothing.
	IsHost        bool   `json:"host,omitempty"`
	MissingRights Rights `json:"missingRights,omitzero"`
	// IsWaiting means that the member is in the waiting room. Its rights apply from its admission. Among the clients, only hosts have the entry.
	IsWaiting bool `json:"waiting,omitempty"`
	// IsAudience means that no other client has the entry. The server API and webhooks do.
	IsAudience bool `json:"audience,omitempty"`
	// BlockedSources are those that the member cannot turn on.
	BlockedSources Publishing `json:"blockedSources,omitzero"`
	// HandVersion is the roster version at which the member raised its hand, or 0 if that is down.
	HandVersion uint64     `json:"handVersion,omitempty"`
	Attributes  Attributes `json:"attributes,omitzero"`
}

// GetListedRights returns the rights that the entry shows.
func (m Member) GetListedRights() Rights {
	return GetDefaultRights().Subtract(m.MissingRights).Union(Rights{IsHost: m.IsHost})
}

// RoomState is what hosts and the server API have set for the present meeting.
type RoomState struct {
	// Version is the roster version of the latest change, or 0 if there was none.
	Version uint64 `json:"version,omitempty"`
	// IsLocked refuses each join, except those of hosts and of identities that return.
	IsLocked bool `json:"locked,omitempty"`
	// HasWaitingRoom makes such a join wait for its admission.
	HasWaitingRoom bool `json:"waitingRoom,omitempty"`
	// BlockedSources are blocked for each member who joins, except a host.
	BlockedSources Publishing `json:"blockedSources,omitzero"`
	Attributes     Attributes `json:"attributes,omitzero"`
	// RecordingVersion is the roster version at which the recording was started, or 0 if none is on. While the roster
	// has no recorder, that recording is interrupted.
	RecordingVersion uint64 `json:"recordingVersion,omitempty"`
	// IsRecorderStalled means that media does not reach the recorder. The recording is then interrupted too.
	IsRecorderStalled bool `json:"recorderStalled,omitempty"`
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
	// LeaveAudience is only in the other clients' rosters. The member stays in the room, in its audience.
	LeaveAudience LeaveReason = "audience"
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
	// CommandSequence is that of the member's own ActionEnd, if that has caused its leave.
	CommandSequence uint32 `json:"commandSequence,omitempty"`
	// RevokesTokens marks a leave whose ActionEnd has also revoked the room's tokens.
	RevokesTokens bool `json:"revoked,omitempty"`
	// Room, unless it is zero, is the room's new state. Such a change is an update that leaves Member as it was.
	Room RoomState `json:"room,omitzero"`
}

// RosterChanges carries changes in version order. A client skips versions that
// it has applied, and sends Sync when it sees a gap.
type RosterChanges struct {
	Changes []RosterChange `json:"changes"`
	// Range, unless it is zero, covers versions that Changes omits because they concern only the audience or waiting guests. A client that has
	// reached Range.After applies Changes despite their gaps, and is then at Range.Through.
	Range VersionRange `json:"range,omitzero"`
	// Room, unless it is zero, is the room's state at Range.Through, which an omitted change has set.
	Room RoomState `json:"room,omitzero"`
}

// VersionRange holds the roster versions above After, up to and including Through.
type VersionRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}
