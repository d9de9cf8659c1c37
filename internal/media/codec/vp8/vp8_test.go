package vp8

import (
	"bytes"
	"testing"

	"github.com/pion/rtp/codecs"
)

func TestParseDimensions(t *testing.T) {
	keyframe := []byte("\x10\x02\x00\x9d\x01\x2a\x00\x45\xd0\x02")
	if width, height := ParseDimensions(keyframe); width != 1280 || height != 720 {
		t.Errorf("expected 1280x720, actual %dx%d", width, height)
	}
	keyframe[0] |= 1
	if width, _ := ParseDimensions(keyframe); width != 0 {
		t.Errorf("expected no width for an interframe, actual %d", width)
	}
}

// FuzzDescriptor compares Parse with pion, and requires that the result survives Append.
func FuzzDescriptor(f *testing.F) {
	for _, seed := range []string{"\x10a", "\xb0\xe0\x81\x23\x45\xa0a", "\x81\x90\x23\x01a", "\x90\xf0"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var descriptor, reparsed Descriptor
		data, err := descriptor.Parse(payload)
		if err != nil {
			return
		}
		ParseDimensions(data)
		var reference codecs.VP8Packet
		if expected, err := reference.Unmarshal(payload); err != nil || !bytes.Equal(data, expected) ||
			descriptor.PictureID != reference.PictureID || descriptor.TL0Index != reference.TL0PICIDX ||
			descriptor.TemporalLayer != reference.TID || descriptor.IsLayerSync != (reference.Y == 1) {
			t.Fatalf("expected %+v, actual %+v, error %v", reference, descriptor, err)
		}
		descriptor.IsShortPictureID = false
		if _, err := reparsed.Parse(append(descriptor.Append(nil), data...)); err != nil || reparsed != descriptor {
			t.Fatalf("expected %+v, actual %+v, error %v", descriptor, reparsed, err)
		}
	})
}
