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

// IsVideo reports whether the source has pictures instead of sound.
func (s Source) IsVideo() bool { return s == SourceCamera || s == SourceScreen }

// GapReason is one of the constants below, or a protocol.PauseReason.
type GapReason string

// The reasons for a Gap of a Track.
const (
	GapOff  GapReason = "off"
	GapLeft GapReason = "left"
	// GapNoSlot means that protocol.MaxVideoSlots other videos were recorded.
	GapNoSlot = GapReason(protocol.PauseNoSlot)
	// gapSenderPause means that the recorder's node gets no pictures of the source.
	gapSenderPause = GapReason(protocol.PauseSender)
	// GapNoMedia means that a video was on, and that no frame arrived.
	GapNoMedia GapReason = "no-media"
	// GapLost means that audio packets may not have arrived, or that frames could not be stored.
	GapLost GapReason = "lost"
	// GapNoNotice means that the member's client had not acknowledged the recorder's entry.
	GapNoNotice GapReason = "no-notice"
)

// The reasons for a Gap of the Manifest, in which any source may be missing. The limits also name the Gaps of a Track.
const (
	// GapInterruption is a failure of the recorder's node or link, or of the previous recorder. That one starts at a negative time.
	GapInterruption GapReason = "interruption"
	// GapSpeakerLimit means that profile.MaxAudibleCount microphones were audible, and that more were on.
	GapSpeakerLimit GapReason = "speaker-limit"
	// GapScreenAudioLimit means that one screen was audible, and that another was shared.
	GapScreenAudioLimit GapReason = "screen-audio-limit"
)

// Manifest describes one recording. Its times in milliseconds are relative to StartTime.
type Manifest struct {
	Room string `json:"room"`
	// RecordingVersion is that of protocol.RoomState. The directories of one recording have the same.
	RecordingVersion uint64    `json:"recordingVersion,omitempty"`
	StartTime        time.Time `json:"startTime"`
	DurationMillis   int64     `json:"durationMs"`
	Status           Status    `json:"status"`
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
	// Unproven has the periods under maxProofDelay at a sound's start and at the Manifest's end that are not in File.
	// No proof of silence can cover them, so they also occur without a fault.
	Unproven []Period `json:"unproven,omitempty"`
}

// Period is a time span of a recording.
type Period struct {
	StartMillis int64 `json:"startMs"`
	EndMillis   int64 `json:"endMs"`
}

// Gap is a period in which something was not recorded.
type Gap struct {
	StartMillis int64     `json:"startMs"`
	EndMillis   int64     `json:"endMs"`
	Reason      GapReason `json:"reason"`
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
