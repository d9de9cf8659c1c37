package room

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

// A recording is stored in the meeting, as protocol.RoomState.RecordingVersion. It starts in the commit of its first
// recorder's join, so a start that waits for a recorder exists only in the owner's memory, and its gateway repeats it
// to the next owner. The recorder's roster entry says that someone records now. See journal/recording-state.md.

// emptyRoomTimeout stops the recording of a room without an admitted member. It outlasts the reload of the only one.
const emptyRoomTimeout = 15 * time.Second

// roomRecording is the state of a recording that is not stored.
type roomRecording struct {
	starts []*recordingStart
	// emptyTime is since when the recorded room has had no admitted member, or 0.
	emptyTime eventloop.Time
	recorder  recorderState
}

// recordingStart is a protocol.ActionStartRecording that waits for a recorder.
type recordingStart struct {
	request   *wire.AdminRequest
	operation moderation.Operation
	reply     func(wire.AdminReply)
}

// findRecorder returns the ID of the staged recorder or 0, and its Member once that is committed.
func (r *Room) findRecorder() (protocol.MemberID, *Member) {
	id := r.writer.Staged.FindIdentity(protocol.RecorderIdentity)
	return id, r.members.Get(id)
}

func (r *Room) isRecordingOn() bool { return r.writer.Staged.GetMeeting().RecordingVersion != 0 }

// isRecordingDismissed reports whether the recording's last recorder was removed, or has left with the meeting's end. That is a stop.
func (r *Room) isRecordingDismissed() bool {
	staged := r.writer.Staged
	leave := staged.FindIdentityLeave(protocol.RecorderIdentity)
	return leave != nil && leave.Version > staged.GetMeeting().RecordingVersion && staged.FindIdentity(protocol.RecorderIdentity) == 0 &&
		(leave.Reason == protocol.LeaveRemoved || leave.Reason == protocol.LeaveRoomEnded)
}

// stopRestoredRecording stops a recording from a backup, since a host may have stopped it afterwards.
func (r *Room) stopRestoredRecording() {
	id, _ := r.findRecorder()
	// An earlier release stored only the recorder's entry, whose ID is the version of its join.
	startVersion := cmp.Or(r.writer.Staged.GetMeeting().RecordingVersion, uint64(id))
	if startVersion != 0 && startVersion <= r.writer.GetHeader().LostVersions.After && r.service.config.GetGeneration().IsRestored && !r.isFollower() {
		r.stageRecordingEnd(id, roster.CommandID{})
	}
}

// needsRecorder reports whether the room admits a recorder: for a start, or to continue its recording.
func (r *Room) needsRecorder() bool {
	if r.writer == nil || r.isFollower() {
		return false
	}
	id, recorder := r.findRecorder()
	if id == 0 {
		return (len(r.recording.starts) > 0 || r.isRecordingOn() && !r.isRecordingDismissed()) && r.writer.Staged.GetMemberCount() > 0
	}
	return recorder != nil && r.writer.Staged.GetMemberCount() > 1 && r.isRecorderLost(recorder)
}

// ListRecordingRequests returns the names of the rooms that need a recorder.
func ListRecordingRequests(rooms []*Room) (names []string) {
	for _, r := range rooms {
		if r.needsRecorder() {
			names = append(names, r.name)
		}
	}
	return names
}

// checkRecorderJoin refuses the join of a recorder that is late, or second.
func (r *Room) checkRecorderJoin(request *roster.Record) *protocol.Error {
	if request.IsRecorder() && !r.needsRecorder() {
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "the room does not need a recorder"}
	}
	return nil
}

// startRecording answers once a recorder has joined, or after protocol.RecorderJoinTimeout. A refused start has staged no change.
func (r *Room) startRecording(request *wire.AdminRequest, operation moderation.Operation, reply func(wire.AdminReply)) {
	start := &recordingStart{request, operation, reply}
	r.recording.starts = append(r.recording.starts, start)
	r.acceptStartsIfRecorded()
	r.loop.RunAfter(protocol.RecorderJoinTimeout, func() {
		if !slices.Contains(r.recording.starts, start) || r.isClosed {
			return
		}
		message := fmt.Sprintf("no recorder has joined within %s; 'steadycall record' must be running", protocol.RecorderJoinTimeout)
		if r.isRecordingOn() {
			message += ", and then continues the recording that was started earlier"
		}
		r.refuseStarts(message, func(other *recordingStart) bool { return other.operation.ID == operation.ID })
	})
}

// refuseStarts ends the waiting starts that satisfy isMatch, which must select all copies of a command or none.
func (r *Room) refuseStarts(message string, isMatch func(*recordingStart) bool) {
	starts := r.recording.starts
	r.recording.starts = slices.DeleteFunc(slices.Clone(starts), isMatch)
	for _, start := range starts {
		if isMatch(start) {
			r.refuseCommand(start.request, &protocol.Error{Code: protocol.ErrorNoRecorder, Message: message}, start.reply)
		}
	}
}

// acceptStartsIfRecorded accepts the waiting starts if the recorder is joining or alive.
func (r *Room) acceptStartsIfRecorded() {
	if len(r.recording.starts) == 0 {
		return
	}
	if id, recorder := r.findRecorder(); id != 0 && (recorder == nil || !recorder.state.IsLeaving && !r.isRecorderLost(recorder)) {
		r.acceptStarts()
	}
}

// acceptStarts stages the waiting starts. It directly precedes the staging of a recorder's join, if that is needed.
func (r *Room) acceptStarts() {
	starts := r.recording.starts
	r.recording.starts = nil
	for _, start := range starts {
		if r.writer.Staged.FindCommand(start.operation.ID) == nil {
			// The change keeps a repetition from undoing a later stop. A room with members refuses none.
			_ = start.operation.StageFirstChange()
		}
		r.loop.RunAfter(0, func() {
			if !r.isClosed {
				r.confirmStoredCommand(start.reply)
			}
		})
	}
}

// stageRecordingState starts or stops the meeting's recording, unless it is so already or the room has no member.
func (r *Room) stageRecordingState(action protocol.CommandAction) {
	if r.isRecordingOn() != (action == protocol.ActionStartRecording) {
		moderation.StageRecordingState(r.writer, action)
	}
}

// stageRecordingEnd stops the recording and removes the recorder. The last change has commandID.
func (r *Room) stageRecordingEnd(recorderID protocol.MemberID, commandID roster.CommandID) {
	r.stageRecordingState(protocol.ActionStopRecording)
	r.writer.StageCommand(commandID, func() { r.writer.StageLeave(recorderID, protocol.LeaveRemoved) })
}

// stageRecordingStop executes protocol.ActionStopRecording, and refuses the starts that wait for a recorder.
func (r *Room) stageRecordingStop(operation moderation.Operation) (refusal *protocol.Error) {
	if id, _ := r.findRecorder(); id != 0 {
		r.stageRecordingEnd(id, operation.ID)
	} else {
		refusal = operation.StageFirstChange()
	}
	r.refuseStarts("the recording was stopped before a recorder had joined", func(*recordingStart) bool { return true })
	return refusal
}

func (r *Room) hasAdmittedMember() bool {
	for m := range r.members.IterateValues() {
		if !m.state.Record.IsWaiting && !m.state.Record.IsRecorder() {
			return true
		}
	}
	return false
}

func (r *Room) stopIfDismissed() {
	if r.isRecordingOn() && r.isRecordingDismissed() && r.writer.Staged.FindIdentityLeave(protocol.RecorderIdentity).Reason == protocol.LeaveRemoved {
		r.stageRecordingState(protocol.ActionStopRecording)
	}
}

// stopAfterEmptyRoom precedes the staging of a member's join. A room without a member cannot store the stop that was due.
func (r *Room) stopAfterEmptyRoom() {
	staged := r.writer.Staged
	if log := staged.GetLog(); r.isRecordingOn() && staged.GetMemberCount() == 0 &&
		(len(log) == 0 || r.loop.GetWallTime().ToStandard().Sub(log[len(log)-1].Time.ToStandard()) >= emptyRoomTimeout) {
		r.loop.RunAfter(0, func() {
			if id, _ := r.findRecorder(); !r.isClosed && id == 0 {
				r.stageRecordingState(protocol.ActionStopRecording)
			}
		})
	}
}

func (r *Room) runRecordingTick() {
	if r.writer == nil || r.isFollower() {
		return
	}
	// A room that was empty at its load could not store that stop.
	r.stopRestoredRecording()
	state, now := &r.recording, r.loop.Now()
	id, recorder := r.findRecorder()
	if id != 0 {
		// An earlier release stored only the recorder's entry.
		r.stageRecordingState(protocol.ActionStartRecording)
	}
	r.stopIfDismissed()
	if !r.isRecordingOn() || r.writer.Staged.GetMemberCount() == 0 || r.hasAdmittedMember() {
		state.emptyTime = 0
	} else if state.emptyTime = cmp.Or(state.emptyTime, now); now.Sub(state.emptyTime) >= emptyRoomTimeout && r.writer.Staged.GetVersion() == r.rosterVersion {
		r.stageRecordingEnd(id, roster.CommandID{})
		return
	}
	if recorder != nil {
		r.superviseRecorder(recorder)
	}
}
