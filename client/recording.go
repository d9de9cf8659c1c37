package client

import (
	"context"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// StartRecording returns once a recorder has joined, or else with protocol.ErrorNoRecorder. It needs the host right.
func (r *Room) StartRecording(ctx context.Context) error {
	_, err := r.RunCommand(ctx, protocol.Command{Action: protocol.ActionStartRecording})
	return err
}

// StopRecording ends the recording, also an interrupted one. It returns like MuteMember.
func (r *Room) StopRecording(ctx context.Context) (protocol.Enforcement, error) {
	return r.RunCommand(ctx, protocol.Command{Action: protocol.ActionStopRecording})
}

// IsRecording returns the latest RecordingChanged, or false after the Room has ended.
func (r *Room) IsRecording() (isRecording bool) {
	_ = r.runOnLoop(func() error { isRecording = r.isRecording; return nil })
	return isRecording
}

// reportRecording queues a RecordingChanged if event changes the presence of a recorder.
func (r *Room) reportRecording(event Event) {
	isRecording := r.isRecording
	switch event := event.(type) {
	case Joined:
		isRecording = slices.ContainsFunc(event.Members, protocol.Member.IsRecorder)
	case RosterReplaced:
		isRecording = slices.ContainsFunc(event.Members, protocol.Member.IsRecorder)
	case RosterChanged:
		if change := &event.Change; change.Member.IsRecorder() {
			// The join of the next recorder follows a replacement.
			isRecording = change.Kind != protocol.ChangeLeave || change.Reason == protocol.LeaveReplaced
		}
	}
	if isRecording != r.isRecording {
		r.isRecording = isRecording
		r.delivery.queueEvent(RecordingChanged{IsRecording: isRecording})
	}
}
