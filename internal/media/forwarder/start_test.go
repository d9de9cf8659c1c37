package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestJoinerOnAFastLinkStartsAtOnceAndReachesTheTopLayerInASecond(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps}, goodLink)
	call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
	call.loop.RunFor(10 * time.Second)
	call.room.PrefetchKeyframes([]protocol.Tile{
		{Track: protocol.Track{MemberID: sender.id, Source: protocol.SourceCamera}},
	})
	call.loop.RunFor(4 * goodLink.Delay)
	joiner := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	if len(joiner.collectPictures(2*goodLink.Delay)) == 0 {
		t.Error("expected a picture within one round trip of the handshake, actual none")
	}
	call.loop.RunFor(900 * time.Millisecond)
	joiner.expectLayer(time.Second, 2, frameRate-5)
}
