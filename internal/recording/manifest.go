// Package recording is the recorder: a member that writes each source of a room to a WebM file, with a manifest
// that aligns the files and lists what they lack. docs/recording.md describes the output.
package recording

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/curvato/steadycall/protocol"
)

const manifestName = "manifest.json"

// Status is the state of a recording.
type Status string

// The values of Status.
const (
	// StatusRecording also remains after a crash of the recorder.
	StatusRecording Status = "recording"
	StatusComplete  Status = "complete"
	StatusFailed    Status = "failed"
)

// Source is a kind of media that a member sends.
type Source string

// The values of Source.
const (
	SourceMicrophone  Source = "microphone"
	SourceCamera             = Source(protocol.SourceCamera)
	SourceScreen             = Source(protocol.SourceScreen)
	SourceScreenAudio Source = "screen-audio"
)

func (s Source) isVideo() bool { return s == SourceCamera || s == SourceScreen }

// GapReason is one of the constants below, or a protocol.PauseReason.
type GapReason string

// The reasons for a Gap of a Track.
const (
	GapOff  GapReason = "off"
	GapLeft GapReason = "left"
	// GapNoSlot means that protocol.MaxVideoSlots other videos were recorded.
	GapNoSlot = GapReason(protocol.PauseNoSlot)
	// GapNoMedia means that a video was on, and that no frame arrived.
	GapNoMedia GapReason = "no-media"
	// GapLost means that audio packets did not arrive.
	GapLost GapReason = "lost"
)

// The reasons for a Gap of the Manifest, in which any audio may be missing.
const (
	// GapInterruption is a failure of a node, or of the recorder's link.
	GapInterruption GapReason = "interruption"
	// GapSpeakerLimit means that profile.MaxAudibleCount microphones were audible, and that more were on.
	GapSpeakerLimit GapReason = "speaker-limit"
	// GapScreenAudioLimit means that one screen was audible, and that another was shared.
	GapScreenAudioLimit GapReason = "screen-audio-limit"
)

// Manifest describes one recording. Its times in milliseconds are relative to StartTime.
type Manifest struct {
	Room           string    `json:"room"`
	StartTime      time.Time `json:"startTime"`
	DurationMillis int64     `json:"durationMs"`
	Status         Status    `json:"status"`
	// EndReason says in words why a recording is complete or has failed.
	EndReason string   `json:"endReason,omitempty"`
	Tracks    []*Track `json:"tracks"`
	Gaps      []Gap    `json:"gaps"`
}

// Track is one source of one member.
type Track struct {
	MemberID protocol.MemberID `json:"memberId"`
	Identity string            `json:"identity"`
	Name     string            `json:"name,omitempty"`
	Source   Source            `json:"source"`
	// File is empty if no media was recorded. Its time 0 is StartMillis.
	File           string `json:"file,omitempty"`
	StartMillis    int64  `json:"startMs"`
	DurationMillis int64  `json:"durationMs"`
	Gaps           []Gap  `json:"gaps"`
}

// Gap is a period in which something was not recorded.
type Gap struct {
	StartMillis int64     `json:"startMs"`
	EndMillis   int64     `json:"endMs"`
	Reason      GapReason `json:"reason"`
}

// maxGapDistance is the longest time between two gaps with one reason that are listed as one. It bounds their number.
const maxGapDistance = 500 * time.Millisecond

// addGap appends a gap, or extends a recent one that has the same reason.
func addGap(gaps []Gap, start, end time.Duration, reason GapReason) []Gap {
	added := Gap{StartMillis: max(start.Milliseconds(), 0), EndMillis: end.Milliseconds(), Reason: reason}
	// The gaps of the Manifest's three reasons can overlap.
	for index := len(gaps) - 1; index >= max(len(gaps)-3, 0); index-- {
		if gap := &gaps[index]; gap.Reason == reason && added.StartMillis-gap.EndMillis <= maxGapDistance.Milliseconds() {
			gap.StartMillis, gap.EndMillis = min(gap.StartMillis, added.StartMillis), max(gap.EndMillis, added.EndMillis)
			return gaps
		}
	}
	return append(gaps, added)
}

// ReadManifest returns the manifest of the recording in directory.
func ReadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return &manifest, nil
}
