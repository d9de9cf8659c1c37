package worker

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestSenderLimiterAdmitsRatePlusBurst(t *testing.T) {
	const packetSize, seconds = 1250, 10
	for offeredPerSecond, expected := range map[int]int{900: 9000, 5000: 11000} {
		var limiter senderLimiter
		actual := 0
		for i := range seconds * offeredPerSecond {
			if limiter.admitPacket(eventloop.Time(i*int(time.Second)/offeredPerSecond), packetSize) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d packets a second: expected %d admitted, actual %d", offeredPerSecond, expected, actual)
		}
	}
}
