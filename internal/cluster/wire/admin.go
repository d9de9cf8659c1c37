package wire

import (
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// AdminAction is the type of an AdminRequest.
type AdminAction uint8

// The actions. AdminDrain and AdminListTakeovers address a node; the others a room's owner.
const (
	AdminMute AdminAction = iota + 1
	AdminRemove
	AdminEndRoom
	AdminGetStats
	AdminDrain
	AdminListTakeovers
	// AdminFindJoin fails with ErrorNotFound unless the room has accepted the join with Identity and RequestID.
	AdminFindJoin
	// AdminCancelJoin removes the member of the join with Identity and RequestID, if there is one, and refuses its later attempts.
	AdminCancelJoin
)

// AdminRequest is an operator's request. Each action is idempotent.
type AdminRequest struct {
	ID       uint64
	Action   AdminAction
	Room     string
	Epoch    profile.Epoch
	MemberID protocol.MemberID
	// Sources are those that AdminMute turns off.
	Sources protocol.Publishing
	// Identity is that of the member, or empty from an older program.
	Identity, RequestID string
	// WallTime is when the gateway received the request, so that a repeated AdminRemove revokes no later token.
	WallTime eventloop.Time
	// RosterVersion is the version that the gateway read after it received the request, or 0 from an older program.
	// The changes of an earlier delivery of AdminMute or AdminEndRoom follow it in the log.
	RosterVersion uint64
	// NeedsCoverage asks AdminListTakeovers for the Coverage instead. An older program
	// then answers at once without it, whereas it would not answer a new action.
	NeedsCoverage bool
	// IsAbsenceCheck makes AdminGetStats confirm, as AdminRemove does, that no node serves
	// the former member with MemberID, or any if that is 0. An older program answers ErrorNotFound.
	IsAbsenceCheck bool
}

// AdminReply answers the AdminRequest with the same ID.
type AdminReply struct {
	ID        uint64
	Error     *protocol.Error
	Stats     MemberStats
	Takeovers []Takeover
	Coverage  *Coverage
}

// NewCancelledError returns the reply to a committed cancellation, and to each later attempt of its join.
func NewCancelledError() *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorLeft, IsFatal: true, LeaveReason: protocol.LeaveRequested, Message: "the join is cancelled"}
}

// Coverage counts the members of a node's rooms that have media, and those of them to whom a standby has a checked path.
type Coverage struct {
	MediaCount     int `json:"mediaCount"`
	ProtectedCount int `json:"protectedCount"`
}

// MemberStats explains one member's connection.
type MemberStats struct {
	// IsAttached means that the member has a signalling connection.
	IsAttached bool `json:"attached"`
	// IsMediaConnected means that the member's media path to the owner works.
	IsMediaConnected bool `json:"mediaConnected"`
	// IsProtected means that the standby has a checked path to the member.
	IsProtected bool                       `json:"protected"`
	Media       forwarder.ParticipantStats `json:"media"`
}

// Takeover records that a node became the owner of a room.
type Takeover struct {
	Time          eventloop.Time `json:"time"`
	Room          string         `json:"room"`
	Epoch         profile.Epoch  `json:"epoch"`
	PreviousOwner string         `json:"previousOwner"`
	IsPlanned     bool           `json:"planned"`
}
