package control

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

func (r *ownedRoom) handleSpeakers(detected protocol.Speakers) {
	r.speakers.detected = detected
	r.reportSpeakers()
}

// awaitSenders marks the list as incomplete until the inherited members can be heard.
func (r *ownedRoom) awaitSenders() {
	list := &r.speakers
	for _, m := range r.members.ListValues() {
		list.awaitedIDs = append(list.awaitedIDs, m.state.Record.ID)
		if replica := m.state.Session.Replica; replica != nil && replica.Media.IsDominantSpeaker {
			list.detected.Dominant = m.state.Record.ID
		}
	}
	r.checkAwaitedSenders()
}

// awaitNewSession marks the list as incomplete while a member rejoins.
func (r *ownedRoom) awaitNewSession(id protocol.MemberID) {
	list := &r.speakers
	if slices.Contains(list.awaitedIDs, id) {
		return
	}
	if list.awaitedIDs = append(list.awaitedIDs, id); len(list.awaitedIDs) == 1 {
		r.checkAwaitedSenders()
	}
}

func (r *ownedRoom) checkAwaitedSenders() {
	if r.isClosed {
		return
	}
	list := &r.speakers
	list.awaitedIDs = slices.DeleteFunc(list.awaitedIDs, func(id protocol.MemberID) bool {
		m := r.members.Get(id)
		if m == nil {
			return r.roster.GetWriter() != nil
		}
		return m.state.IsLeaving || m.state.HasQuit() || m.state.Record.IsSignallingOnly || !m.state.GetEffectiveRecord().Publishing.Microphone ||
			m.getSession() != nil && m.getSession().HasInput()
	})
	r.reportSpeakers()
	if len(list.awaitedIDs) > 0 {
		r.node.loop.RunAfter(senderCheckInterval, r.checkAwaitedSenders)
	}
}

func (r *ownedRoom) reportSpeakers() {
	list := &r.speakers
	// The speakers may only seem to have stopped, and the clients must go on expecting them. A later tick reports the list.
	if r.node.mayHaveLostClients() && len(list.awaitedIDs) == 0 && list.reported != nil && len(list.detected.Active) < len(list.reported.Active) {
		return
	}
	speakers := &protocol.Speakers{
		Dominant: list.detected.Dominant, Active: append([]protocol.MemberID{}, list.detected.Active...), IsIncomplete: len(list.awaitedIDs) > 0,
	}
	speakers.AreSendersOffline = speakers.IsIncomplete && !slices.ContainsFunc(list.awaitedIDs, func(id protocol.MemberID) bool {
		m := r.members.Get(id)
		return m == nil || m.state.Session.Replica == nil || !m.state.Session.Replica.Media.IsUnreachable
	})
	if previous := list.reported; previous != nil && previous.Dominant == speakers.Dominant && previous.AreSendersOffline == speakers.AreSendersOffline &&
		previous.IsIncomplete == speakers.IsIncomplete && slices.Equal(previous.Active, speakers.Active) {
		return
	}
	list.reported = speakers
	r.roster.Broadcast(protocol.ServerMessage{Speakers: speakers})
}
