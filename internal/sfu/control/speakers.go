package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// handleSpeakers tells the clients who speaks, unless they know.
func (r *ownedRoom) handleSpeakers(speakers protocol.Speakers) {
	if r.speakers != nil && r.speakers.Dominant == speakers.Dominant && slices.Equal(r.speakers.Active, speakers.Active) {
		return
	}
	speakers.Active = append([]protocol.MemberID{}, speakers.Active...)
	r.speakers = &speakers
	r.BroadcastMessage(protocol.ServerMessage{Speakers: r.speakers})
}

func (r *ownedRoom) sendSpeakers(recipient *room.Member) {
	if r.speakers != nil {
		recipient.SendMessage(protocol.ServerMessage{Speakers: r.speakers})
	}
}

// resetSpeakers replaces the previous owner's list, whose speakers may have stopped.
func (r *ownedRoom) resetSpeakers() {
	var speakers protocol.Speakers
	for _, m := range r.members.ListValues() {
		if replica := m.State.Session.Replica; replica != nil && replica.Media.IsDominantSpeaker {
			speakers.Dominant = m.State.Record.ID
		}
	}
	// The workers of section 0 report a dominant speaker that another section knows.
	if r.spread == nil || r.Section == 0 && speakers.Dominant != 0 {
		r.handleSpeakers(speakers)
	}
}
