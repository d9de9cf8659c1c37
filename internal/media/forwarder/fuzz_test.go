package forwarder_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// recordUplink returns the first packets of a sender, each after its 16-bit length.
func recordUplink(t testing.TB, video codec.Video) []byte {
	var script []byte
	call := newTestCall(t)
	layers := []uplink.Layer{{Width: 320, Height: 180, MaxBitrate: 30 * bwe.Kbps}, {Width: 640, Height: 360, MaxBitrate: 30 * bwe.Kbps}}
	sender := call.addSender(uplink.Config{Camera: uplink.VideoConfig{Codec: video, Layers: layers}, HasULPFEC: video == codec.VP8}, goodLink)
	sender.interceptRTP = func(packet []byte) []byte {
		if len(script) < 3000 {
			script = append(binary.BigEndian.AppendUint16(script, uint16(len(packet))), packet...)
		}
		return nil
	}
	for _, packet := range [][]byte{rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(0)), rtppacket.AppendNACK(nil, 1, testEpoch.GetVideoSSRC(0), []uint16{1, 2})} {
		sender.interceptRTP(packet)
	}
	call.loop.RunFor(time.Second)
	return script
}

// FuzzUplink sends arbitrary packets to a room in which another member watches the sender.
// The call fails on a panic, or on an outgoing packet above maxRTPSize.
func FuzzUplink(f *testing.F) {
	for _, video := range []codec.Video{codec.VP8, codec.VP9, codec.H264} {
		f.Add(recordUplink(f, video))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		call := newTestCall(t)
		sender := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
		sender.participant.SetPublishing(protocol.Publishing{Microphone: true, Camera: true, Screen: true})
		receiver := call.addReceiver(sender, 720, goodLink, allCapabilities)
		receiver.acceptsAnyMedia = true
		for len(script) > 2 {
			end := min(2+int(binary.BigEndian.Uint16(script))%maxRTPSize, len(script))
			if packet := script[2:end]; secure.ClassifyPacket(packet) == secure.PacketRTCP {
				sender.participant.HandleRTCP(packet)
				receiver.participant.HandleRTCP(packet)
			} else {
				sender.participant.HandleRTP(packet)
			}
			script = script[end:]
			call.loop.RunFor(15 * time.Millisecond)
		}
		call.loop.RunFor(200 * time.Millisecond)
	})
}
