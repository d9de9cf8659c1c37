package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

const (
	// speakerCheckInterval exceeds the time in which a worker reports a speaker who has connected.
	speakerCheckInterval = 120 * time.Millisecond
	// inheritedSpeakerLifetime bounds the listing of a speaker who does not return.
	inheritedSpeakerLifetime = 3 * time.Second
)

// speakerList is what a room's clients are told about who speaks. A new owner
// lists the previous owner's speakers until it receives their media, so that a
// client can distinguish missing audio from a pause in the conversation.
type speakerList struct {
	detected     protocol.Speakers
	inheritedIDs []protocol.MemberID
	// reported is nil until there has been a speaker.
	reported *protocol.Speakers
}

func (r *room) handleSpeakers(detected protocol.Speakers) {
	r.speakers.detected = detected
	r.reportSpeakers()
}

func (r *room) inheritSpeakers(previous *protocol.Speakers) {
	if previous == nil {
		return
	}
	r.speakers = speakerList{detected: protocol.Speakers{Dominant: previous.Dominant}, inheritedIDs: slices.Clone(previous.Active), reported: previous}
	for _, id := range previous.Active {
		r.node.loop.RunAfter(inheritedSpeakerLifetime, func() { r.removeInheritedSpeaker(id) })
	}
}

// noteSpeakerConnected ends the inherited listing of a member whose media can now arrive.
func (m *member) noteSpeakerConnected() {
	r, id := m.room, m.state.Record.ID
	if s := m.session; s.isNominated && s.state.Replica != nil && slices.Contains(r.speakers.inheritedIDs, id) {
		r.node.loop.RunAfter(speakerCheckInterval, func() { r.removeInheritedSpeaker(id) })
	}
}

func (r *room) removeInheritedSpeaker(id protocol.MemberID) {
	if !r.isClosed {
		r.speakers.inheritedIDs = slices.DeleteFunc(r.speakers.inheritedIDs, func(other protocol.MemberID) bool { return other == id })
		r.reportSpeakers()
	}
}

func (r *room) reportSpeakers() {
	list := &r.speakers
	speakers := &protocol.Speakers{Dominant: list.detected.Dominant, Active: append([]protocol.MemberID{}, list.detected.Active...)}
	for _, id := range list.inheritedIDs {
		if !slices.Contains(speakers.Active, id) && r.members.Get(id) != nil {
			speakers.Active = append(speakers.Active, id)
		}
	}
	if previous := list.reported; previous != nil && previous.Dominant == speakers.Dominant && slices.Equal(previous.Active, speakers.Active) {
		return
	}
	list.reported = speakers
	r.broadcast(r.members.ListValues(), protocol.ServerMessage{Speakers: speakers}, wire.Cursor{})
	for _, link := range r.standbys {
		link.timer.SetNoLaterThan(r.node.loop.Now())
	}
}
