package forwarder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

// The receiver fails the test at a frame without its reference.
func TestBurstLossInALongReplayDeliversNoFrameWithoutItsReference(t *testing.T) {
	const firstLostFrame = 20
	for _, lostFrameCount := range []int{130, 240, 252, 256} {
		t.Run(fmt.Sprint(lostFrameCount), func(t *testing.T) {
			call := newTestCall(t)
			screen := startScreenAt(call, 20*bwe.Kbps, 30*time.Second)
			receiver := call.addReceiver(screen.testClient, 720, goodLink, allCapabilities)
			call.loop.RunFor(35 * time.Second)
			packetCount := 0
			receiver.dropsDownlink = func(data []byte) bool {
				var packet rtppacket.Packet
				if packet.Parse(data) != nil || packet.PayloadType != profile.PayloadTypeVP8 || len(packet.Payload) > 300 {
					return false
				}
				packetCount++
				return packetCount > firstLostFrame && packetCount <= firstLostFrame+lostFrameCount
			}
			receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
				{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 180},
			}})
			call.loop.RunFor(40 * time.Second)
			expectLastPicture(t, receiver, screen)
		})
	}
}
