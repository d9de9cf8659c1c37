package section

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// senderCheckInterval is how late the clients may learn that every sender has connected.
const senderCheckInterval = 50 * time.Millisecond

// speakerList is what a room's clients are told about who speaks. After a
// takeover it lets them distinguish missing audio from a pause in the conversation.
type speakerList struct {
	detected protocol.Speakers
	// awaitedIDs are the inherited or rejoining members with a microphone whose media cannot arrive yet.
	// One whose link is out counts too: it may speak for seconds before this node hears of its return.
	awaitedIDs []protocol.MemberID
	// reported is nil until there has been a speaker or a takeover.
	reported *protocol.Speakers
}

// HandleSpeakers takes the worker's list.
func (s *Section) HandleSpeakers(detected protocol.Speakers) {
	s.speakers.detected = detected
	s.reportSpeakers()
}

// AwaitSenders marks the list as incomplete until the members of a recovered room can be heard.
func (s *Section) AwaitSenders() {
	for m := range s.members.IterateValues() {
		m.awaitMedia()
	}
	s.checkAwaitedSenders()
}

// awaitMedia adds an inherited or recovered member to the list.
func (m *Member) awaitMedia() {
	list := &m.section.speakers
	if m.isAudioAwaited() {
		list.awaitedIDs = append(list.awaitedIDs, m.state.Record.ID)
	}
	if replica := m.state.Session.Replica; replica != nil && replica.Media.IsDominantSpeaker {
		list.detected.Dominant = m.state.Record.ID
	}
}

func (m *Member) isAudioAwaited() bool {
	return !m.state.IsLeaving && !m.state.HasQuit() && !m.state.Record.IsSignallingOnly &&
		m.state.GetEffectiveRecord().Publishing.Microphone && (m.getSession() == nil || !m.getSession().HasInput())
}

// awaitNewSession marks the list as incomplete while a member rejoins.
func (s *Section) awaitNewSession(id protocol.MemberID) {
	list := &s.speakers
	if slices.Contains(list.awaitedIDs, id) {
		return
	}
	if list.awaitedIDs = append(list.awaitedIDs, id); len(list.awaitedIDs) == 1 {
		s.checkAwaitedSenders()
	}
}

func (s *Section) checkAwaitedSenders() {
	if s.isClosed {
		return
	}
	list := &s.speakers
	list.awaitedIDs = slices.DeleteFunc(list.awaitedIDs, func(id protocol.MemberID) bool {
		m := s.members.Get(id)
		if m == nil {
			return s.roster.GetWriter() != nil
		}
		return !m.isAudioAwaited()
	})
	s.ReportAwaitedSenders()
}

// ReportAwaitedSenders follows the last Member.Inherit. The list is incomplete until those members can be heard.
func (s *Section) ReportAwaitedSenders() {
	s.reportSpeakers()
	if len(s.speakers.awaitedIDs) > 0 {
		s.loop.RunAfter(senderCheckInterval, s.checkAwaitedSenders)
	}
}

// RunTick sends a list of speakers that has been held back.
func (s *Section) RunTick() {
	if s.speakers.reported != nil {
		s.reportSpeakers()
	}
}

func (s *Section) reportSpeakers() {
	list := &s.speakers
	// The speakers may only seem to have stopped, and the clients must go on expecting them. A later tick reports the list.
	if s.service.mayHaveLostClients() && len(list.awaitedIDs) == 0 && list.reported != nil &&
		len(list.detected.Active) < len(list.reported.Active) {
		return
	}
	speakers := &protocol.Speakers{
		Dominant: list.detected.Dominant, Active: append([]protocol.MemberID{}, list.detected.Active...),
		IsIncomplete: len(list.awaitedIDs) > 0,
	}
	speakers.AreSendersOffline = speakers.IsIncomplete &&
		!slices.ContainsFunc(list.awaitedIDs, func(id protocol.MemberID) bool {
			m := s.members.Get(id)
			return m == nil || m.state.Session.Replica == nil || !m.state.Session.Replica.Media.IsUnreachable
		})
	if previous := list.reported; previous != nil && previous.Dominant == speakers.Dominant &&
		previous.AreSendersOffline == speakers.AreSendersOffline &&
		previous.IsIncomplete == speakers.IsIncomplete && slices.Equal(previous.Active, speakers.Active) {
		return
	}
	list.reported = speakers
	s.roster.Broadcast(protocol.ServerMessage{Speakers: speakers})
}
