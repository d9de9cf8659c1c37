package wire

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// AdminAction is the type of an AdminRequest.
type AdminAction uint8

// The actions. AdminDrain and AdminInspectNode address a node; the others a room's owner.
const (
	AdminMute AdminAction = iota + 1
	AdminRemove
	AdminEndRoom
	AdminGetStats
	AdminDrain
	AdminInspectNode
	// AdminCommand includes AdminMute and AdminRemove, which gateways of the previous release send.
	AdminCommand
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
	// Command is that of AdminCommand, for the member with MemberID.
	Command protocol.Command
	// Query is for AdminInspectNode. The zero value asks for the node's takeovers.
	Query NodeQuery
	// ReplyAddress is that of the gateway, in a request that the room's owner passes on to a section.
	ReplyAddress string
}

// AdminReply answers the AdminRequest with the same ID.
type AdminReply struct {
	ID        uint64
	Error     *protocol.Error
	Stats     MemberStats
	Takeovers []Takeover
	// Report answers Query. It is nil from an older program.
	Report *NodeReport
}

// MemberStats explains one member's connection.
type MemberStats struct {
	// IsAttached means that the member has a signalling connection.
	IsAttached bool `json:"attached"`
	// IsMediaConnected means that the member's media path to the owner works.
	IsMediaConnected bool `json:"mediaConnected"`
	// IsVideoOff means that the member publishes no video, without which the uplink's capacity is not measured.
	IsVideoOff bool `json:"videoOff"`
	// IsProtected means that the standby has a checked path to the member.
	IsProtected bool       `json:"protected"`
	Media       MediaStats `json:"media"`
}

// Takeover records that a node became the owner of a room.
type Takeover struct {
	Time          eventloop.Time `json:"time"`
	Room          string         `json:"room"`
	Epoch         profile.Epoch  `json:"epoch"`
	PreviousOwner string         `json:"previousOwner"`
	IsPlanned     bool           `json:"planned"`
}
