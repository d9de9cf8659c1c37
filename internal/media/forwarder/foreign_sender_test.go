package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/protocol"
)

const foreignSSRC = 7

// playForeignFrames sends each frame's H.264 payloads without simulcast, and returns the number of pictures that a receiver gets.
// The packet with sequence number lateSequence arrives at the end of its frame.
func playForeignFrames(t *testing.T, hasMID bool, lateSequence uint16, frames ...[]string) int {
	call := newTestCall(t)
	capabilities := allCapabilities
	capabilities.DeclaredSSRCs[0].Media = foreignSSRC
	sender := call.addClient(clientConfig{capabilities: capabilities, up: goodLink, down: goodLink})
	sender.participant.SetPublishing(protocol.Publishing{Camera: true})
	receiver := call.addReceiver(sender, 180, goodLink, allCapabilities)
	receiver.acceptsAnyMedia = true
	pictureCount := 0
	receiver.dropsDownlink = func(data []byte) bool {
		if data[1] == 0x80|profile.PayloadTypeH264 {
			pictureCount++
		}
		return false
	}
	header := rtppacket.Header{SSRC: foreignSSRC, PayloadType: profile.PayloadTypeH264, MID: profile.CameraIndex}
	if hasMID {
		header.AddExtension(profile.ExtensionMID)
	}
	for _, payloads := range frames {
		header.Timestamp += profile.VideoClockRate / frameRate
		var packets, latePackets [][]byte
		for index, payload := range payloads {
			header.Sequence, header.Marker = header.Sequence+1, index == len(payloads)-1
			if packet := append(header.Append(nil), payload...); header.Sequence == lateSequence {
				latePackets = append(latePackets, packet)
			} else {
				packets = append(packets, packet)
			}
		}
		for _, packet := range slices.Concat(packets, latePackets) {
			sender.participant.HandleRTP(packet)
		}
		call.loop.RunFor(time.Second / frameRate)
	}
	return pictureCount
}

const (
	ppsUnit, seiUnit   = "\x68\xce\x3c\x80", "\x06\x05\x01x\x80"
	idrUnit, sliceUnit = "\x65\x88data", "\x41\x9adata"
)

var spsUnit = string(appendSPS(nil, cameraLayers[0])[4:])

func TestH264FramesWithSEIOrPPSPacketsAreForwarded(t *testing.T) {
	for lateSequence := range uint16(9) {
		if actual := playForeignFrames(t, true, lateSequence,
			[]string{spsUnit, ppsUnit, seiUnit, idrUnit}, []string{ppsUnit, sliceUnit}, []string{seiUnit, sliceUnit}); actual != 3 {
			t.Errorf("lateSequence %d: expected 3 pictures, actual %d", lateSequence, actual)
		}
	}
}

func TestVideoWithoutMIDIsBoundByItsDeclaredSSRC(t *testing.T) {
	if actual := playForeignFrames(t, false, 0, []string{spsUnit, ppsUnit, idrUnit}, []string{sliceUnit}); actual != 2 {
		t.Errorf("expected 2 pictures, actual %d", actual)
	}
}
