package bwe

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestTrainsAreShortWhileTheCapacityIsSteady(t *testing.T) {
	p := prober{}
	now := eventloop.Time(time.Hour)
	for index, step := range []struct {
		capacity Bitrate
		duration time.Duration
	}{
		{2000 * Kbps, probeDuration}, {2050 * Kbps, steadyProbeDuration},
		{3000 * Kbps, probeDuration}, {1000 * Kbps, probeDuration}, {1000 * Kbps, steadyProbeDuration},
	} {
		now = now.Add(probeInterval)
		probe, isDue := p.pollProbe(now, step.capacity, 5*Mbps, 5*time.Millisecond)
		if expected := step.capacity.GetBytes(step.duration); !isDue || probe.MinBytes != expected {
			t.Errorf("train %d: expected %d bytes, actual %+v", index, expected, probe)
		}
	}
}
