package wire

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// AdminTimeout is how long a gateway waits for an AdminRequest. It covers a takeover and a store election.
const AdminTimeout = 6 * time.Second

// AdminAction is the type of an AdminRequest.
type AdminAction uint8

// The actions. AdminDrain, AdminListTakeovers and AdminGetCoverage address a node; the others a room's owner.
const (
	AdminMute AdminAction = iota + 1
	AdminRemove
	AdminEndRoom
	AdminGetStats
	AdminDrain
	AdminListTakeovers
	AdminGetCoverage
	// AdminFindJoin fails with ErrorNotFound unless the room has accepted the join with Identity and RequestID,
	// or the latest member of Identity in the present meeting has PreviousID and PreviousRequestID, and has timed out.
	// The room then also refuses the attempts below Attempt.
	AdminFindJoin
	// AdminCancelJoin removes the member of the join with Identity and RequestID, if there is one, and refuses its later attempts.
	AdminCancelJoin
	AdminMuteAll
	// AdminRunCommand runs any command that has no action of its own.
	AdminRunCommand
	// AdminSendData delivers Data to the member with Identity, or to all if that is empty.
	AdminSendData
	// AdminSearchCalls addresses a node.
	AdminSearchCalls
	// AdminListRecordingRequests asks a node for its rooms that need a recorder.
	AdminListRecordingRequests
	// AdminLeave runs LastCommands, and removes the member with MemberID and RequestID. It is answered with an Error.
	AdminLeave
)

// AdminRequest is an operator's request. Each action is idempotent.
type AdminRequest struct {
	ID     uint64
	Action AdminAction
	Room   string
	Epoch  profile.Epoch
	// Sources are those that AdminMute or AdminMuteAll turns off.
	Sources protocol.Publishing
	// RevokesTokens makes AdminEndRoom revoke the tokens that every identity has at WallTime.
	RevokesTokens bool
	// Identity is that of the member.
	Identity, RequestID string
	// PreviousID and PreviousRequestID are from the ReturnToken of an AdminFindJoin.
	PreviousID        protocol.MemberID
	PreviousRequestID string
	// SearchText is that of AdminSearchCalls.
	SearchText string
	// WallTime is when the gateway received the request, so that a repeated AdminRemove revokes no later token.
	WallTime eventloop.WallTime
	// RosterVersion is the version that the gateway read after it received the request.
	// The changes of an earlier delivery of AdminMute or AdminEndRoom follow it in the log.
	RosterVersion uint64
	// WasEmpty means that the room had no members at RosterVersion.
	WasEmpty bool
	// Command is set in a request for a protocol.Command. If a member has sent it, RequestID is that of its join,
	// Attempt that of its connection, and Units the cost of its message.
	Command roster.CommandID
	Attempt uint32
	Units   int
	// Data has the Topic, Text and RequestID of AdminSendData. An earlier delivery's message follows DataIndex in the log.
	Data      protocol.Data
	DataIndex uint64
	// HasIdempotencyKey means that an earlier copy can precede RosterVersion and DataIndex.
	HasIdempotencyKey bool
	// CopyIndex counts the gateway's earlier copies of this request. Only the latest one's refusal is an answer, and
	// the owner stores that if there are others.
	CopyIndex uint32
	// MemberID and TokenAttempt are from the resume token of AdminLeave. The owner dates its LastCommands in the roster.
	MemberID     protocol.MemberID
	TokenAttempt uint32
	LastCommands []protocol.Command
}

var adminActions = map[protocol.CommandAction]AdminAction{
	protocol.ActionMute: AdminMute, protocol.ActionMuteAll: AdminMuteAll,
	protocol.ActionRemove: AdminRemove, protocol.ActionEnd: AdminEndRoom,
}

// NewCommandRequest returns the request that runs the command of id.
func NewCommandRequest(room string, id roster.CommandID) AdminRequest {
	return AdminRequest{
		Action: cmp.Or(adminActions[id.Command.Action], AdminRunCommand), Room: room,
		Identity: id.Command.Identity, Sources: id.Command.Sources, RevokesTokens: id.Command.RevokesTokens, Command: id,
	}
}

// GetRestrictedIdentity returns the identity from which the request takes something, or "" if that is everyone.
func (r *AdminRequest) GetRestrictedIdentity() string {
	if r.Command.Command.Action == protocol.ActionStopRecording {
		return protocol.RecorderIdentity
	}
	return r.Identity
}

// NewAbsenceError returns the answer to a request whose room or identity had no member at its RosterVersion.
func (r *AdminRequest) NewAbsenceError() *protocol.Error {
	message := fmt.Sprintf("room %q has no member with identity %q", r.Room, r.Identity)
	if r.WasEmpty || r.Identity == "" {
		message = fmt.Sprintf("room %q has no members", r.Room)
	}
	return &protocol.Error{Code: protocol.ErrorNotFound, Message: message}
}

// AdminReply answers the AdminRequest with the same ID.
type AdminReply struct {
	// ID and CopyIndex are those of the request.
	ID        uint64
	CopyIndex uint32
	Error     *protocol.Error
	Stats     MemberStats
	// Section, if it is not 0, has the member of an AdminGetStats, and must be asked instead.
	Section int
	// Enforcement means that a mute, removal or end is stored. Unless it IsEnforced, further replies can follow.
	Enforcement *Enforcement
	Takeovers   []Takeover
	// Invitation answers protocol.ActionInvite. The gateway adds the room and the identity.
	Invitation protocol.AccessClaims
	Coverage   *Coverage
	Matches    []calls.Match
	// Rooms answers AdminListRecordingRequests.
	Rooms []string
	// AudiencePage answers protocol.ActionListAudience.
	AudiencePage protocol.AudiencePage
}

// Enforcement is the state of a stored mute, removal or end.
type Enforcement = protocol.Enforcement

// NewHostRightError returns the refusal of a command whose sender is no host.
func NewHostRightError() *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorForbidden, Message: "the member does not have the host right"}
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
	Time          eventloop.WallTime `json:"time"`
	Room          string             `json:"room"`
	Section       int                `json:"section,omitzero"`
	Epoch         profile.Epoch      `json:"epoch"`
	PreviousOwner string             `json:"previousOwner"`
	IsPlanned     bool               `json:"planned"`
}

// NewSupersededError returns the refusal that sends a client to another gateway.
func NewSupersededError() *protocol.Error {
	return protocol.NewCutOffError("the room may have moved to a node that this gateway cannot reach")
}
