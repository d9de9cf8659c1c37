package forwarder_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestTicksStayApartAfterAPauseOfTheLoop(t *testing.T) {
	const clientCount, maxBurstCount, keepaliveSize = 40, 16, 8
	call := newTestCall(t)
	packetCounts := map[eventloop.Time]int{}
	for range clientCount {
		call.addClient(clientConfig{up: goodLink, down: goodLink}).dropsDownlink = func(packet []byte) bool {
			if len(packet) == keepaliveSize {
				packetCounts[call.loop.Now()]++
			}
			return false
		}
		call.loop.RunFor(7 * time.Millisecond)
	}
	call.loop.RunFor(time.Second)
	call.loop.RunDue(call.loop.Now().Add(100 * time.Millisecond))
	clear(packetCounts)
	call.loop.RunFor(3 * time.Second)
	if actual := slices.Max(slices.Collect(maps.Values(packetCounts))); actual > maxBurstCount {
		t.Errorf("expected at most %d keepalives at one instant, actual %d", maxBurstCount, actual)
	}
}
