package wire

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/protocol"
)

// SectionState is what the owner of one section tells the others, through the owner of section 0.
type SectionState struct {
	relay.Section
	// Owner is zero for a section that has not been heard from.
	Owner            roster.Grant
	StandbyAddresses []string
}

// SectionDirectory has the states of a room's sections, in index order. It is immutable.
type SectionDirectory struct{ States []SectionState }

// SectionFeed goes from the owner of section 0 to that of another section, after each change and several times a
// second. The next one makes up for a lost one.
type SectionFeed struct {
	// Name is that of the recipient's section.
	Name string
	// Directory is whole if DirectoryBase is 0. Otherwise it has section 0, and the states that have changed since that version.
	Directory                       *SectionDirectory
	DirectoryBase, DirectoryVersion uint64
	Speakers                        protocol.Speakers
	// Position is zero until the sender's claim has committed.
	Position roster.FeedPosition
	// Roster is nil if the recipient has been sent that of Position.
	Roster *SectionRoster
	// Restrictions are stored, and are part of the roster at Position. They await their enforcement.
	Restrictions []SectionRestriction
	// AcknowledgedIDs are former members whose clients have lately requested or acknowledged their leaves.
	AcknowledgedIDs []protocol.MemberID
}

// SectionRoster is the committed members of one section, and the joins whose commit is in progress.
type SectionRoster struct {
	// Records is in ID order.
	Records []roster.Record
	// Mutes are the room's. Records includes them.
	Mutes roster.RoomMutes
	// Attempts covers the members that have a void resume token.
	Attempts []roster.Attempts
	// Leaves covers the former members that the section may still have, as far as the writer knows them.
	Leaves []SectionLeave
}

// SectionLeave is the reason of a member's leave in the room's roster.
type SectionLeave struct {
	MemberID protocol.MemberID
	Reason   protocol.LeaveReason
}

// SectionRestriction is an enforcement.Restriction without its version, since each section has its own.
type SectionRestriction struct {
	// ID is unique in the cluster.
	ID uint64
	// MemberIDs omits the members whose clients have acknowledged the restriction.
	MemberIDs      []protocol.MemberID
	Identities     []string
	CoversEveryone bool
}

// SectionStatus goes from the owner of a section to that of section 0, as often as a SectionFeed.
type SectionStatus struct {
	Room  string
	State SectionState
	// Position is that of the latest roster that this owner has accepted, or zero.
	Position roster.FeedPosition
	// DirectoryVersion is that of the latest directory that this owner has accepted, which came from DirectoryOwner.
	DirectoryOwner   roster.Grant
	DirectoryVersion uint64
	// Capacity is the number of members that the section's node admits to it, the present ones included.
	Capacity int
	// IsSettled means that Position is committed, and that no node may serve a member that it lacks.
	IsSettled bool
	// AbsentIDs is sorted. These members have neither signalling nor media at the section.
	AbsentIDs []protocol.MemberID
	// HasRecorderMedia means that the room's recorder is in the section, and receives its media.
	HasRecorderMedia bool
	// Answers covers the restrictions of the latest SectionFeed that the section has stored.
	Answers []SectionAnswer
}

// SectionAnswer is the state of the SectionRestriction with ID in one section.
type SectionAnswer struct {
	ID          uint64
	Enforcement Enforcement
}

// RelayProbe asks a node to send one datagram with Route to Address. It accompanies a Heartbeat, its reply or a RelayTest.
type RelayProbe struct {
	Address netip.AddrPort
	Route   relay.Route
	// DatagramAge is the time since the sender has last received one from the recipient.
	DatagramAge time.Duration
}

// RelayTest tests paths on demand. It has either a Probe or Destinations.
type RelayTest struct {
	IsReply bool
	// Probe tests the path between the sender and the recipient.
	Probe *RelayProbe
	// Destinations are the cluster addresses to which the recipient tests its paths. A reply lists those that work.
	Destinations []string
}

// MaySend reports whether the member has turned a source on, whether or not it is connected.
func (s *MemberState) MaySend() bool {
	return s.GetEffectiveRecord().Publishing != protocol.Publishing{} && !s.Record.IsSignallingOnly && !s.IsLeaving
}
