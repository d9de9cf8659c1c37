package recording

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// member has the tracks of one roster entry. Its media can precede that entry, and its Identity is empty until then.
type member struct {
	protocol.Member

	tracks map[Source]*track
	// leaveTime is that of the leave if hasLeft, or of later media.
	hasLeft   bool
	leaveTime time.Duration
	// speechTime is 0 until it has spoken.
	speechTime time.Duration
	// noticeTime is from when its client is known to show the recording, or noNotice. Earlier media is discarded.
	noticeTime time.Duration
}

const noNotice = time.Duration(math.MaxInt64)

func (m *member) hasNotice() bool { return m.noticeTime != noNotice }

// acquireMember adds a member that the roster does not list yet, or no longer.
func (s *session) acquireMember(now time.Duration, id protocol.MemberID) *member {
	m := s.members[id]
	if m == nil {
		m = &member{Member: protocol.Member{ID: id}, tracks: map[Source]*track{}}
		// A later member has had the recorder's entry in its first roster.
		if id < s.ownID {
			m.noticeTime = noNotice
		}
		if entry, hasLeft := s.formerMembers[id]; hasLeft {
			m.Member, m.hasLeft = entry, true
		}
		s.members[id] = m
	}
	m.leaveTime = now
	return m
}

func (s *session) acquireTrack(now time.Duration, m *member, source Source) *track {
	if m.tracks[source] == nil {
		t := &track{Track: Track{MemberID: m.ID, Identity: m.Identity, Name: m.Name, Source: source}, directory: s.directory, index: len(s.tracks) + 1}
		t.reasons = []reasonChange{{time: now}}
		// The roster may not show the source yet.
		if reason := s.getReason(m, source); reason != GapOff {
			t.reasons[0].reason = reason
		}
		m.tracks[source], s.tracks = t, append(s.tracks, t)
	}
	return m.tracks[source]
}

func (s *session) putMember(now time.Duration, entry protocol.Member) {
	if entry.IsRecorder() {
		return
	}
	delete(s.formerMembers, entry.ID)
	m := s.acquireMember(now, entry.ID)
	m.Member, m.hasLeft = entry, false
	for _, source := range activitySources {
		if m.isPublishing(source) && m.tracks[source] == nil {
			s.acquireTrack(now, m, source).isUnheard = source == SourceScreenAudio
		}
	}
	for _, t := range m.tracks {
		t.Identity, t.Name = entry.Identity, entry.Name
	}
	s.updateReasons(now, m)
}

func (s *session) markLeft(now time.Duration, m *member) {
	m.hasLeft, m.leaveTime = true, now
	s.updateReasons(now, m)
}

func (s *session) replaceMembers(now time.Duration, entries []protocol.Member) (err error) {
	identities := map[protocol.MemberID]string{}
	for _, entry := range entries {
		identities[entry.ID] = entry.Identity
	}
	for id, m := range s.members {
		identity, isListed := identities[id]
		if m.Identity == "" && isListed || m.Identity != "" && m.Identity == identity {
			continue
		}
		// After a loss of the store, the ID can name someone else.
		if s.markLeft(now, m); isListed {
			err = cmp.Or(err, s.removeMember(m))
		}
	}
	for _, entry := range entries {
		s.putMember(now, entry)
	}
	return err
}

func (s *session) removeMember(m *member) (err error) {
	delete(s.members, m.ID)
	s.formerMembers[m.ID] = m.Member
	for source, t := range m.tracks {
		delete(s.pauses, protocol.Track{MemberID: m.ID, Source: protocol.Source(source)})
		err = cmp.Or(err, t.finish())
	}
	return err
}

// handleNotices takes the members of the present roster whose clients may not show the recording, in ascending order.
func (s *session) handleNotices(now time.Duration, unnotified []protocol.MemberID) {
	for id, m := range s.members {
		if _, isUnnotified := slices.BinarySearch(unnotified, id); !isUnnotified && !m.hasNotice() && m.Identity != "" && !m.hasLeft {
			m.noticeTime = now
			s.updateReasons(now, m)
		}
	}
}

// awaitsNotices reports whether a member that has a source on lacks the notice.
func (s *session) awaitsNotices() bool {
	for _, m := range s.members {
		if !m.hasNotice() && !m.hasLeft && m.Publishing != (protocol.Publishing{}) {
			return true
		}
	}
	return false
}

func (m *member) isPublishing(source Source) bool {
	switch source {
	case SourceMicrophone:
		return !m.hasLeft && m.Publishing.Microphone
	case SourceCamera:
		return !m.hasLeft && m.Publishing.Camera
	default:
		return !m.hasLeft && m.Publishing.Screen
	}
}

// getReason returns why a source of m cannot be recorded now, or "".
func (s *session) getReason(m *member, source Source) GapReason {
	switch {
	case m.hasLeft:
		return GapLeft
	case m.Identity != "" && !m.isPublishing(source):
		return GapOff
	case !m.hasNotice():
		return GapNoNotice
	default:
		return GapReason(s.pauses[protocol.Track{MemberID: m.ID, Source: protocol.Source(source)}])
	}
}

func (s *session) updateReasons(now time.Duration, m *member) {
	for source, t := range m.tracks {
		reason := s.getReason(m, source)
		if t.setReason(now, reason); reason == GapOff || reason == GapNoSlot {
			t.video.pictureTime = 0
		}
	}
}

// isRoomEmpty reports whether the room has no admitted member but the recorder.
func (s *session) isRoomEmpty() bool {
	for _, m := range s.members {
		if !m.IsWaiting && !m.hasLeft {
			return false
		}
	}
	return s.audienceCount == 0
}
