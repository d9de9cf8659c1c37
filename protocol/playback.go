package protocol

import "fmt"

// Playback is what a client has measured since its join, for the record of its call. Each report replaces the previous one.
type Playback struct {
	// VideoMillis sums the time of the camera tiles that were visible and not paused.
	// StalledMillis is its part in gaps of over 200 ms between shown frames.
	VideoMillis   int64 `json:"videoMs"`
	StalledMillis int64 `json:"stalledMs"`
	// AudioMillis sums the audio that was played, without silence. ConcealedMillis is its part that replaced lost audio.
	AudioMillis     int64 `json:"audioMs"`
	ConcealedMillis int64 `json:"concealedMs"`
	// CPULimitedMillis is the time in which the client has sent less video for lack of CPU.
	CPULimitedMillis int64 `json:"cpuLimitedMs"`
	// IsCPUUnmeasured means that the client's browser has never said whether it lacks CPU.
	IsCPUUnmeasured bool `json:"cpuUnmeasured,omitempty"`
}

// maxPlaybackMillis exceeds MaxVideoSlots tiles for a year.
const maxPlaybackMillis = 1 << 40

// Validate returns ErrorBadRequest for a figure that is negative, or exceeds its total.
func (p *Playback) Validate() *Error {
	for _, field := range [...]struct {
		name         string
		value, limit int64
	}{
		{"videoMs", p.VideoMillis, maxPlaybackMillis}, {"stalledMs", p.StalledMillis, p.VideoMillis},
		{"audioMs", p.AudioMillis, maxPlaybackMillis}, {"concealedMs", p.ConcealedMillis, p.AudioMillis},
		{"cpuLimitedMs", p.CPULimitedMillis, maxPlaybackMillis},
	} {
		if field.value < 0 || field.value > field.limit {
			return &Error{Code: ErrorBadRequest, Message: fmt.Sprintf("ping.playback.%s is %d, expected 0 to %d", field.name, field.value, field.limit)}
		}
	}
	return nil
}
