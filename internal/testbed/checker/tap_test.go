package checker

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func TestPacketsBeforeTheClientHasKeysAreChecked(t *testing.T) {
	slot := &testSlot{testNode: newHandshakingNode(t, secure.ProfileAESGCM), sender: 1}
	slot.forward(0, 8)
	slot.finishHandshake()
	expectViolation(t, &slot.recorder.Finish().Findings, PromiseDecodability, "frame 4, was skipped")
}

func TestSilenceWithinOneSessionIsRecorded(t *testing.T) {
	node := newTestNode(t, secure.ProfileAESGCM)
	for _, silence := range []time.Duration{4 * time.Second, MaxSilence, 4800 * time.Millisecond} {
		node.loop.RunFor(silence)
		node.send(node.encryptRTP(rtp.Header{SSRC: testEpoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeOpus}, []byte{1}))
	}
	if silences := node.recorder.Finish().Silences; len(silences) != 1 || silences[0].GetDuration() != 4800*time.Millisecond {
		t.Errorf("expected one silence of 4.8 s, actual %v", silences)
	}
}

func TestOnlyLongGapsInForwardedSpeechAreRecorded(t *testing.T) {
	node := newTestNode(t, secure.ProfileAESGCM)
	// Every frame is late.
	node.loop.RunFor(time.Minute)
	for _, captureAt := range []time.Duration{time.Second, time.Second + MaxSilence, 8 * time.Second} {
		frame := make([]byte, 80)
		testmedia.AudioTag{Sender: 1, CaptureAt: captureAt}.Write(frame)
		node.send(node.encryptRTP(rtp.Header{SSRC: testEpoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeOpus}, frame))
	}
	if speech := node.recorder.Finish().ForwardedSpeech; len(speech) != 2 || !speech.Contains(2*time.Second) || speech.Contains(6*time.Second) {
		t.Errorf("expected speech from 1 to 4 s and at 8 s, actual %v", speech)
	}
}

func TestNonceReuse(t *testing.T) {
	audio := rtp.Header{SSRC: testEpoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeOpus}
	sendPLI := func(node *testNode, mediaSSRC uint32) {
		pli := rtcp.PictureLossIndication{SenderSSRC: testEpoch.GetRTCPSSRC(), MediaSSRC: mediaSSRC}
		node.send(node.encryptRTCP(node.requireNoError(pli.Marshal()).([]byte)))
	}
	for name, test := range map[string]struct {
		run      func(node *testNode)
		expected string
	}{
		"identical resend and distinct SRTCP indexes": {func(node *testNode) {
			packet := node.encryptRTP(audio, []byte{1})
			node.send(packet)
			node.send(node.encryptRTP(audio, []byte{2}))
			node.send(packet)
			sendPLI(node, 1)
			sendPLI(node, 2)
		}, ""},
		"resend with new extensions": {func(node *testNode) {
			node.send(node.encryptRTP(audio, []byte{1}))
			node.sequences[audio.SSRC]--
			node.send(node.encryptRTP(audio, []byte{1}))
		}, "two different ciphertexts"},
		"restart far behind": {func(node *testNode) {
			for range 512 {
				node.send(node.encryptRTP(audio, []byte{1}))
			}
			node.sequences[audio.SSRC] = 0
			node.send(node.encryptRTP(audio, []byte{2}))
		}, "two different ciphertexts"},
		"second node on the same SRTCP index": {func(node *testNode) {
			sendPLI(node, 1)
			node.resetCipher()
			sendPLI(node, 2)
		}, "SRTCP SSRC"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, srtpProfile := range []uint16{secure.ProfileAESGCM, secure.ProfileAESCM} {
				node := newTestNode(t, srtpProfile)
				test.run(node)
				expectViolation(t, &node.recorder.Finish().Findings, PromiseDecodability, test.expected)
			}
		})
	}
}

func TestTapAllocatesNothingPerPacket(t *testing.T) {
	slot := newTestSlot(t)
	var packets [][]byte
	slot.capture = &packets
	for number := range uint32(400) {
		slot.forward(number)
	}
	// The first call of AllocsPerRun is a warm-up, and amortized growth rounds down to 0.
	allocations := testing.AllocsPerRun(len(packets)/3-1, func() {
		for range 3 {
			slot.recorder.HandleLinkEntry(ownerAddress, packets[0], len(packets[0]))
			slot.recorder.HandleLinkExit(packets[0])
			packets = packets[1:]
		}
	})
	if allocations > 0 {
		t.Errorf("expected 0 allocations for each frame, actual %g", allocations)
	}
	expectViolation(t, &slot.recorder.Finish().Findings, PromiseDecodability, "")
}

// FuzzTap sends authenticated packets with arbitrary payloads, and arbitrary datagrams.
func FuzzTap(f *testing.F) {
	frame := buildFrame(buildTag(1, 0, 0))
	f.Add(uint8(profile.PayloadTypeVP8), uint8(16), append([]byte{0x90, 0xe0, 0x80, 1, 1, 0}, frame...))
	f.Add(uint8(profile.PayloadTypeVP9), uint8(16), append([]byte{0xbc, 0x80, 1, 0}, frame...))
	f.Add(uint8(profile.PayloadTypeAudioRED), uint8(1), []byte{0xef, 0, 0, 1, 111, 9, 9})
	f.Fuzz(func(t *testing.T, payloadType, ssrcOffset uint8, payload []byte) {
		payload = payload[:min(len(payload), 1200)]
		node := newTestNode(t, secure.ProfileAESGCM)
		for range 2 {
			node.send(node.encryptRTP(rtp.Header{SSRC: testEpoch.GetRTCPSSRC() + uint32(ssrcOffset), PayloadType: payloadType & 0x7f, Marker: true}, payload))
			node.send(payload)
			node.recorder.HandleLinkExit(payload)
			node.recorder.HandleUplinkEntry(payload, 0)
		}
		var byteCount uint32
		for _, count := range node.recorder.Finish().Samples[0].Bytes {
			byteCount += count
		}
		if byteCount < 4*uint32(len(payload)) {
			t.Errorf("expected at least %d bytes counted, actual %d", 4*len(payload), byteCount)
		}
	})
}
