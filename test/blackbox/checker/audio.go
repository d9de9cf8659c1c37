package checker

import (
	"slices"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// checkAudio: after the last fault, the talkers that have stayed hear each other, on whichever nodes they are.
func (r *room) checkAudio() {
	var talkers []*record.Event
	for _, event := range r.events {
		if event.IsSettled && r.sessions[event.Session].isSDK() {
			talkers = append(talkers, event)
		}
	}
	for _, listener := range talkers {
		for _, speaker := range talkers {
			if speaker == listener {
				continue
			}
			s, other := r.sessions[listener.Session], r.sessions[speaker.Session]
			r.expect(AudioDelivery, listener.Time, slices.ContainsFunc(s.events, func(event *record.Event) bool {
				return event.Audio != nil && event.Audio.Speaker == other.memberID &&
					event.Audio.SendTime > listener.Time-convergenceTime
			}), "%s does not hear %s", s, other)
		}
	}
}
