package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// TestBulkDataLeavesBitrateForAudio checks the mean bitrate of a transfer. This test checks it between consecutive messages.
func TestBulkDataLeavesBitrateForAudioThroughoutATransfer(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the gateway measures a link by saturating it, and paces a backlog for only 20 s")
	const linkBitrate, audioBitrate, messageCount = 300_000, 32_000, 50
	c := controltest.New(t, controltest.Options{})
	sender, receiver := c.NewClient(room).Start(), c.NewClient(room)
	receiver.BytesPerSecond = linkBitrate / 8
	waitForMedia(t, c, 5*time.Second, []*client{sender, receiver.Start()})
	var arrivalTimes []eventloop.Time
	c.Loop.RunEvery(10*time.Millisecond, func() {
		if len(receiver.Data) > len(arrivalTimes) {
			arrivalTimes = append(arrivalTimes, c.Loop.Now())
		}
	})
	sendLargeData(c, []*client{sender}, messageCount)
	waitForDataCount(c, 3*time.Minute, messageCount, receiver)
	for index, arrivalTime := range arrivalTimes[1:] {
		if bitrate := float64(8*len(largestText)) / arrivalTime.Sub(arrivalTimes[index]).Seconds(); bitrate > linkBitrate-audioBitrate {
			t.Errorf("after %v, data messages took %.0f of %d bit/s, expected %d to be left for audio", arrivalTime.Sub(arrivalTimes[0]), bitrate, linkBitrate, audioBitrate)
		}
	}
}
