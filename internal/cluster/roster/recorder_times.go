package roster

import "github.com/curvato/steadycall/internal/platform/eventloop"

// RecorderTimes lets any owner tell a recorder since when its recording has had none.
type RecorderTimes struct {
	// JoinTime is that of the latest recorder, which has certainly lived until AliveTime.
	JoinTime  eventloop.WallTime `json:"join,omitzero"`
	AliveTime eventloop.WallTime `json:"alive,omitzero"`
	// PredecessorTime is until when the earlier recorders have accounted for the recording, or 0 if there was none.
	PredecessorTime eventloop.WallTime `json:"predecessor,omitzero"`
}

// GetRecorderTimes returns the staged Header.RecorderTimes.
func (w *Writer) GetRecorderTimes() RecorderTimes { return w.stagedHeader.RecorderTimes }

// StageRecorderTimes stores times, without a roster version.
func (w *Writer) StageRecorderTimes(times RecorderTimes) {
	w.stagedHeader.RecorderTimes = times
	w.StageHeader()
}
