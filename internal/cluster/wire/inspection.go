package wire

import "github.com/curvato/steadycall/internal/media/profile"

// MaxMemberMatches bounds the result of a search, on each node and in total.
const MaxMemberMatches = 100

// NodeQuery selects the parts of a NodeReport.
type NodeQuery struct {
	// NeedsRooms selects Rooms, Sections and Gateways.
	NeedsRooms bool
	// SearchText selects Matches, unless it is empty.
	SearchText string
}

// NodeReport is a node's present state, read from its memory.
type NodeReport struct {
	Rooms []RoomReport
	// Sections describes the sections other than 0 that the node owns.
	Sections []RoomReport
	Gateways []GatewayReport
	// Matches holds the best MaxMemberMatches of MatchCount.
	Matches    []MemberMatch
	MatchCount int
}

// RoomReport describes a room that the node owns.
type RoomReport struct {
	Name string
	// Section is the part of the room that the other fields describe. The MemberCount of section 0 is that of the room.
	Section int
	Epoch   profile.Epoch
	// StandbyAddress is that of the first live standby, or empty.
	StandbyAddress string
	MemberCount    int
	// MediaCount counts the members who joined with media, and ProtectedCount those of them whom a standby reaches.
	MediaCount, ProtectedCount int
}

// GatewayReport describes a gateway that the node has heard recently.
type GatewayReport struct {
	Address         string
	IsUp            bool
	AttachmentCount int
}

// MemberMatch is a member whose name or identity matches a search.
type MemberMatch struct {
	Room, Identity, Name string
	IsExact              bool
}
