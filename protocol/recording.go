package protocol

import "time"

const (
	// RecorderIdentity is that of a room's recorder. The room is recorded exactly while its roster has that identity.
	RecorderIdentity = "steadycall:recorder"
	// RecorderJoinTimeout is how long ActionStartRecording waits for a recorder. It is below the server API's timeout.
	RecorderJoinTimeout = 4 * time.Second
)

// IsRecorder reports whether the member is the room's recorder.
func (m Member) IsRecorder() bool { return m.Identity == RecorderIdentity }

// RecordingRequest names a room that needs a recorder.
type RecordingRequest struct {
	Room string `json:"room"`
	// Token admits one recorder, for as long as the room needs one.
	Token string `json:"token"`
}
