package egress

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestDeliveryTermStartsWithItsCleanRun(t *testing.T) {
	const millisecond = eventloop.Time(time.Millisecond)
	// The previous term ends at 1,000 ms, and the next starts at least maxDeliveryGap later.
	for firstTime, expected := range map[eventloop.Time]eventloop.Time{1100: 1600, 2000: 2000} {
		engine := &Engine{}
		engine.delivery.term.End = 1000 * millisecond
		d := downlink{receiver: &Receiver{engine: engine}, estimator: *bwe.NewBacklogEstimator(500*bwe.Kbps, 0)}
		for index := range eventloop.Time(minCleanPackets) {
			sendTime := (firstTime + 50*index) * millisecond
			d.recordDelivery(sendTime, []bwe.PacketResult{{SendTime: sendTime, IsReceived: true}})
		}
		if actual := engine.delivery.term.Start / millisecond; actual != expected {
			t.Errorf("run from %d ms: expected a term from %d ms, actual %d", firstTime, expected, actual)
		}
	}
}
