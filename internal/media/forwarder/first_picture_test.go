package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestPrefetchedKeyframeStartsATileWithoutAnotherRequest(t *testing.T) {
	sender, _ := startSteeredCall(t, goodLink, 180)
	call := sender.call
	call.loop.RunFor(8 * time.Second)
	requestCount := call.engine.Counters.KeyframeRequests
	call.room.PrefetchKeyframes([]protocol.Tile{{Track: protocol.Track{MemberID: sender.id, Source: protocol.SourceCamera}}})
	call.loop.RunFor(3*goodLink.Delay + 40*time.Millisecond)
	joiner := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	// A keyframe that was requested only now would need three times the link's delay.
	pictureCount := len(joiner.collectPictures(2 * goodLink.Delay))
	if requestCount = call.engine.Counters.KeyframeRequests - requestCount; pictureCount == 0 || requestCount != 1 {
		t.Fatalf("expected pictures from 1 request, actual %d pictures from %d", pictureCount, requestCount)
	}
}
