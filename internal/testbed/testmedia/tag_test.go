package testmedia

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func FuzzTagsRoundTrip(f *testing.F) {
	video, audio := make([]byte, MinVideoFrameSize), make([]byte, minAudioFrameSize)
	videoTag := VideoTag{
		Sender: 71999, Source: protocol.SourceScreen, Layer: 1, TemporalLayer: 2, IsKeyframe: true, HasInterLayerReference: true,
		Number: 1 << 31, ReferenceOffsets: [2]uint8{3, 1}, CaptureAt: time.Hour, Size: 150000,
	}
	audioTag := AudioTag{Sender: 71999, CaptureAt: time.Hour}
	videoTag.Write(video)
	audioTag.Write(audio)
	if actual, isValid := ParseVideoTag(video); actual != videoTag || !isValid {
		f.Errorf("ParseVideoTag: expected %+v, actual %+v (valid %t)", videoTag, actual, isValid)
	}
	if actual, isValid := ParseAudioTag(audio); actual != audioTag || !isValid {
		f.Errorf("ParseAudioTag: expected %+v, actual %+v (valid %t)", audioTag, actual, isValid)
	}
	f.Add(video)
	f.Add(audio)
	f.Fuzz(func(t *testing.T, frame []byte) {
		buffer := make([]byte, MinVideoFrameSize)
		if expected, isValid := ParseVideoTag(frame); isValid {
			expected.Write(buffer)
			if actual, _ := ParseVideoTag(buffer); actual != expected {
				t.Errorf("expected %+v, actual %+v", expected, actual)
			}
		}
		if expected, isValid := ParseAudioTag(frame); isValid {
			expected.Write(buffer)
			if actual, _ := ParseAudioTag(buffer); actual != expected {
				t.Errorf("expected %+v, actual %+v", expected, actual)
			}
		}
	})
}
