package room

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

const (
	// After recorderTakeoverTimeout with neither media nor signalling, another recorder may replace a recorder. It
	// covers two ticks, each of which it acknowledges. After recorderTimeout its entry is removed, which tells the
	// members that nobody records. Lower values split more recordings into several directories.
	recorderTakeoverTimeout, recorderTimeout = 2 * time.Second, 4 * time.Second
	// After recorderMediaTimeout without media, another recorder may replace one that still has signalling.
	recorderMediaTimeout = 3500 * time.Millisecond
	// A recorder whose disk is over maxRecorderWriteDelay behind counts as one without media. That delay peaks at
	// the time of six syncs, so a lower limit replaces recorders whose disks are only slow.
	maxRecorderWriteDelay = 10 * time.Second
	// A recorder that still answers after recorderStallTimeout without media is stalled. A silent one loses its entry instead.
	recorderStallTimeout = 2 * time.Second
	// aliveWriteInterval is how often roster.RecorderTimes.AliveTime is stored. After a change of the owner, the gap
	// between two recorders can be listed as that much longer.
	aliveWriteInterval = 5 * time.Second
	// maxFirstManifestDelay after its join, a recorder has stored the gap since its predecessor.
	maxFirstManifestDelay = 2 * time.Second
	// noticeBatchDelay lets the acknowledgements of many members share one protocol.RecorderStatus.
	noticeBatchDelay = 10 * time.Millisecond
)

// recorderState is what an owner knows of the room's recorders.
type recorderState struct {
	// id is that of the latest recorder, and heardTime its latest sign of life, or when this owner first knew of it.
	id        protocol.MemberID
	heardTime eventloop.RunningTime
	// mediaTime is the same for the signs of its media alone.
	mediaTime eventloop.RunningTime
	// aliveTime is until when it has certainly written on schedule, or 0.
	aliveTime                                        eventloop.WallTime
	isDiskStalled, isStatusPending, isRemovalPending bool
}

// RecorderMedia is a Media that can belong to a recorder.
type RecorderMedia interface {
	// HasRecorderMedia reports whether the recorder has acknowledged its media within about a second.
	HasRecorderMedia() bool
}

func (m *Member) hasRecorderMedia() bool {
	media, canRecord := m.media.(RecorderMedia)
	return canRecord && media.HasRecorderMedia()
}

// HasRecorderMedia reports whether this node forwards media to a recorder that acknowledges it.
func (r *Room) HasRecorderMedia() bool {
	if r.writer == nil {
		return false
	}
	_, recorder := r.findRecorder()
	return recorder != nil && recorder.hasRecorderMedia()
}

// updateRecorderSigns takes the state of the recorder's media, and returns the present time.
func (r *Room) updateRecorderSigns(recorder *Member) (now eventloop.RunningTime) {
	state, now := &r.recording.recorder, r.service.config.GetRunningTime()
	if state.id != recorder.state.Record.ID {
		state.id, state.heardTime, state.mediaTime, state.aliveTime, state.isDiskStalled = recorder.state.Record.ID, now, now, 0, false
	}
	if recorder.hasRecorderMedia() {
		if state.heardTime = now; !state.isDiskStalled {
			state.mediaTime = now
		}
	}
	return now
}

// getRecorderSilence returns the time since the recorder's latest sign of life. A new owner starts at 0.
func (r *Room) getRecorderSilence(recorder *Member) time.Duration {
	now := r.updateRecorderSigns(recorder)
	return now.Sub(r.recording.recorder.heardTime)
}

func (r *Room) isRecorderLost(recorder *Member) bool {
	return r.getRecorderSilence(recorder) > recorderTakeoverTimeout || recorder.state.HasClosedConnection && !recorder.hasRecorderMedia() ||
		r.service.config.GetRunningTime().Sub(r.recording.recorder.mediaTime) > recorderMediaTimeout
}

// getRecorderTimes returns the stored ones, with this owner's later sign of life.
func (r *Room) getRecorderTimes() roster.RecorderTimes {
	times := r.writer.GetRecorderTimes()
	times.AliveTime = max(times.AliveTime, r.recording.recorder.aliveTime)
	return times
}

// superviseRecorder runs at each tick.
func (r *Room) superviseRecorder(recorder *Member) {
	r.sendRecorderStatus()
	state, now := &r.recording.recorder, r.updateRecorderSigns(recorder)
	if recorder.hasRecorderMedia() && !state.isDiskStalled {
		moderation.StageRecorderStall(r.writer, recorder.state.Record.ID, false)
	}
	if times := r.getRecorderTimes(); times.AliveTime.Sub(r.writer.GetRecorderTimes().AliveTime) >= aliveWriteInterval {
		r.writer.StageRecorderTimes(times)
	}
	if state.isRemovalPending || now.Sub(state.heardTime) <= recorderTimeout {
		return
	}
	// A staged leave cannot be withdrawn, so a write first shows that the store is reachable.
	state.isRemovalPending = true
	r.writer.StageRecorderTimes(r.getRecorderTimes())
	r.writer.RunAfterCommit(func() {
		state.isRemovalPending = false
		if _, present := r.findRecorder(); present == recorder && r.getRecorderSilence(recorder) > recorderTimeout {
			r.writer.StageLeave(recorder.state.Record.ID, protocol.LeaveTimeout)
		}
	})
}

// prepareRecordingForJoin directly precedes the staging of the join of request.
func (r *Room) prepareRecordingForJoin(request *roster.Record) {
	if !request.IsRecorder() {
		r.stopAfterEmptyRoom()
		return
	}
	now, previous := r.loop.GetWallTime(), r.getRecorderTimes()
	times := roster.RecorderTimes{JoinTime: now, AliveTime: now}
	switch {
	case !r.isRecordingOn():
	case previous.PredecessorTime != 0 && previous.AliveTime.Sub(previous.JoinTime) < maxFirstManifestDelay:
		times.PredecessorTime = previous.PredecessorTime
	default:
		// An earlier release stored no time.
		times.PredecessorTime = cmp.Or(previous.AliveTime, now)
	}
	r.writer.StageRecorderTimes(times)
	r.acceptStarts()
}

// handleRecorderChanges follows a commit, whose changes the clients have been sent.
func (r *Room) handleRecorderChanges(changes []roster.Change) {
	for index := range changes {
		switch change := &changes[index]; {
		case !change.Record.IsRecorder() || r.isFollower():
		case change.Kind == protocol.ChangeJoin:
			r.visitMembers((*Member).requestNoticeAck)
		case change.Kind == protocol.ChangeLeave && change.Reason != protocol.LeaveReplaced:
			for m := range r.members.IterateValues() {
				m.hasRecordingNotice = false
			}
			r.writer.RunAfterCommit(r.stopIfDismissed)
		}
	}
}

// lacksNotice reports whether the client may not show the recorder with recorderID. One that has joined after it has
// had it in its first Joined.
func (m *Member) lacksNotice(recorderID protocol.MemberID) bool {
	return m.state.Record.ID < recorderID && !m.hasRecordingNotice
}

// requestNoticeAck sends a Joined, which every client acknowledges. Any later Joined has the same effect.
func (m *Member) requestNoticeAck() {
	id, _ := m.room.findRecorder()
	if a := m.attachment; a != nil && a.isConfirmed && m.state.Record.Rights.CanPublish && m.lacksNotice(id) {
		joined := m.newJoined()
		joined.IsConfirmation = true
		a.sendJoined(joined, nil)
	}
}

// hasRecorder reports whether the room needs the acknowledgement of each Joined.
func (r *Room) hasRecorder() bool {
	return r.writer != nil && r.writer.Staged.FindIdentity(protocol.RecorderIdentity) != 0
}

// handleRecordingAck takes the sign of life of a recorder, or shows that a member's client has the recorder's entry.
func (r *Room) handleRecordingAck(applied *wire.Applied) {
	m := r.members.Get(applied.MemberID)
	id, recorder := r.findRecorder()
	state := &r.recording.recorder
	switch {
	case recorder == nil || m == nil || m.state.Record.RequestID != applied.RequestID:
	case m == recorder:
		now := r.updateRecorderSigns(recorder)
		writeDelay := time.Duration(applied.WriteDelayMillis) * time.Millisecond
		state.heardTime, state.aliveTime = now, r.loop.GetWallTime().Add(-writeDelay)
		state.isDiskStalled = writeDelay > maxRecorderWriteDelay
		if !r.isFollower() && now.Sub(state.mediaTime) >= recorderStallTimeout {
			moderation.StageRecorderStall(r.writer, id, true)
		}
		r.acceptStartsIfRecorded()
	case applied.RosterVersion >= uint64(id) && m.state.Record.Rights.HasAny():
		// The recorder forgets the notice of a member that has returned to the audience, so each promotion needs a status.
		if record := &m.state.Record; record.ID < id && !record.IsAudience && !state.isStatusPending {
			state.isStatusPending = true
			r.loop.RunAfter(noticeBatchDelay, r.sendRecorderStatus)
		}
		m.hasRecordingNotice = true
	}
}

func (r *Room) sendRecorderStatus() {
	state := &r.recording.recorder
	if state.isStatusPending = false; r.isClosed || r.writer == nil {
		return
	}
	id, recorder := r.findRecorder()
	if recorder == nil {
		return
	}
	status := &protocol.RecorderStatus{RosterVersion: r.audience.publicVersion}
	if predecessorTime := r.writer.GetRecorderTimes().PredecessorTime; predecessorTime != 0 {
		status.PredecessorAgeMillis = max(r.loop.GetWallTime().Sub(predecessorTime).Milliseconds(), 1)
	}
	for m := range r.members.IterateValues() {
		if !m.state.Record.IsAudience && m.lacksNotice(id) {
			status.Unnotified = append(status.Unnotified, m.state.Record.ID)
		}
	}
	recorder.Send(protocol.ServerMessage{RecorderStatus: status})
}
