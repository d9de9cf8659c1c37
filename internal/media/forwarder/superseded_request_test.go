package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

func TestCongestedUplinkIsNotAskedForPacketsBeforeAnArrivingKeyframe(t *testing.T) {
	up := newLink(3*bwe.Mbps, 0)
	up.Queue, up.Rate = 2*time.Second, append(up.Rate, scenario.RateStep{At: 10 * time.Second, Rate: 200 * bwe.Kbps})
	sender, _ := startCustomLayerCall(t, protocol.SourceScreen, createScreenLayers(200*bwe.Kbps, 0)[:1], up)
	sender.keyframeDuration = 2 * time.Second
	// The next packet of the screen is lost, and so is each retransmission.
	var lost *rtppacket.Packet
	sender.interceptRTP = func(data []byte) []byte {
		packet := &rtppacket.Packet{}
		if err := packet.Parse(data); err != nil {
			t.Fatal(err)
		}
		if lost == nil && packet.PayloadType == profile.PayloadTypeVideoRED {
			lost = packet
			sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, packet.SSRC))
			return nil
		}
		if packet.PayloadType == profile.PayloadTypeREDRTX {
			return nil
		}
		return data
	}
	sender.call.loop.RunFor(400 * time.Millisecond)

	requestCount := 0
	sender.interceptDownlink = func(compound []byte) {
		for secure.ClassifyPacket(compound) == secure.PacketRTCP {
			packet, rest, err := rtppacket.ParseRTCP(compound)
			if err != nil {
				t.Fatal(err)
			}
			if compound = rest; packet.Kind == rtppacket.KindNACK && slices.Contains(packet.AppendNACKSequences(nil), lost.Sequence) {
				requestCount++
			}
		}
	}
	sender.call.loop.RunFor(500 * time.Millisecond)
	if requestCount > 0 {
		t.Errorf("expected no request for sequence %d while the keyframe after it arrives, actual %d", lost.Sequence, requestCount)
	}
}
