package recording

import (
	"cmp"
	"maps"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk"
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
	// maxCaptureLead keeps a sender with a wrong clock from moving its file's end into the future.
	maxCaptureLead = time.Second
)

// session turns the events and frames of a Room into files. It reads no clock, and its times are relative to startTime.
type session struct {
	directory *directory
	manifest  Manifest
	startTime client.Time
	// tracks is in creation order.
	tracks []*track
	// members keeps a former member until leaveDelay has passed, and formerMembers its entry from then on.
	members       map[protocol.MemberID]*member
	formerMembers map[protocol.MemberID]protocol.Member
	ownID         protocol.MemberID
	coverage      roomCoverage
	// needsKeyframes means that a frame has been discarded for lack of a keyframe from after its member's notice.
	needsKeyframes bool
	// lastAudioTimes holds the arrival of the latest packet of each audible track.
	lastAudioTimes map[*track]time.Duration
	// tiles is the subscription, and pauses the node's state of it.
	tiles         []protocol.Tile
	pauses        map[protocol.Track]protocol.PauseReason
	audienceCount int
	// tickTime is that of the latest tick.
	tickTime, nextFlushTime time.Duration
	// checkpoint is the one in progress, or nil.
	checkpoint *checkpoint
	// storedTime is the client.Time until which the disk has the files and the manifest. Other goroutines read it.
	storedTime atomic.Int64
}

func newSession(directory *directory, room string, startTime client.Time) *session {
	s := &session{
		directory: directory, manifest: Manifest{Room: room, Status: StatusRecording}, coverage: newRoomCoverage(),
		members: map[protocol.MemberID]*member{}, formerMembers: map[protocol.MemberID]protocol.Member{},
		lastAudioTimes: map[*track]time.Duration{}, pauses: map[protocol.Track]protocol.PauseReason{},
	}
	s.setStartTime(startTime)
	return s
}

// setStartTime may follow events at time 0.
func (s *session) setStartTime(startTime client.Time) {
	s.startTime, s.manifest.StartTime = startTime, time.Unix(0, int64(startTime)).UTC()
	s.storedTime.Store(int64(startTime))
}

// getWriteDelay returns how much more than maxCrashLoss a crash at now would lose. Any goroutine may call it.
func (s *session) getWriteDelay(now client.Time) time.Duration {
	return now.Sub(client.Time(s.storedTime.Load())) - flushInterval
}

// handleInput takes a client.Event, a *client.ReceivedAudio or a *client.ReceivedVideo.
func (s *session) handleInput(now time.Duration, input any) error {
	switch input := input.(type) {
	case *client.ReceivedAudio:
		s.handleAudio(now, input)
	case *client.ReceivedVideo:
		return s.handleVideo(now, input)
	case sdk.ActivityReported:
		s.handleActivity(now, input.Packet)
	case sdk.RecorderStatusReceived:
		s.handleNotices(now, input.Status.Unnotified)
		if age := time.Duration(input.Status.PredecessorAgeMillis) * time.Millisecond; age > 0 && now > 0 {
			s.notePredecessor(now - age)
		}
	case client.RoomStateChanged:
		s.manifest.RecordingVersion = cmp.Or(s.manifest.RecordingVersion, input.State.RecordingVersion)
	case client.Joined:
		s.ownID = input.MemberID
		return s.replaceMembers(now, input.Members)
	case client.RosterReplaced:
		return s.replaceMembers(now, input.Members)
	case client.RosterChanged:
		if change := input.Change; change.Kind != protocol.ChangeLeave {
			s.putMember(now, change.Member)
		} else if m := s.members[change.Member.ID]; m != nil {
			s.markLeft(now, m)
		}
	case client.AudienceChanged:
		s.audienceCount = input.Audience.Count
	case client.SlotsChanged:
		s.handleSlots(now, input.Slots)
	case client.SpeakersChanged:
		for _, id := range input.Speakers.Active {
			if m := s.members[id]; m != nil {
				m.speechTime = now
			}
		}
	case client.TakenOver:
		s.coverage.isTakenOver = true
	}
	return nil
}

func (s *session) handleAudio(now time.Duration, frame *client.ReceivedAudio) {
	source := SourceMicrophone
	if frame.IsScreen {
		source = SourceScreenAudio
	}
	m, captureTime := s.acquireMember(now, frame.MemberID), s.getCaptureTime(now, frame.CaptureTime)
	t := s.acquireTrack(now, m, source)
	t.isUnheard = false
	// Comfort noise displaces no speaker.
	if frame.IsScreen || t.audio.arrivalTime != 0 && now-t.audio.arrivalTime < maxSustainedGap {
		s.lastAudioTimes[t] = now
	}
	t.audio.arrivalTime = now
	t.edges.addPacket(frame.Data)
	t.queueAudio(audioPacket{frame, captureTime, now}, m.noticeTime)
}

func (s *session) handleVideo(now time.Duration, frame *client.ReceivedVideo) error {
	source := Source(frame.Source)
	if !source.IsVideo() {
		return nil
	}
	m, captureTime := s.acquireMember(now, frame.MemberID), s.getCaptureTime(now, frame.CaptureTime)
	t := s.acquireTrack(now, m, source)
	// The notice has preceded its acknowledgement, so an error of the clock need not cost a keyframe.
	if frame.IsKeyframe {
		t.video.slot, t.video.hasKeyframe = frame.Slot, captureTime >= m.noticeTime-proofTolerance
	}
	if !t.video.hasKeyframe || frame.Slot != t.video.slot {
		s.needsKeyframes = s.needsKeyframes || !t.video.hasKeyframe
		return nil
	}
	return t.writeVideo(captureTime, frame)
}

func (s *session) getCaptureTime(now time.Duration, captureTime client.Time) time.Duration {
	return min(captureTime.Sub(s.startTime), now+maxCaptureLead)
}

// handleTick writes what is due.
func (s *session) handleTick(now time.Duration) (err error) {
	s.noteAudioLimits(now)
	s.tickTime = now
	for _, m := range s.members {
		for _, t := range m.tracks {
			err = cmp.Or(err, t.releaseAudio(now))
		}
		if m.hasLeft && now-m.leaveTime > leaveDelay {
			err = cmp.Or(err, s.removeMember(m))
		}
	}
	if s.checkpoint != nil && len(s.checkpoint.done) > 0 {
		err = cmp.Or(err, s.waitForCheckpoint())
	}
	if err != nil || s.checkpoint != nil || now < s.nextFlushTime {
		return err
	}
	s.nextFlushTime = now + flushInterval
	return s.startCheckpoint(now)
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
			s.coverage.periods[limit.reason].addPeriod(max(min(now-tickInterval, s.tickTime), 0), now)
		}
	}
}

func (s *session) updateManifest(now time.Duration) {
	s.manifest.DurationMillis, s.manifest.Tracks = now.Milliseconds(), make([]*Track, 0, len(s.tracks))
	for _, t := range s.tracks {
		// A node can still forward a member that has left before the recorder's join.
		if (t.Identity != "" || t.MemberID >= s.ownID) && !t.isUnheard {
			s.manifest.Tracks = append(s.manifest.Tracks, t.describe(now, &s.coverage))
		}
	}
	s.manifest.Gaps = s.coverage.listGaps(now)
}

// finish completes the files and the manifest. It returns failure, or else its own first error.
func (s *session) finish(now time.Duration, endReason string, failure error) error {
	failure = cmp.Or(failure, s.waitForCheckpoint())
	for _, t := range s.tracks {
		failure = cmp.Or(failure, t.finish())
	}
	s.directory.removeFile(reserveName)
	if s.manifest.Status, s.manifest.EndReason = StatusComplete, endReason; failure != nil {
		s.manifest.Status, s.manifest.EndReason = StatusFailed, failure.Error()
	}
	s.updateManifest(now)
	return cmp.Or(failure, s.directory.writeManifest(&s.manifest))
}
