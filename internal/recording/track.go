package recording

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/curvato/steadycall/internal/recording/webm"
)

// track writes one Track. Its times are relative to the start of the recording.
type track struct {
	Track
	coverage

	directory *directory
	index     int
	// writer is nil before the first frame, and after close.
	writer *webm.Writer
	// startTime is that of the file, and endTime the end of its latest frame.
	startTime, endTime time.Duration
	// failure is the first error of the file. It gets no further frame, which would follow those that the error has lost.
	failure error
	// isUnheard marks the sound of a screen that has had none. It collects proofs, but is not listed.
	isUnheard bool

	audio audioState
	video videoState
}

func (t *track) writeFrame(frame webm.Frame) error {
	if t.writer == nil && t.failure == nil {
		name := fmt.Sprintf("%03d-%s.webm", t.index, t.Source)
		var file webm.File
		if file, t.failure = t.directory.createFile(name); t.failure == nil {
			t.writer, t.File, t.startTime = webm.NewWriter(file, t.Source.IsVideo()), name, frame.Time.Truncate(time.Millisecond)
			t.StartMillis = t.startTime.Milliseconds()
		}
	}
	if t.failure == nil {
		t.endTime = frame.Time + frame.Duration
		frame.Time -= t.startTime
		t.failure = t.writer.WriteFrame(frame)
	}
	return t.failure
}

func (t *track) flush() error {
	if t.writer == nil {
		return nil
	}
	t.failure = cmp.Or(t.failure, t.writer.Flush())
	t.DurationMillis = t.writer.GetDuration().Milliseconds()
	return t.failure
}

// finish writes the audio that is still held, and completes the file. It removes one that has no frame.
func (t *track) finish() error {
	err, storedTime := t.releaseAudio(math.MaxInt64), time.Duration(0)
	if t.writer == nil && t.failure == nil {
		return err
	}
	if t.writer != nil {
		err = cmp.Or(err, t.writer.Close())
		if t.DurationMillis = t.writer.GetDuration().Milliseconds(); t.DurationMillis == 0 {
			t.directory.removeFile(t.File)
			t.File, t.StartMillis = "", 0
		} else {
			storedTime = t.startTime + t.writer.GetDuration()
		}
	}
	if err = cmp.Or(t.failure, err); err != nil {
		t.written = t.written.subtract(periodSet{{storedTime, math.MaxInt64}})
		if t.Source.IsVideo() {
			// The picture of an idle screen is lost too.
			t.lost.addPeriod(storedTime, math.MaxInt64)
		}
		t.setReason(storedTime, GapLost)
	}
	t.writer, t.failure = nil, nil
	return err
}

// describe returns the Track as of now.
func (t *track) describe(now time.Duration, room *roomCoverage) *Track {
	described := t.Track
	described.Gaps, described.Unproven = t.listGaps(now, t.Source.IsVideo(), func(unproven period) GapReason {
		switch {
		case t.Source.IsVideo():
			return GapNoMedia
		case t.Source == SourceMicrophone && room.overlaps(GapSpeakerLimit, unproven):
			return GapSpeakerLimit
		case t.Source == SourceScreenAudio && room.overlaps(GapScreenAudioLimit, unproven):
			return GapScreenAudioLimit
		default:
			return GapLost
		}
	})
	return &described
}
