package dependency

import (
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
