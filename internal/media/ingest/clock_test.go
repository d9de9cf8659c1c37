package ingest

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestQueuedFirstReportDoesNotAdvanceCaptureTimes(t *testing.T) {
	const timestamp = 5000
	sendTime := eventloop.Time(time.Hour)
	clock := StreamClock{sender: new(senderClock), Rate: profile.VideoClockRate}
	unwrapped := clock.handlePacket(sendTime, timestamp)
	clock.handleReport(sendTime.Add(time.Second+90*time.Millisecond),
		ClockAnchor{Timestamp: timestamp + profile.VideoClockRate, Time: eventloop.Time(time.Minute)})
	if deviation := clock.GetCaptureTime(unwrapped).Sub(sendTime); deviation != 0 {
		t.Errorf("the report moved the capture time by %s", deviation)
	}
}
