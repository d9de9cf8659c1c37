package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

// Chromium takes the lag of a timestamp for network delay, and applies it to the slot's later frames.
func TestReplayedFramesHaveRecentTimestamps(t *testing.T) {
	const maxLag = 400 * time.Millisecond
	for name, subscriptionTime := range map[string]time.Duration{"active": 1200 * time.Millisecond, "idle": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			call := newTestCall(t)
			screen := startScreenAt(call, 20*bwe.Kbps, 8*time.Second)
			call.addScreenReceiver(screen, goodLink)
			receiver := call.addReceiver(screen.testClient, 720, goodLink, allCapabilities)
			call.loop.RunFor(subscriptionTime)
			live := receiver.pictures[len(receiver.pictures)-1]
			receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
				{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 180},
			}})
			replayedCount := 0
			for _, picture := range receiver.collectPictures(6 * time.Second) {
				if picture.receiveTime.Sub(picture.CaptureTime) > 2*maxLag {
					replayedCount++
				}
				// The timestamps of all slots share their origin.
				elapsed := rtppacket.ConvertToDuration(int64(int32(picture.header.Timestamp-live.header.Timestamp)), profile.VideoClockRate)
				if lag := picture.receiveTime.Sub(live.receiveTime) - elapsed; lag > maxLag || lag < -maxLag {
					t.Fatalf("frame %+v has a timestamp that lags by %v, expected at most %v", picture.frameKey, lag, maxLag)
				}
			}
			if replayedCount == 0 {
				t.Fatal("no frame was replayed")
			}
		})
	}
}
