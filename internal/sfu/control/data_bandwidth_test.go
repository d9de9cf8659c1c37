package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// The harness carries no media packets, so the test measures the bitrate that the data messages leave, and not the loss of audio.
func TestBulkDataLeavesBitrateForAudio(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// Each stream takes 87% of the link.
func TestPacingDoesNotDelayAStreamThatTheLinkCarries(t *testing.T) {
	t.Parallel()
	const linkByteRate, slowByteRate, interval = 750_000 / 8, 300_000 / 8, 400 * time.Millisecond
	for name, test := range map[string]struct {
		burstCount                   int
		slowStart, slowEnd, maxDelay time.Duration
	}{
		"slow for 3 s":           {1, 5 * time.Second, 8 * time.Second, 4 * time.Second},
		"slow for 8 s":           {1, 5 * time.Second, 13 * time.Second, 7 * time.Second},
		"slow for the first 3 s": {1, 0, 3 * time.Second, 7 * time.Second},
		"in bursts":              {7, 0, 0, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			sender, receiver := c.NewClient(room).Start(), c.NewClient(room)
			waitForMedia(t, c, 5*time.Second, []*client{sender, receiver.Start()})
			c.Loop.RunEvery(time.Second, func() { receiver.Send(protocol.ClientMessage{Ping: &protocol.Ping{}}) })
			receiver.SetByteRate(linkByteRate)
			c.Loop.RunAfter(test.slowStart, func() { receiver.SetByteRate(slowByteRate) })
			c.Loop.RunAfter(test.slowEnd, func() { receiver.SetByteRate(linkByteRate) })
			var sendTimes []eventloop.Time
			var delay time.Duration
			c.Loop.RunEvery(100*time.Millisecond, func() {
				if index := len(receiver.Data); index < len(sendTimes) {
					delay = max(delay, c.Loop.Now().Sub(sendTimes[index]))
				}
			})
			for len(sendTimes) < 120 {
				for range test.burstCount {
					sender.SendData(largestText)
					sendTimes = append(sendTimes, c.Loop.Now())
				}
				c.Loop.RunFor(time.Duration(test.burstCount) * interval)
			}
			if delay > test.maxDelay {
				t.Fatalf("messages were up to %v late, expected at most %v", delay, test.maxDelay)
			}
		})
	}
}
