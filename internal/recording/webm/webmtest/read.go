// Package webmtest reads the files of package webm, for tests.
package webmtest

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/at-wat/ebml-go"
	ebmlwebm "github.com/at-wat/ebml-go/webm"

	"github.com/curvato/steadycall/internal/recording/webm"
)

// ReadFile returns the segment and the frames of a file, and fails the test unless their times rise.
func ReadFile(t testing.TB, path string) (segment ebmlwebm.Segment, frames []webm.Frame) {
	t.Helper()
	var document struct {
		EBML    ebmlwebm.EBMLHeader
		Segment ebmlwebm.Segment
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = ebml.Unmarshal(bytes.NewReader(data), &document)
	}
	if err != nil {
		t.Fatalf("read %s: %v", path, err)
	}
	for _, cluster := range document.Segment.Cluster {
		for _, block := range cluster.SimpleBlock {
			frameTime := time.Duration(int64(cluster.Timecode)+int64(block.Timecode)) * time.Millisecond
			if len(frames) > 0 && frameTime <= frames[len(frames)-1].Time {
				t.Fatalf("%s has a frame at %s after one at %s", path, frameTime, frames[len(frames)-1].Time)
			}
			frames = append(frames, webm.Frame{Time: frameTime, IsKeyframe: block.Keyframe, Data: block.Data[0]})
		}
	}
	return document.Segment, frames
}
