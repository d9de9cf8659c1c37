package checker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestSpansMatchBitSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSet := func() (spans Spans, bits uint64) {
		for range random.IntN(8) {
			start, length := random.IntN(50), random.IntN(12)
			spans.Add(Span{time.Duration(start), time.Duration(start + length)})
			bits |= (1<<length - 1) << start
		}
		return spans, bits
	}
	for range 2000 {
		a, aBits := drawSet()
		b, bBits := drawSet()
		for _, result := range []struct {
			name     string
			spans    Spans
			expected uint64
		}{{"Unite", a.Unite(b), aBits | bBits}, {"Intersect", a.Intersect(b), aBits & bBits}, {"Subtract", a.Subtract(b), aBits &^ bBits}} {
			for at := range time.Duration(64) {
				if result.spans.Contains(at) != (result.expected>>at&1 == 1) {
					t.Fatalf("%v.%s(%v) = %v is wrong at %d", a, result.name, b, result.spans, at)
				}
			}
			for index, span := range result.spans {
				if span.IsEmpty() || index > 0 && span.Start <= result.spans[index-1].End {
					t.Fatalf("%v.%s(%v) = %v is not normalized", a, result.name, b, result.spans)
				}
			}
		}
	}
}

func TestAddFrameJoinsFramesInAnyOrder(t *testing.T) {
	var actual Spans
	for _, at := range []time.Duration{0, 400, 200, 601, 1200, 700} {
		actual.addFrame(at, 200)
	}
	if expected := (Spans{{0, 401}, {601, 701}, {1200, 1201}}); !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestArrivalsResolveALateFaultToTheFrame(t *testing.T) {
	var arrivals Arrivals
	for at := second; at < 20*second; at += 20 * millisecond {
		arrivals.add(at, at+at/100, []scenario.Fault{{At: 10 * second}})
	}
	if actual := arrivals.FindFirstAfter(10190 * millisecond); actual.CaptureAt != 10200*millisecond || actual.At != 10302*millisecond {
		t.Errorf("expected capture 10.2s and arrival 10.302s, actual %+v", actual)
	}
	if len(arrivals.Marks) > 20 {
		t.Errorf("expected at most 20 marks, actual %d", len(arrivals.Marks))
	}
}

func TestArrivalsFollowAChangeOfDelay(t *testing.T) {
	for _, delays := range [][2]time.Duration{{2 * second, 50 * millisecond}, {50 * millisecond, 2 * second}} {
		var arrivals Arrivals
		for at := second; at < 10*second; at += 20 * millisecond {
			arrivals.add(at, at+delays[at/(5*second)], nil)
		}
		if actual := arrivals.FindFirstAfter(8 * second).getDelay(); actual != delays[1] {
			t.Errorf("expected a delay of %s, actual %s", delays[1], actual)
		}
	}
}

func TestDelayQuantileRoundsUp(t *testing.T) {
	var histogram DelayHistogram
	for index := range 100 {
		histogram.add(time.Duration(index)*10*millisecond + 1)
	}
	for quantile, expected := range map[float64]time.Duration{0.1: 95 * millisecond, 0.95: 950 * millisecond} {
		if actual, _ := histogram.GetQuantile(quantile); actual != expected {
			t.Errorf("GetQuantile(%g): expected %s, actual %s", quantile, expected, actual)
		}
	}
}
