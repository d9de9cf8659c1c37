package latency

import (
	"testing"
	"time"
)

func TestAddSampleUsesInclusiveBounds(t *testing.T) {
	for index := range BoundCount {
		var histogram Histogram
		histogram.AddSample(GetBound(index))
		histogram.AddSample(GetBound(index) + 1)
		if histogram.Counts[index] != 1 || histogram.Counts[index+1] != 1 {
			t.Errorf("samples at and above %v: expected buckets %d and %d, actual counts %v", GetBound(index), index, index+1, histogram.Counts)
		}
	}
}

func TestGetQuantileOfInterval(t *testing.T) {
	var before, interval Histogram
	if _, ok := before.GetQuantile(0.99); ok {
		t.Error("an empty histogram has a quantile")
	}
	before.AddSample(time.Minute)
	after := before
	for index := range 1000 {
		after.AddSample(time.Duration(index+1) * 10 * time.Microsecond)
	}
	interval.AddInterval(&before, &after)
	for share, expected := range map[float64]time.Duration{0.05: 500 * time.Microsecond, 0.99: 9900 * time.Microsecond, 1: 10 * time.Millisecond} {
		if actual, _ := interval.GetQuantile(share); (actual - expected).Abs() > time.Microsecond {
			t.Errorf("GetQuantile(%v): expected %v, actual %v", share, expected, actual)
		}
	}
	if actual, ok := after.GetQuantile(1); !ok || actual != GetBound(BoundCount-1) {
		t.Errorf("GetQuantile(1) with an overflow: expected the last bound, actual %v", actual)
	}
}
