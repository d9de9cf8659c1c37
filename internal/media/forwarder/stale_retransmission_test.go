package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

func TestProbeThatRepeatsOldKeyframeIsIgnoredAfterTakeover(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	checkStaleProbeIsIgnored(t, sender.testClient, receiver)
}

func checkStaleProbeIsIgnored(t *testing.T, sender, receiver *testClient) {
	t.Helper()
	const rtxSSRC = 0x7777
	call := receiver.call
	// The packets of the call's first keyframe, wrapped as Firefox does to probe its uplink.
	var probes [][]byte
	var keyframe rtppacket.Header
	sender.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) != nil || packet.PayloadType != profile.PayloadTypeVideoRED {
			return data
		}
		if len(probes) == 0 {
			keyframe = packet.Header
		}
		if packet.SSRC == keyframe.SSRC && packet.Timestamp == keyframe.Timestamp {
			header := rtppacket.Header{
				SSRC: rtxSSRC, PayloadType: profile.PayloadTypeREDRTX, Sequence: uint16(len(probes)), Timestamp: packet.Timestamp,
				Marker: packet.Marker, MID: profile.CameraIndex,
			}
			header.AddExtension(profile.ExtensionMID)
			probes = append(probes, append(binary.BigEndian.AppendUint16(header.Append(nil), packet.Sequence), packet.Payload...))
		}
		return data
	}
	call.loop.RunFor(5 * time.Second)
	if !slices.Contains(sender.participant.GetReplica().Uplinks, forwarder.UplinkStream{SSRC: keyframe.SSRC, MediaIndex: profile.CameraIndex}) {
		t.Fatalf("SSRC %d is not that of the lowest layer", keyframe.SSRC)
	}
	sender.interceptRTP = func([]byte) []byte { return nil }
	call.loop.RunFor(200 * time.Millisecond)

	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	call.loop.RunFor(20 * time.Millisecond)
	frameCount := len(receiver.pictures)
	for _, probe := range probes {
		sender.participant.HandleRTP(probe)
	}
	call.loop.RunFor(300 * time.Millisecond)
	if actual := len(receiver.pictures) - frameCount; actual != 0 {
		t.Errorf("%d frames were forwarded from retransmissions of a keyframe that is 5 s old", actual)
	}
	sender.interceptRTP = nil
	call.loop.RunFor(3 * time.Second)
	receiver.expectLayer(time.Second, 0, frameRate-5)
}
