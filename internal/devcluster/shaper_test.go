package devcluster

import (
	"bytes"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

func TestShaperDelaysAndThenDropsAtTheLowerLimit(t *testing.T) {
	for _, limits := range [][2]bwe.Bitrate{{8, 0}, {0, 8}, {8, 20}, {20, 8}} {
		shaper := Shaper{Capacity: limits[0] * bwe.Mbps}
		shaper.SetImpairment(0, limits[1]*bwe.Mbps)
		for index := 1; index <= 60; index++ {
			delay, isDropped := shaper.AdmitPacket(0, 1000)
			if isDropped != (index > 50) || !isDropped && delay != time.Duration(index)*time.Millisecond {
				t.Fatalf("limits %d Mbps, packet %d: delay %s, dropped %t", limits, index, delay, isDropped)
			}
		}
	}
}

func TestLossDelaysAStreamAndLosesNoByte(t *testing.T) {
	const roundTrip = 40 * time.Millisecond
	var shaper Shaper
	var actual bytes.Buffer
	shaper.SetImpairment(0.1, 0)
	// Without pipelining, these chunks would take minutes.
	expected, startTime := strings.Repeat("0123456789", 1000), time.Now()
	path := StreamPath{RoundTrip: roundTrip, Shapers: []*Shaper{&shaper}, WaitUntilOpen: func() {}}
	path.CopyStream(&actual, iotest.OneByteReader(strings.NewReader(expected)))
	if elapsed := time.Since(startTime); actual.String() != expected || elapsed < roundTrip*3/2 {
		t.Errorf("expected %d bytes in order after at least %s, actual %d bytes after %s",
			len(expected), roundTrip*3/2, actual.Len(), elapsed)
	}
}
