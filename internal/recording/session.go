package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

const (
	// flushInterval and reorderDelay bound the media that a crash of the recorder loses.
	flushInterval = time.Second
	// leaveDelay keeps a member's files open for media that follows its leave.
	leaveDelay = 2 * time.Second
	// audibleTime is how long a source counts toward a node's limit after its latest packet.
	audibleTime = 500 * time.Millisecond
	// maxSustainedGap is below the 400 ms between the packets of comfort noise.
	maxSustainedGap = 200 * time.Millisecond
	// maxUnreportedInterruption is the longest one without a client.AudioInterrupted.
	maxUnreportedInterruption = 250 * time.Millisecond
	// maxCaptureLead keeps a sender with a wrong clock from moving its file's end into the future.
	maxCaptureLead = time.Second
)

// member has the tracks of one roster entry. Its media can precede that entry.
type member struct {
	protocol.Member

	tracks map[Source]*track
	// leaveTime is 0 while the member is in the roster, and speechTime until it has spoken.
	leaveTime, speechTime time.Duration
}

// session turns the events and frames of a Room into files. It reads no clock, and its times are relative to startTime.
type session struct {
	directory *directory
	manifest  Manifest
	startTime client.Time
	// tracks is in creation order.
	tracks []*track
	// members keeps a former member until leaveDelay has passed.
	members map[protocol.MemberID]*member
	// lastAudioTimes holds the arrival of the latest packet of each audible track.
	lastAudioTimes map[*track]time.Duration
	// tiles is the subscription, and pauses the node's state of it.
	tiles         []protocol.Tile
	pauses        map[protocol.Track]protocol.PauseReason
	audienceCount int
	nextFlushTime time.Duration
}

func newSession(directory *directory, room string, startTime client.Time) *session {
	return &session{
		directory: directory, startTime: startTime,
		manifest: Manifest{Room: room, StartTime: time.Unix(0, int64(startTime)).UTC(), Status: StatusRecording, Gaps: []Gap{}},
		members:  map[protocol.MemberID]*member{}, lastAudioTimes: map[*track]time.Duration{}, pauses: map[protocol.Track]protocol.PauseReason{},
	}
}

// handleInput takes a client.Event, a *client.ReceivedAudio or a *client.ReceivedVideo.
func (s *session) handleInput(now time.Duration, input any) error {
	switch input := input.(type) {
	case *client.ReceivedAudio:
		source := SourceMicrophone
		if input.IsScreen {
			source = SourceScreenAudio
		}
		t := s.acquireTrack(now, s.acquireMember(now, input.MemberID), source)
		// Comfort noise displaces no speaker.
		if pending := t.audio.pending; input.IsScreen || len(pending) > 0 && now-pending[len(pending)-1].arrivalTime < maxSustainedGap {
			s.lastAudioTimes[t] = now
		}
		t.queueAudio(audioPacket{input, s.getCaptureTime(now, input.CaptureTime), now})
	case *client.ReceivedVideo:
		if source := Source(input.Source); source.isVideo() {
			return s.acquireTrack(now, s.acquireMember(now, input.MemberID), source).writeVideo(s.getCaptureTime(now, input.CaptureTime), input)
		}
	case client.Joined:
		return s.replaceMembers(now, input.Members)
	case client.RosterReplaced:
		return s.replaceMembers(now, input.Members)
	case client.RosterChanged:
		if change := input.Change; change.Kind != protocol.ChangeLeave {
			s.putMember(now, change.Member)
		} else if m := s.members[change.Member.ID]; m != nil {
			m.leaveTime = now
			s.updateReasons(now, m)
		}
	case client.AudienceChanged:
		s.audienceCount = input.Audience.Count
	case client.SlotsChanged:
		s.handleSlots(now, input.Slots)
	case client.SpeakersChanged:
		for _, id := range input.Speakers.Active {
			s.acquireMember(now, id).speechTime = now
		}
	case client.TakenOver:
		s.manifest.Gaps = addGap(s.manifest.Gaps, now-maxUnreportedInterruption, now, GapInterruption)
	case client.AudioInterrupted:
		s.manifest.Gaps = addGap(s.manifest.Gaps, input.StartTime.Sub(s.startTime), input.EndTime.Sub(s.startTime), GapInterruption)
	}
	return nil
}

func (s *session) getCaptureTime(now time.Duration, captureTime client.Time) time.Duration {
	return min(captureTime.Sub(s.startTime), now+maxCaptureLead)
}

// acquireMember adds an unknown member as one that has just left, until the roster lists it.
func (s *session) acquireMember(now time.Duration, id protocol.MemberID) *member {
	m := s.members[id]
	if m == nil {
		m = &member{Member: protocol.Member{ID: id}, tracks: map[Source]*track{}}
		s.members[id] = m
	}
	if m.Identity == "" || m.leaveTime != 0 {
		m.leaveTime = now
	}
	return m
}

func (s *session) acquireTrack(now time.Duration, m *member, source Source) *track {
	if m.tracks[source] == nil {
		t := &track{Track: Track{MemberID: m.ID, Identity: m.Identity, Name: m.Name, Source: source}, directory: s.directory, index: len(s.tracks) + 1}
		if source.isVideo() {
			t.setOpenGap(now, GapNoMedia)
		}
		m.tracks[source], s.tracks = t, append(s.tracks, t)
	}
	return m.tracks[source]
}

func (s *session) putMember(now time.Duration, entry protocol.Member) {
	if entry.IsRecorder() {
		return
	}
	m := s.acquireMember(now, entry.ID)
	m.Member, m.leaveTime = entry, 0
	for _, source := range []Source{SourceMicrophone, SourceCamera, SourceScreen} {
		if m.isPublishing(source) {
			s.acquireTrack(now, m, source)
		}
	}
	for _, t := range m.tracks {
		t.Identity, t.Name = entry.Identity, entry.Name
	}
	s.updateReasons(now, m)
}

func (s *session) replaceMembers(now time.Duration, entries []protocol.Member) (err error) {
	identities := map[protocol.MemberID]string{}
	for _, entry := range entries {
		identities[entry.ID] = entry.Identity
	}
	for id, m := range s.members {
		identity, isListed := identities[id]
		if m.Identity == "" || m.Identity == identity {
			continue
		}
		m.leaveTime = now
		// After a loss of the store, the ID can name someone else.
		if s.updateReasons(now, m); isListed {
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
	for source, t := range m.tracks {
		delete(s.pauses, protocol.Track{MemberID: m.ID, Source: protocol.Source(source)})
		err = cmp.Or(err, t.finish())
	}
	return err
}

func (m *member) isPublishing(source Source) bool {
	switch source {
	case SourceMicrophone:
		return m.leaveTime == 0 && m.Publishing.Microphone
	case SourceCamera:
		return m.leaveTime == 0 && m.Publishing.Camera
	default:
		return m.leaveTime == 0 && m.Publishing.Screen
	}
}

func (s *session) updateReasons(now time.Duration, m *member) {
	for source, t := range m.tracks {
		switch {
		case m.Identity == "":
		case m.leaveTime != 0:
			t.setReason(now, GapLeft)
		case !m.isPublishing(source):
			t.setReason(now, GapOff)
		default:
			t.setReason(now, GapReason(s.pauses[protocol.Track{MemberID: m.ID, Source: protocol.Source(source)}]))
		}
	}
}

// isRoomEmpty reports whether the recorder is the only member.
func (s *session) isRoomEmpty() bool { return len(s.members) == 0 && s.audienceCount == 0 }

// handleTick writes what is due.
func (s *session) handleTick(now time.Duration) (err error) {
	s.noteAudioLimits(now)
	isFlushDue := now >= s.nextFlushTime
	for _, m := range s.members {
		for _, t := range m.tracks {
			if err = cmp.Or(err, t.releaseAudio(now)); isFlushDue {
				err = cmp.Or(err, t.flush())
			}
		}
		if m.leaveTime != 0 && now-m.leaveTime > leaveDelay {
			err = cmp.Or(err, s.removeMember(m))
		}
	}
	if err != nil || !isFlushDue {
		return err
	}
	s.nextFlushTime = now + flushInterval
	return s.writeManifest(now)
}

// noteAudioLimits lists the times at which the nodes may have left out a source.
func (s *session) noteAudioLimits(now time.Duration) {
	maps.DeleteFunc(s.lastAudioTimes, func(_ *track, arrivalTime time.Duration) bool { return now-arrivalTime > audibleTime })
	for _, limit := range []struct {
		source Source
		count  int
		reason GapReason
	}{{SourceMicrophone, profile.MaxAudibleCount, GapSpeakerLimit}, {SourceScreenAudio, 1, GapScreenAudioLimit}} {
		audibleCount, publisherCount := 0, 0
		for t := range s.lastAudioTimes {
			if t.Source == limit.source {
				audibleCount++
			}
		}
		for _, m := range s.members {
			if m.isPublishing(limit.source) {
				publisherCount++
			}
		}
		if audibleCount >= limit.count && publisherCount > limit.count {
			s.manifest.Gaps = addGap(s.manifest.Gaps, now-tickInterval, now, limit.reason)
		}
	}
}

func (s *session) writeManifest(now time.Duration) error {
	s.manifest.DurationMillis, s.manifest.Tracks = now.Milliseconds(), make([]*Track, len(s.tracks))
	for index, t := range s.tracks {
		described := t.describe(now)
		slices.SortStableFunc(described.Gaps, compareGaps)
		s.manifest.Tracks[index] = described
	}
	return s.directory.writeManifest(&s.manifest)
}

func compareGaps(a, b Gap) int { return cmp.Compare(a.StartMillis, b.StartMillis) }

// finish completes the files and the manifest. It returns failure, or else its own first error.
func (s *session) finish(now time.Duration, endReason string, failure error) error {
	for _, t := range s.tracks {
		t.addStall(now)
		failure = cmp.Or(failure, t.finish())
	}
	s.directory.removeFile(reserveName)
	if s.manifest.Status, s.manifest.EndReason = StatusComplete, endReason; failure != nil {
		s.manifest.Status, s.manifest.EndReason = StatusFailed, failure.Error()
	}
	return cmp.Or(failure, s.writeManifest(now))
}
