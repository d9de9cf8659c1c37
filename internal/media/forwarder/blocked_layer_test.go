package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
)

// The loss is too small to stop the layer at its sender, and includes a packet of the keyframe with which the receiver leaves it.
func TestUpperLayerReturnsAfterALossThatIsNeverRepaired(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(5 * time.Second)
	receiver.expectLayer(time.Second, 2, frameRate-1)
	var topSSRC uint32
	for _, stream := range sender.participant.GetReplica().Uplinks {
		if stream.MediaIndex == profile.CameraIndex && stream.Layer == 2 && !stream.IsRTX {
			topSSRC = stream.SSRC
		}
	}
	startTime, keyPictureCount := call.loop.Now(), sender.keyPictureCount
	sender.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) != nil || packet.PayloadType == profile.PayloadTypeVP8RTX {
			return nil
		}
		if packet.SSRC == topSSRC && packet.Marker && (call.loop.Now().Sub(startTime) < 140*time.Millisecond || sender.keyPictureCount > keyPictureCount) {
			keyPictureCount = sender.keyPictureCount
			return nil
		}
		return data
	}
	call.loop.RunFor(2 * time.Second)
	sender.interceptRTP = nil
	call.loop.RunFor(12 * time.Second)
	receiver.expectLayer(time.Second, 2, frameRate-1)
}
