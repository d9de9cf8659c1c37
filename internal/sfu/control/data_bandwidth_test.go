package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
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

// The stream takes 87% of the link, so at half of the link's rate its backlog grows without limit.
func TestPacingDoesNotKeepABacklogOfASteadyStream(t *testing.T) {
	const burstCount, streamCount, interval = 8, 600, 400 * time.Millisecond
	c := controltest.New(t, controltest.Options{})
	sender, receiver := c.NewClient(room).Start(), c.NewClient(room)
	receiver.BytesPerSecond = 750_000 / 8
	waitForMedia(t, c, 5*time.Second, []*client{sender, receiver.Start()})
	c.Loop.RunEvery(time.Second, func() { receiver.Send(protocol.ClientMessage{Ping: &protocol.Ping{}}) })
	for round := range 2 {
		for range burstCount {
			sender.SendData(largestText)
		}
		maxLag := 0
		for index := range streamCount {
			sendLargeData(c, []*client{sender}, 1)
			maxLag = max(maxLag, round*(burstCount+streamCount)+burstCount+index+1-len(receiver.Data))
		}
		if delay := time.Duration(maxLag) * interval; delay > 15*time.Second {
			t.Fatalf("round %d: messages were up to %v late, expected at most 15 s", round, delay)
		}
		waitForDataCount(c, time.Second, (round+1)*(burstCount+streamCount), receiver)
	}
}
