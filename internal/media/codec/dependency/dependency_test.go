package dependency

import (
	"encoding/hex"
	"errors"
	"testing"
)

func TestAppendRoundTrips(t *testing.T) {
	for spatialLayerCount := 1; spatialLayerCount <= 3; spatialLayerCount++ {
		var parser Parser
		steady := Descriptor{Frame: getTemplate(3*spatialLayerCount-1, spatialLayerCount), FrameNumber: 65535, IsFrameEnd: true}
		if _, err := parser.Parse(steady.Append(nil, spatialLayerCount, false)); !errors.Is(err, ErrUnknownTemplate) {
			t.Errorf("expected ErrUnknownTemplate before a structure, actual %v", err)
		}
		for index, expected := range []Descriptor{
			{FrameNumber: 1, IsFrameStart: true},
			steady,
			{Frame: Frame{TemporalLayer: 1, ReferenceDiffs: [MaxReferences]uint16{1, 16, 17, 4096}}},
		} {
			data := expected.Append(nil, spatialLayerCount, index == 0)
			if actual, err := parser.Parse(data); err != nil || actual != expected || (len(data) == mandatorySize) != (expected == steady) {
				t.Errorf("Parse(%x): expected %+v, actual %+v, error %v", data, expected, actual, err)
			}
		}
	}
}

// The descriptors were captured from Chromium 156, which sent VP9 as L2T3_KEY and then as L1T3.
func TestParseReadsChromiumDescriptors(t *testing.T) {
	var parser Parser
	for _, test := range []struct {
		encoded  string
		expected Frame
	}{
		{"800001c00514853aaaa8018004004002a02a0060010015d34514174d144c700874321651118543276809f8059813f80b38e0", Frame{}},
		{"c50004", Frame{SpatialLayer: 1, ReferenceDiffs: [MaxReferences]uint16{1}}},
		{"ca0059814214eaa860414d1410208427013f00b3", Frame{}},
		{"cc00d7", Frame{TemporalLayer: 1, ReferenceDiffs: [MaxReferences]uint16{2}}},
		{"ce00d8", Frame{TemporalLayer: 2, ReferenceDiffs: [MaxReferences]uint16{1}}},
		{"8b00d9", Frame{ReferenceDiffs: [MaxReferences]uint16{4}}},
	} {
		data, _ := hex.DecodeString(test.encoded)
		if actual, err := parser.Parse(data); err != nil || actual.Frame != test.expected {
			t.Errorf("Parse(%s): expected %+v, actual %+v, error %v", test.encoded, test.expected, actual, err)
		}
	}
}

// FuzzParser requires that an error leaves the templates unchanged.
func FuzzParser(f *testing.F) {
	f.Add((&Descriptor{}).Append(nil, 3, true), []byte{0xc4, 0, 2})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var parser Parser
		for _, data := range [][]byte{first, second} {
			before := parser
			if _, err := parser.Parse(data); err != nil && parser != before {
				t.Fatalf("error %v changed the parser", err)
			}
		}
	})
}
