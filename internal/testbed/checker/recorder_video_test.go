package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

const lastFallbackSlot = 47

func TestEachStreamOfATileIsCheckedByItself(t *testing.T) {
	for expected, lastFallbackNumber := range map[string]uint32{"": 4, "frame 4, was skipped": 8} {
		sharp := newTestSlot(t)
		fallback := *sharp
		fallback.slot, fallback.layer = lastFallbackSlot, testmedia.FallbackLayer
		sharp.forward(0, 1)
		fallback.forward(0)
		sharp.forward(2, 3, 4)
		fallback.forward(lastFallbackNumber)
		expectViolation(t, &sharp.recorder.Finish().Findings, PromiseDecodability, expected)
	}
}

func TestOnlyShownFramesEarnQuality(t *testing.T) {
	const sharp, fallback = 1, testmedia.FallbackLayer
	type frameID struct {
		layer  int
		number uint32
	}
	for name, test := range map[string]struct {
		shown          []frameID
		expectedBytes  float64
		expectedLayers []int
		violation      string
	}{
		"sharp only":       {[]frameID{{sharp, 0}, {sharp, 4}}, 200, []int{sharp}, ""},
		"both in turn":     {[]frameID{{sharp, 0}, {fallback, 4}, {sharp, 8}}, 300, []int{sharp, fallback, sharp}, ""},
		"the same picture": {[]frameID{{fallback, 4}, {sharp, 4}, {sharp, 4}, {fallback, 4}}, 200, []int{fallback}, ""},
		"an older picture": {[]frameID{{fallback, 8}, {sharp, 4}}, 100, []int{fallback}, "went back in capture time"},
		"undecoded frame":  {[]frameID{{sharp, 2}}, 0, nil, "which was not decoded"},
	} {
		t.Run(name, func(t *testing.T) {
			recorder, _ := newTestRecorder()
			for number := uint32(0); number <= 8; number += 4 {
				frame := buildDecodedFrame(buildTag(1, fallback, number))
				frame.Slot = lastFallbackSlot
				recorder.HandleDecodedFrame(frame)
				recorder.HandleDecodedFrame(buildDecodedFrame(buildTag(1, sharp, number)))
			}
			for _, id := range test.shown {
				recorder.HandleShownFrame(buildDecodedFrame(buildTag(1, id.layer, id.number)))
			}
			record := recorder.Finish()
			expectViolation(t, &record.Findings, PromiseDecodability, test.violation)
			var layers []int
			for _, step := range record.Tiles[0].Layers {
				layers = append(layers, step.Value)
			}
			byteCount := record.Tiles[0].OnTimeBytes.Sum(Spans{{0, time.Minute}})
			if byteCount != test.expectedBytes || !slices.Equal(layers, test.expectedLayers) {
				t.Errorf("expected %g bytes and layers %v, actual %g and %v",
					test.expectedBytes, test.expectedLayers, byteCount, layers)
			}
		})
	}
}
