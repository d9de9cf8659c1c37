package recording

import (
	"cmp"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/recording/webm"
)

// track writes one Track. Its times are relative to the start of the recording.
type track struct {
	Track

	directory *directory
	index     int
	// writer is nil before the first frame, and after close.
	writer *webm.Writer
	// startTime is that of the file, and endTime the end of its latest frame.
	startTime, endTime time.Duration
	// openGap is the reason of the gap that has lasted since openGapTime and is not in Gaps yet, or is empty.
	openGap     GapReason
	openGapTime time.Duration

	audio audioState
	video videoState
}

// setReason starts a gap, or ends one. That of a video ends only with its next frame.
func (t *track) setReason(now time.Duration, reason GapReason) {
	if reason == "" && t.Source.isVideo() && t.openGap != "" {
		reason = GapNoMedia
	}
	if reason != t.openGap {
		t.addStall(now)
		t.setOpenGap(now, reason)
	}
}

func (t *track) setOpenGap(now time.Duration, reason GapReason) {
	if t.openGap != "" && now.Milliseconds() > t.openGapTime.Milliseconds() {
		t.Gaps = append(t.Gaps, Gap{t.openGapTime.Milliseconds(), now.Milliseconds(), t.openGap})
	}
	t.openGap, t.openGapTime = reason, now
}

func (t *track) writeFrame(frame webm.Frame) error {
	if t.writer == nil {
		name := fmt.Sprintf("%03d-%s.webm", t.index, t.Source)
		file, err := t.directory.createFile(name)
		if err != nil {
			return err
		}
		t.writer, t.File, t.startTime = webm.NewWriter(file, t.Source.isVideo()), name, frame.Time.Truncate(time.Millisecond)
		t.StartMillis = t.startTime.Milliseconds()
	}
	t.endTime = frame.Time + frame.Duration
	frame.Time -= t.startTime
	return t.writer.WriteFrame(frame)
}

func (t *track) flush() error {
	if t.writer == nil {
		return nil
	}
	err := t.writer.Flush()
	t.DurationMillis = t.writer.GetDuration().Milliseconds()
	return err
}

// close completes the file, and removes one that has no frame.
func (t *track) close() error {
	if t.writer == nil {
		return nil
	}
	err := t.writer.Close()
	if t.DurationMillis = t.writer.GetDuration().Milliseconds(); t.DurationMillis == 0 {
		t.directory.removeFile(t.File)
		t.File, t.StartMillis = "", 0
	}
	t.writer = nil
	return err
}

// finish is close after the audio that is still held.
func (t *track) finish() error { return cmp.Or(t.releaseAudio(1<<62), t.close()) }

// describe returns the Track as of now.
func (t *track) describe(now time.Duration) *Track {
	described := *t
	described.Gaps = append([]Gap{}, t.Gaps...)
	described.addStall(now)
	described.setOpenGap(now, "")
	return &described.Track
}
