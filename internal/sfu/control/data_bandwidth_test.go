package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
)

// The harness carries no media packets, so the test measures the bitrate that the data messages leave, and not the loss of audio.
func TestBulkDataLeavesBitrateForAudio(t *testing.T) {
	const linkBitrate, audioBitrate, messageCount = 300_000, 32_000, 16
	c := controltest.New(t, controltest.Options{})
	sender, receiver := c.NewClient(room).Start(), c.NewClient(room)
	receiver.BytesPerSecond = linkBitrate / 8
	waitForMedia(t, c, 5*time.Second, []*client{sender, receiver.Start()})
	startTime := c.Loop.Now()
	sendLargeData(c, []*client{sender}, messageCount)
	waitForDataCount(c, time.Minute, messageCount, receiver)
	if bitrate := float64(8*messageCount*len(largestText)) / c.Loop.Now().Sub(startTime).Seconds(); bitrate > linkBitrate-audioBitrate {
		t.Fatalf("data messages took %.0f of %d bit/s, expected %d to be left for audio", bitrate, linkBitrate, audioBitrate)
	}
}
