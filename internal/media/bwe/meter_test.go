package bwe

import (
	"testing"
	"time"
)

func TestQueueYieldsASampleAtTheHighestJitterMargin(t *testing.T) {
	const packetCount, packetSize, expected = 40, 1000, 400 * Kbps
	m := meter{baseline: delayBaseline{margin: 100 * time.Millisecond}, runLength: packetCount - 1}
	for index := range packetCount {
		m.count++
		*m.getArrival(0) = arrival{size: packetSize, arrivalTime: expected.GetDuration(index * packetSize)}
	}
	if measured, isValid := m.getSample(); !isValid || measured.capacity != expected {
		t.Errorf("expected a valid sample of %d bps, actual valid %t and %d bps", expected, isValid, measured.capacity)
	}
}
