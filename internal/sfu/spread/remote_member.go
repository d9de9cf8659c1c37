package spread

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// statusLifetime is how long a section's report of absent members counts.
const statusLifetime = 3 * time.Second

// remoteMember is the room.Media of a member in a further section, whose gateway negotiates its sessions there.
type remoteMember struct {
	section *remoteSection
	state   *wire.MemberState
	// record and minToken are those of the section's latest revision.
	record   roster.Record
	minToken uint32
}

// AddMember returns the media side of a member with record, whose section is not 0. Its state is set after the call.
func (h *Hub) AddMember(record *roster.Record, entry *room.Member) room.Media {
	m := &remoteMember{section: h.getSection(record.Section), state: entry.GetState()}
	m.section.members.Put(record.ID, m)
	m.section.lacksPublisher = false
	m.section.startRevision()
	return m
}

func (s *remoteSection) startRevision() {
	s.revision = s.hub.allocateRevision()
	s.markChanged()
}

func (s *remoteSection) buildRoster() *wire.SectionRoster {
	built := &wire.SectionRoster{Records: make([]roster.Record, 0, s.members.GetCount()), Mutes: s.hub.Roster.GetMutes()}
	for m := range s.members.IterateValues() {
		state := m.state
		built.Records = append(built.Records, state.Record)
		if state.MinTokenAttempt > 0 {
			built.Attempts = append(built.Attempts,
				roster.Attempts{MemberID: state.Record.ID, Latest: state.Attempt, MinToken: state.MinTokenAttempt})
		}
	}
	for _, each := range s.unsettledLeaves {
		if s.status == nil || s.status.Position.Epoch != s.hub.Grant.Epoch || each.revision > s.status.Position.Revision {
			built.Leaves = append(built.Leaves, each.SectionLeave)
		}
	}
	// The section stores a join while the room does, so that first media waits for one commit instead of two. No
	// gateway attaches the member before the room's commit, and a later writer's feed removes one that never had it.
	writer := s.hub.Roster.GetWriter()
	for version := writer.Committed.GetVersion() + 1; version <= writer.Staged.GetVersion(); version++ {
		if record := writer.Staged.GetMember(protocol.MemberID(version)); record != nil && record.Section == s.index &&
			writer.Committed.FindIdentity(record.Identity) == 0 {
			built.Records = append(built.Records, *record)
		}
	}
	return built
}

func (s *remoteSection) hasPublisher() bool {
	if s.lacksPublisher {
		return false
	}
	for m := range s.members.IterateValues() {
		if m.state.MaySend() {
			return true
		}
	}
	s.lacksPublisher = true
	return false
}

func (m *remoteMember) Update() {
	m.section.lacksPublisher = false
	if m.record != m.state.Record || m.minToken != m.state.MinTokenAttempt {
		m.record, m.minToken = m.state.Record, m.state.MinTokenAttempt
		m.section.startRevision()
	}
}

func (m *remoteMember) Remove() {
	m.section.members.Delete(m.state.Record.ID)
	m.section.startRevision()
	m.section.recordLeave(&m.state.Record)
}

// IsConnected is true while the section is silent, since only its owner can tell.
func (m *remoteMember) IsConnected() bool {
	s := m.section
	if s.isSilent(s.hub.loop.Now(), statusLifetime) {
		return true
	}
	_, isAbsent := slices.BinarySearch(s.status.AbsentIDs, m.state.Record.ID)
	return !isAbsent
}

// HasRecorderMedia implements room.RecorderMedia.
func (m *remoteMember) HasRecorderMedia() bool {
	return !m.section.isSilent(m.section.hub.loop.Now(), statusLifetime) && m.section.status.HasRecorderMedia
}

// HandleAttach names the section's owner to the member's gateway, whose own lookup would wait for the store.
func (m *remoteMember) HandleAttach(*wire.Attach) {
	if s := m.section; !s.isSilent(s.hub.loop.Now(), suspicionTimeout) {
		s.hub.service.Send(m.state.GatewayAddress, &wire.Envelope{Location: &wire.Location{Room: s.getName(), Owner: s.state.Owner}})
	}
}

// IsSettled is true because the answer to a resume delays no signalling at the section for long.
func (*remoteMember) IsSettled(uint64) bool { return true }

func (*remoteMember) IsOfLaterOwner(uint64) bool                 { return false }
func (*remoteMember) HandleRequest(*protocol.ClientMessage) bool { return false }
func (*remoteMember) QueryStats(done func(wire.MemberStats))     { done(wire.MemberStats{}) }
func (*remoteMember) End()                                       {}
func (*remoteMember) RunTick()                                   {}
func (*remoteMember) HandleReturn()                              {}
func (*remoteMember) HandleConfirmation()                        {}
func (*remoteMember) HandleDetach()                              {}
