package mediaserver

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

func TestOverloadStartsAtOnceAndEndsWithHysteresis(t *testing.T) {
	const probeInterval = 50 * time.Millisecond
	var detector overloadDetector
	var busyTime time.Duration
	now := eventloop.Time(time.Hour)
	for _, phase := range []struct {
		utilization float64
		duration    time.Duration
		expected    bool
	}{{0.85, 5 * time.Second, false}, {1, time.Second, true}, {0.7, 5 * time.Second, true}, {0.4, time.Second, true}, {0.4, 2 * time.Second, false}} {
		var actual bool
		for range phase.duration / probeInterval {
			now, busyTime = now.Add(probeInterval), busyTime+time.Duration(phase.utilization*float64(probeInterval))
			actual = detector.handleBusyTime(now, busyTime)
		}
		if actual != phase.expected {
			t.Errorf("after %v at utilization %.2f: expected overload %t, actual %t", phase.duration, phase.utilization, phase.expected, actual)
		}
	}
}
