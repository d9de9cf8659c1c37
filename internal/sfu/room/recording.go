package room

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

// The only stored state of a recording is the recorder's roster entry. A start that waits for a recorder exists only in
// the owner's memory, and its gateway repeats it to the next owner. See journal/recording.md.

// recordingStart is a protocol.ActionStartRecording that waits for a recorder.
type recordingStart struct {
	operation moderation.Operation
	reply     func(wire.AdminReply)
}

// findRecorder returns the ID of the staged recorder or 0, and its Member once that is committed.
func (r *Room) findRecorder() (protocol.MemberID, *Member) {
	id := r.writer.Staged.FindIdentity(protocol.RecorderIdentity)
	return id, r.members.Get(id)
}

// needsRecorder reports whether the room admits a recorder: for a start, or to replace one whose process has ended.
func (r *Room) needsRecorder() bool {
	if r.writer == nil || r.isFollower() {
		return false
	}
	id, recorder := r.findRecorder()
	if id == 0 {
		return len(r.recordingStarts) > 0 && r.writer.Staged.GetMemberCount() > 0
	}
	return recorder != nil && recorder.attachment == nil && r.writer.Staged.GetMemberCount() > 1 && !recorder.state.IsLeaving &&
		(len(r.recordingStarts) > 0 || recorder.state.HasQuit())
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

// startRecording answers once a recorder is connected, or after protocol.RecorderJoinTimeout.
func (r *Room) startRecording(operation moderation.Operation, reply func(wire.AdminReply)) {
	start := &recordingStart{operation, reply}
	r.recordingStarts = append(r.recordingStarts, start)
	r.confirmRecordingStarts()
	r.loop.RunAfter(protocol.RecorderJoinTimeout, func() {
		index := slices.Index(r.recordingStarts, start)
		if index < 0 || r.isClosed {
			return
		}
		r.recordingStarts = slices.Delete(r.recordingStarts, index, index+1)
		refusal := &protocol.Error{
			Code:    protocol.ErrorNoRecorder,
			Message: fmt.Sprintf("no recorder has joined within %s; 'steadycall record' must be running", protocol.RecorderJoinTimeout),
		}
		if id, recorder := r.findRecorder(); id != 0 && recorder == nil {
			refusal = protocol.NewUnavailableError("the recorder's join waits for the store, and may still take effect")
		}
		r.replyAfterCommit(wire.AdminReply{Error: refusal}, reply)
	})
}

// confirmRecordingStarts answers the waiting starts if the recorder has a connection.
func (r *Room) confirmRecordingStarts() {
	if r.isClosed || len(r.recordingStarts) == 0 {
		return
	}
	if _, recorder := r.findRecorder(); recorder == nil || recorder.attachment == nil || recorder.state.IsLeaving {
		return
	}
	starts := r.recordingStarts
	r.recordingStarts = nil
	for _, start := range starts {
		if r.writer.Staged.FindCommand(start.operation.ID) == nil {
			// The change keeps a repetition from undoing a later stop. A room with members refuses none.
			_ = start.operation.StageFirstChange()
		}
		r.confirmStoredCommand(start.reply)
	}
}

// stageRecordingStop removes the recorder, and refuses the starts that wait for one.
func (r *Room) stageRecordingStop(operation moderation.Operation) (refusal *protocol.Error) {
	if id, _ := r.findRecorder(); id != 0 {
		r.writer.StageCommand(operation.ID, func() { r.writer.StageLeave(id, protocol.LeaveRemoved) })
	} else {
		refusal = operation.StageFirstChange()
	}
	starts := r.recordingStarts
	r.recordingStarts = nil
	for _, start := range starts {
		stopError := &protocol.Error{Code: protocol.ErrorNoRecorder, Message: "the recording was stopped before a recorder had joined"}
		r.replyAfterCommit(wire.AdminReply{Error: stopError}, start.reply)
	}
	return refusal
}
