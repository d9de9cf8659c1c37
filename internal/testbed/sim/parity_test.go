package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

// A retransmission takes over 400 ms on this link, and the tiles leave no room for duplicates.
// Over six seeds the share is 0.006 to 0.010 with parity, and 0.027 to 0.035 without.
func TestParityRestoresFallbackFramesThatNoRetransmissionCanSave(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 30s,
rooms: [{count: 2, size: 12, links: far, join: {over: 100ms}}],
links: {far: {rtt: 220ms, loss: 4%, burst_length: 2, down: {rate: 500kbps}, up: {rate: 2Mbps}}}}`)
	window := checker.Spans{{Start: 8 * time.Second, End: 29 * time.Second}}
	var stalledTime, tileTime time.Duration
	for _, subject := range verdict.Subjects {
		for _, tile := range subject.Tiles {
			stalledTime += window.Intersect(tile.Forwarded).Subtract(tile.Playing).GetDuration()
			tileTime += window.Intersect(tile.Forwarded).GetDuration()
		}
	}
	if actual := stalledTime.Seconds() / tileTime.Seconds(); tileTime == 0 || actual > 0.016 {
		t.Errorf("expected the downlink to stall at most 0.016 of the forwarded video, actual %.4f", actual)
	}
}
