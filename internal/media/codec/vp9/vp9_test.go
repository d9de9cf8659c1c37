package vp9

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"
)

// nonFlexibleKeyframe has two resolutions and a group of two pictures.
const nonFlexibleKeyframe = "\xaa\x81\x23\x00\x07\x38\x01\x40\x00\xb4\x02\x80\x01\x68\x02\x04\x02\x38\x01\x03data"

func TestParseReadsScalabilityStructure(t *testing.T) {
	var descriptor Descriptor
	var actual Structure
	data, err := descriptor.Parse([]byte(nonFlexibleKeyframe), &actual)
	expected := Structure{Resolutions: []Resolution{{320, 180}, {640, 360}}, Group: []ReferenceDiffs{{2}, {1, 3}}}
	if err != nil || string(data) != "data" || descriptor.PictureID != 0x123 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v, %+v, %q, error %v", expected, actual, descriptor, data, err)
	}
}

func TestAppendMatchesPion(t *testing.T) {
	descriptor := Descriptor{
		PictureID: 0x7ffe, IsFrameEnd: true, SpatialLayer: 2, TemporalLayer: 1, HasInterLayerReference: true, ReferenceDiffs: ReferenceDiffs{2, 127},
	}
	var actual codecs.VP9Packet
	data, err := actual.Unmarshal(append(descriptor.Append(nil, []Resolution{{320, 180}}), "data"...))
	if err != nil || string(data) != "data" || actual.PictureID != 0x7ffe || !actual.F || !actual.P || actual.B || !actual.E || !actual.D ||
		actual.SID != 2 || actual.TID != 1 || !slices.Equal(actual.PDiff, []uint8{2, 127}) || !slices.Equal(actual.Height, []uint16{180}) {
		t.Errorf("expected %+v, actual %+v, error %v", descriptor, actual, err)
	}
}

// FuzzDescriptor requires that what Parse accepts survives Append.
func FuzzDescriptor(f *testing.F) {
	f.Add([]byte(nonFlexibleKeyframe))
	f.Add([]byte("\xfc\x81\x23\x55\x03\x08data"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var expected, actual Descriptor
		var structure Structure
		data, err := expected.Parse(payload, &structure)
		if err != nil {
			return
		}
		expected.IsShortPictureID, expected.IsFlexible = false, true
		expected.IsInterPicture, expected.HasStructure = expected.ReferenceDiffs[0] != 0, len(structure.Resolutions) > 0
		reparsed, err := actual.Parse(append(expected.Append(nil, structure.Resolutions), data...), &structure)
		if err != nil || actual != expected || !bytes.Equal(reparsed, data) {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	})
}
