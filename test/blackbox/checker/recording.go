package checker

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// recordingMargin covers the transit of a frame, and the connection of a new recorder's media.
const recordingMargin = time.Second

// checkRecordings: the files have no speech from before a start or after an enforced stop. In between they have that
// of the resident talker, or a gap. It applies until every copy of the meeting is destroyed.
func (r *room) checkRecordings() {
	key := setting{name: "recording"}
	// A stop that is not enforced may leave the recorder with a lost node.
	enforcedKey := setting{name: "enforced recording"}
	for _, w := range r.writes[key] {
		enforced := *w
		if w.value == false && !w.isEnforced {
			enforced.endTime = never
		}
		r.writes[enforcedKey] = append(r.writes[enforcedKey], &enforced)
	}
	var frames []*record.Audio
	var gaps [][2]time.Duration
	for _, event := range r.events {
		switch {
		case event.Recording != nil:
			isExpected := event.Recording.Status == "complete" ||
				event.Recording.Status == "failed" && r.hasDestructionBetween(event.Time, event.Recording.EndTime)
			r.expect(RecordingContent, event.Time, isExpected, "a recording is %q", event.Recording.Status)
			gaps = append(gaps, event.Recording.Gaps...)
		case event.Audio != nil && event.Identity == record.RecorderIdentity && !r.hasDestructionBetween(r.events[0].Time, event.Time):
			frames = append(frames, event.Audio)
			values := r.listValues(enforcedKey, false, event.Time, event.Time+recordingMargin)
			r.expect(RecordingNotice, event.Time, slices.Contains(values, any(true)), "member %d is recorded", event.Audio.Speaker)
		}
	}
	for _, s := range r.listSessions("talker-0") {
		endTime := min(s.leaveTime, s.events[len(s.events)-1].Time) - recordingMargin
		for instant := s.joinTime; instant < endTime && !r.hasDestructionBetween(r.events[0].Time, instant+recordingMargin); instant += time.Second {
			start, end := instant-recordingMargin, instant+recordingMargin
			if slices.Contains(r.listValues(key, false, start, end), any(false)) {
				continue
			}
			r.expect(RecordingContent, instant, slices.ContainsFunc(frames, func(frame *record.Audio) bool {
				return frame.Speaker == s.memberID && start < frame.SendTime && frame.SendTime < end
			}) || slices.ContainsFunc(gaps, func(gap [2]time.Duration) bool { return gap[0] < end && start < gap[1] }),
				"no file has %s within %v, and no gap is listed", s, recordingMargin)
		}
	}
}
