package client

import (
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// reportSpeakers queues SpeakersChanged with the server's latest speakers that are in the roster.
// The server's list is not ordered with the roster, and keeps a dominant speaker who has left.
func (r *Room) reportSpeakers() {
	members, _ := r.core.GetRoster()
	isAbsent := func(id protocol.MemberID) bool {
		return !slices.ContainsFunc(members, func(member protocol.Member) bool { return member.ID == id })
	}
	speakers := r.speakers
	speakers.Active = slices.DeleteFunc(slices.Clone(speakers.Active), isAbsent)
	if isAbsent(speakers.Dominant) {
		speakers.Dominant = 0
	}
	r.delivery.queueEvent(SpeakersChanged{Speakers: speakers})
}

// affectsSpeakers reports whether event may add a listed speaker to the roster, or remove one.
func (r *Room) affectsSpeakers(event Event) bool {
	switch event := event.(type) {
	case RosterChanged:
		id := event.Change.Member.ID
		return event.Change.Kind != protocol.ChangeUpdate && (id == r.speakers.Dominant || slices.Contains(r.speakers.Active, id))
	case RosterReplaced:
		return r.speakers.Dominant != 0 || len(r.speakers.Active) > 0
	default:
		return false
	}
}
