package recording

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/recording/webm/webmtest"
	"github.com/curvato/steadycall/protocol"
)

// FuzzFrames reads each frame as its kind, its capture time in 20 ms from now, its size, and its data.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 2, 0x78, 1, 1, 0xf0, 10, 0x10, 0, 0, 0x9d, 0x01, 0x2a, 160, 0, 90, 0, 2, 3, 1, 0x11, 0, 9, 2, 0x7b, 3})
	f.Fuzz(func(t *testing.T, input []byte) {
		recording := startFixture(t, protocol.Member{ID: 1, Identity: "ada", Publishing: microphoneAndCamera})
		for ; len(input) >= 3 && recording.now < 3*time.Second; recording.runFor(frameInterval, nil) {
			kind, captureTime := input[0]%3, recording.now+time.Duration(int8(input[1]))*frameInterval
			data := slices.Clone(input[3:min(3+int(input[2]), len(input))])
			if input = input[3+len(data):]; kind == 0 {
				audio := newAudio(1, captureTime)
				audio.Data = data
				recording.addInput(audio)
			} else {
				video := newVideo(captureTime, 0)
				video.IsKeyframe, video.Data = kind == 1, data
				recording.addInput(video)
			}
		}
		if err := recording.finish(recording.now, "the input has ended", recording.err); err != nil {
			t.Fatal(err)
		}
		for _, track := range recording.readManifest().Tracks {
			if track.File != "" {
				webmtest.ReadFile(t, filepath.Join(recording.directory.path, track.File))
			}
		}
	})
}
