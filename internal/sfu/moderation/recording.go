package moderation

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// StageRecordingState stages the start or stop of the recording without a command. It stages nothing in a room without members.
func StageRecordingState(writer *roster.Writer, action protocol.CommandAction) {
	_ = Operation{Writer: writer, ID: roster.CommandID{Command: protocol.Command{Action: action}}}.stageMeetingChange()
}

// StageRecorderStall changes protocol.RoomState.IsRecorderStalled of the recording that the staged member with recorderID makes.
func StageRecorderStall(writer *roster.Writer, recorderID protocol.MemberID, isStalled bool) {
	if meeting := writer.Staged.GetMeeting(); meeting.RecordingVersion != 0 && meeting.IsRecorderStalled != isStalled {
		meeting.Version, meeting.IsRecorderStalled = writer.Staged.GetVersion()+1, isStalled
		writer.SetNextMeeting(meeting)
		writer.StageUpdate(*writer.Staged.GetMember(recorderID))
	}
}

// setRecording applies protocol.ActionStartRecording or protocol.ActionStopRecording. A second start continues the first.
func setRecording(meeting *roster.Meeting, action protocol.CommandAction) {
	if meeting.RecordingVersion = cmp.Or(meeting.RecordingVersion, meeting.Version); action == protocol.ActionStopRecording {
		meeting.RecordingVersion, meeting.IsRecorderStalled = 0, false
	}
}
