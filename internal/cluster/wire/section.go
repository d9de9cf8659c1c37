package wire

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/protocol"
)

// SectionState is what the owner of one section tells the others.
type SectionState struct {
	Index int
	// Owner is zero for a section that has not been heard from.
	Owner            roster.Grant
	StandbyAddresses []string
	// LastEpoch is the highest epoch of the standbys, or 0.
	LastEpoch profile.Epoch
	// HasSenders means that some member's media is expected. Senders lists those that have video.
	HasSenders bool
	Senders    []Sender
	// DurableVersion is the roster version that no takeover of the section can undo.
	DurableVersion uint64
	// IsFull means that the owner's node admits no further member.
	IsFull bool
}

// Sender is a member and the sources that it has turned on.
type Sender struct {
	MemberID   protocol.MemberID
	Publishing protocol.Publishing
	// IsInherited means that the member joined under an earlier owner of its section.
	IsInherited bool
	// HasOwnOutage means that the member's own link is out.
	HasOwnOutage bool
}

// SectionList holds the states of a room's sections, in index order.
type SectionList struct{ States []*SectionState }

// SectionUpdate goes from the owner of one section to the other sections of Room on the recipient's node,
// after each change and several times a second. It is whole, so the next one makes up for a lost one.
type SectionUpdate struct {
	Room  string
	State *SectionState
	// Roster is only from section 0.
	Roster *SectionRoster
	// Members is only for section 0.
	Members []MemberStatus
}

// SectionRoster is the committed roster, as far as it concerns the recipient.
type SectionRoster struct {
	Version     uint64
	MemberCount int
	// Sections lists all but section 0.
	Sections SectionList
	// Members lists the members of those sections whose owner is the recipient.
	Members []SectionMembers
}

// SectionMembers is the members of one section, in ID order.
type SectionMembers struct {
	Index   int
	Members []SectionMember
}

// SectionMember is the part of a MemberState that section 0 decides.
type SectionMember struct {
	Record    roster.Record
	Update    protocol.Update
	IsLeaving bool
}

// MemberStatus is the part of a MemberState that the member's section measures.
type MemberStatus struct {
	MemberID    protocol.MemberID
	IsConnected bool
	Quality     quality.Record
}

// SectionRelay carries media and demand between the sections of a room.
type SectionRelay struct {
	Room string
	// Incarnation is that of the sender, whose clock the batch uses.
	Incarnation uint64
	// Batch is encoded once for all its recipients, by wireconv.EncodeRelays.
	Batch []byte
}
