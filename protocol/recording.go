package protocol

import "time"

const (
	// RecorderIdentity is that of a room's recorder. Media is recorded only while the roster has that identity.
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

// RecorderStatus goes to a room's recorder about once a second, and when it changes. The recorder answers with Applied,
// as a sign of life.
type RecorderStatus struct {
	// RosterVersion is that of the roster which Unnotified refers to.
	RosterVersion uint64 `json:"rosterVersion"`
	// Unnotified lists the members that have joined before the recorder, and have not acknowledged a recorder's entry.
	Unnotified []MemberID `json:"unnotified,omitempty"`
	// PredecessorAgeMillis is at least the time since the failure or leave of the recording's previous recorder, or 0 if there was none.
	PredecessorAgeMillis int64 `json:"predecessorAgeMs,omitempty"`
}
