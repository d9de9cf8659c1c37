package checker

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// testSlot forwards frames into one video slot, with correct headers unless a test changes its fields.
type testSlot struct {
	*testNode
	sender, layer int
	pictureID     uint16
	baseIndex     uint8
	timestamp     uint32
	usesRED       bool
	// The following apply to the next frame only.
	flipsSyncBit, omitsLastPacket, omitsLastByte, isLostBeforeLink, isFirstPacketLost bool
}

func newTestSlot(t testing.TB) *testSlot {
	return &testSlot{testNode: newTestNode(t, secure.ProfileAESGCM), sender: 1, pictureID: pictureIDMask - 3, baseIndex: 254, timestamp: 1<<32 - 7000}
}

// buildTag describes a frame of Chromium's VP8 pattern. Every 16th is a keyframe.
func buildTag(sender, layer int, number uint32) testmedia.VideoTag {
	position := number % 8
	tag := testmedia.VideoTag{
		Sender: sender, Source: protocol.SourceCamera, Layer: layer, Number: number, IsKeyframe: number%16 == 0, Size: 100,
		TemporalLayer: []int{0, 2, 1, 2}[position%4], CaptureAt: time.Duration(number+1) * 33 * millisecond,
	}
	if !tag.IsKeyframe {
		tag.ReferenceOffsets = [][2]uint8{{4}, {1}, {2}, {3, 1}, {4}, {1, 3}, {2, 4}, {3, 1}}[position]
	}
	return tag
}

func buildFrame(tag testmedia.VideoTag) []byte {
	frame := make([]byte, tag.Size)
	tag.Write(frame)
	return frame
}

// forward sends each frame as three packets, of which the first is shorter than the tag.
func (s *testSlot) forward(numbers ...uint32) {
	for _, number := range numbers {
		tag := buildTag(s.sender, s.layer, number)
		s.pictureID, s.timestamp = (s.pictureID+1)&pictureIDMask, s.timestamp+3000
		if tag.TemporalLayer == 0 {
			s.baseIndex++
		}
		layerByte := byte(tag.TemporalLayer << 6)
		if isSync := number%8 == 1 || number%8 == 2; isSync != s.flipsSyncBit {
			layerByte |= 0x20
		}
		frame := buildFrame(tag)
		if s.omitsLastByte {
			frame = frame[:len(frame)-1]
		}
		for index, data := range [][]byte{frame[:20], frame[20:60], frame[60:]} {
			descriptor := []byte{0x80, 0xe0, 0x80 | byte(s.pictureID>>8), byte(s.pictureID), s.baseIndex, layerByte}
			if index == 0 {
				descriptor[0] |= 0x10
			}
			if index < 2 || !s.omitsLastPacket {
				s.sendPayload(profile.PayloadTypeVP8, append(descriptor, data...), index == 2)
			}
		}
		s.flipsSyncBit, s.omitsLastPacket, s.omitsLastByte, s.isLostBeforeLink = false, false, false, false
	}
}

// startAsNewOwner numbers the packets as a node does after a takeover.
func (s *testSlot) startAsNewOwner() {
	s.recorder.tap.nodes = []*nodeTraffic{{}}
	s.transportSequence, s.sequences[testEpoch.GetVideoSSRC(0)] = 9*profile.TransportSequenceAlignment+1, 1
}

func (s *testSlot) sendPayload(payloadType uint8, payload []byte, hasMarker bool) {
	if s.usesRED {
		payloadType, payload = profile.PayloadTypeVideoRED, append([]byte{payloadType}, payload...)
	}
	packet := s.encryptRTP(rtp.Header{SSRC: testEpoch.GetVideoSSRC(0), PayloadType: payloadType, Timestamp: s.timestamp, Marker: hasMarker}, payload)
	if !s.isLostBeforeLink && !s.isFirstPacketLost {
		s.send(packet)
	}
	s.isFirstPacketLost = false
}

// forwardVP9 sends one spatial layer of the current picture, whose true reference is offset frames back.
func (s *testSlot) forwardVP9(layer int, number uint32, offset, pictureOffset uint8, isPictureEnd bool) {
	tag := buildTag(s.sender, layer, number)
	tag.ReferenceOffsets, tag.HasInterLayerReference = [2]uint8{offset}, tag.IsKeyframe && layer > 0
	pictureID := (s.pictureID + uint16(number)) & pictureIDMask
	descriptor := []byte{0xbc, 0x80 | byte(pictureID>>8), byte(pictureID), byte(tag.TemporalLayer<<5 | layer<<1)}
	if tag.HasInterLayerReference {
		descriptor[3] |= 1
	}
	if pictureOffset > 0 {
		descriptor[0] |= 0x40
		descriptor = append(descriptor, pictureOffset<<1)
	}
	s.timestamp = 3000 * number
	s.sendPayload(profile.PayloadTypeVP9, append(descriptor, buildFrame(tag)...), isPictureEnd)
}

func TestDecodability(t *testing.T) {
	startVP9 := func(s *testSlot) {
		s.forwardVP9(0, 0, 0, 0, false)
		s.forwardVP9(1, 0, 0, 0, true)
	}
	for name, test := range map[string]struct {
		run      func(s *testSlot)
		expected string
	}{
		"every frame across counter wraps":                   {func(s *testSlot) { s.forward(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12) }, ""},
		"temporal layers dropped and resumed at sync frames": {func(s *testSlot) { s.forward(0, 4, 8, 9, 10, 11, 12, 14) }, ""},
		"layer and sender switch at keyframes": {func(s *testSlot) {
			s.forward(0, 1)
			s.layer = 2
			s.forward(16, 17)
			s.sender = 2
			s.forward(0, 4)
		}, ""},
		"RED with FEC between frames": {func(s *testSlot) {
			s.usesRED = true
			s.forward(0)
			s.sendPayload(profile.PayloadTypeULPFEC, []byte{1, 2, 3}, false)
			s.forward(1, 2)
		}, ""},
		"abandoned frame that nothing references": {func(s *testSlot) {
			s.forward(0)
			s.omitsLastPacket = true
			s.forward(2, 4, 8, 9, 10, 11)
		}, ""},
		"loss of a session's first packets before the link": {func(s *testSlot) {
			s.transportSequence, s.isLostBeforeLink = 1, true
			s.forward(0, 1, 2, 3, 4, 5)
		}, ""},
		"a session's first frame is not a keyframe": {func(s *testSlot) {
			s.transportSequence = 1
			s.forward(1)
		}, "keyframe"},
		"a fault drops a new owner's first keyframe": {func(s *testSlot) {
			s.startAsNewOwner()
			s.isLostBeforeLink = true
			s.forward(0, 1, 2, 3, 4, 5)
		}, ""},
		"the network loses a new owner's first packet": {func(s *testSlot) {
			s.startAsNewOwner()
			s.isFirstPacketLost = true
			s.forward(0, 1, 2, 3, 4, 5)
		}, ""},
		"a new owner's first frame is not a keyframe": {func(s *testSlot) {
			s.startAsNewOwner()
			s.forward(4)
		}, "without a keyframe"},
		"a new owner starts above sequence 1 with no loss": {func(s *testSlot) {
			s.startAsNewOwner()
			s.sequences[testEpoch.GetVideoSSRC(0)] = 4
			s.forward(4)
		}, "without a keyframe"},
		"the loss of another stream excuses no first frame": {func(s *testSlot) {
			s.startAsNewOwner()
			s.transportSequence++
			s.forward(4)
		}, "without a keyframe"},
		"loss before the link": {func(s *testSlot) {
			s.forward(0, 1, 2, 3)
			s.isLostBeforeLink = true
			s.forward(4, 5, 6, 7, 8, 9, 10, 11)
		}, ""},
		"first frame is not a keyframe": {func(s *testSlot) { s.forward(4) }, "without a keyframe"},
		"layer switch without a keyframe": {func(s *testSlot) {
			s.forward(0)
			s.layer = 1
			s.forward(4)
		}, "without a keyframe"},
		"sender switch without a keyframe": {func(s *testSlot) {
			s.forward(0)
			s.sender = 2
			s.forward(4)
		}, "without a keyframe"},
		"skipped base frame":                     {func(s *testSlot) { s.forward(0, 8) }, "frame 4, was skipped"},
		"temporal step up between sync frames":   {func(s *testSlot) { s.forward(0, 4, 6) }, "frame 2, was skipped"},
		"repeated frame":                         {func(s *testSlot) { s.forward(0, 4, 4) }, "repeats or precedes"},
		"headers need an absent temporal layer":  {func(s *testSlot) { s.forward(0, 2, 3) }, "temporal layer 2 that was not forwarded"},
		"media of a participant in another room": {func(s *testSlot) { s.sender = 9; s.forward(0) }, "not another member"},
		"reference to an abandoned frame": {func(s *testSlot) {
			s.forward(0)
			s.omitsLastPacket = true
			s.forward(4, 8)
		}, "frame 4, was skipped or incomplete"},
		"truncated frame": {func(s *testSlot) { s.omitsLastByte = true; s.forward(0) }, "after 99 of its 100 bytes"},
		"sync bit hides a reference": {func(s *testSlot) {
			s.forward(0, 1, 2)
			s.flipsSyncBit = true
			s.forward(3)
		}, "omit its true reference, frame 2"},
		"picture ID gap": {func(s *testSlot) {
			s.forward(0, 1, 2)
			s.pictureID++
			s.forward(3)
		}, "wait for a missing picture"},
		"picture ID steps back": {func(s *testSlot) {
			s.forward(0)
			s.pictureID -= 5
			s.forward(16)
		}, "picture ID"},
		"TL0PICIDX gap":        {func(s *testSlot) { s.forward(0); s.baseIndex++; s.forward(4) }, "TL0PICIDX"},
		"timestamp steps back": {func(s *testSlot) { s.forward(0); s.timestamp -= 3000; s.forward(16) }, "timestamp"},
		"sequence numbers never sent": {func(s *testSlot) {
			s.forward(0)
			s.sequences[testEpoch.GetVideoSSRC(0)] += 2
			s.forward(4)
		}, "preceding 2 sequence numbers"},
		"VP9 upper layer after its key picture": {func(s *testSlot) {
			startVP9(s)
			s.forwardVP9(1, 2, 2, 2, true)
			s.forwardVP9(1, 4, 4, 4, true)
		}, ""},
		"VP9 key picture without its lower layer": {func(s *testSlot) { s.forwardVP9(1, 0, 0, 0, true) }, "reference in layer 0"},
		"VP9 step down without a keyframe": {func(s *testSlot) {
			startVP9(s)
			s.forwardVP9(0, 4, 4, 4, true)
		}, "without a keyframe"},
		"VP9 headers name a skipped picture": {func(s *testSlot) {
			startVP9(s)
			s.forwardVP9(1, 4, 4, 1, true)
		}, "which was not forwarded"},
		"VP9 headers name the wrong picture": {func(s *testSlot) {
			startVP9(s)
			s.forwardVP9(1, 2, 2, 2, true)
			s.forwardVP9(1, 4, 4, 2, true)
		}, "omit its true reference, frame 0"},
	} {
		t.Run(name, func(t *testing.T) {
			slot := newTestSlot(t)
			test.run(slot)
			expectViolation(t, &slot.recorder.Finish().Findings, PromiseDecodability, test.expected)
		})
	}
}
