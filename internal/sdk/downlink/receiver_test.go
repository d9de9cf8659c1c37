package downlink

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/fec"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	testEpoch = profile.Epoch(3)
	testRTT   = 100 * time.Millisecond
	// firstNumber is the sequence number and picture ID of frame 0, just before both wrap.
	firstNumber = 65533
)

// testDownlink records what a Receiver delivers and sends. A video frame is identified by its timestamp.
type testDownlink struct {
	*Receiver
	estimate    bwe.Bitrate
	videoFrames []int
	audioFrames []string
	rtcpCounts  map[rtppacket.RTCPKind]int
	nacks       []uint16
}

func newTestDownlink(allowsReordering bool) *testDownlink {
	d := &testDownlink{estimate: bwe.Mbps, rtcpCounts: map[rtppacket.RTCPKind]int{}}
	d.Receiver = New(eventloop.New(eventloop.Time(1_800_000_000*time.Second)), rand.New(rand.NewPCG(1, 2)), Config{
		VideoSlots: 1, AllowsReordering: allowsReordering,
		Capabilities:     profile.Capabilities{HasAudioRED: true, HasAudioNACK: true, HasULPFEC: true, HasVP9: true, HasH264: true},
		HandleVideoFrame: func(frame *VideoFrame) { d.videoFrames = append(d.videoFrames, int(frame.Timestamp)) },
		HandleAudioFrame: func(frame *AudioFrame) { d.audioFrames = append(d.audioFrames, string(frame.Data)) },
	}, d, d)
	d.SetEpoch(testEpoch)
	return d
}

func (d *testDownlink) GetEstimate() bwe.Bitrate { return d.estimate }
func (d *testDownlink) GetRTT() time.Duration    { return testRTT }

func (d *testDownlink) SendRTCP(compound []byte) {
	packet, _, _ := rtppacket.ParseRTCP(compound)
	d.rtcpCounts[packet.Kind]++
	if packet.Kind == rtppacket.KindNACK {
		d.nacks = packet.AppendNACKSequences(d.nacks)
	}
}

func newVideoHeader(index int, payloadType uint8) *rtppacket.Header {
	header := &rtppacket.Header{
		SSRC: testEpoch.GetVideoSSRC(0), PayloadType: payloadType, Marker: true,
		Sequence: uint16(firstNumber + index), Timestamp: uint32(index), TransportSequence: uint16(index),
	}
	header.AddExtension(profile.ExtensionTransportSequence)
	return header
}

// appendFrame appends the only payload of a frame of Chromium's eight-frame VP8 pattern. Frame 0 is the keyframe.
func appendFrame(buffer []byte, index int) []byte {
	descriptor := vp8.Descriptor{
		IsFrameStart: true, HasPictureID: true, PictureID: uint16(firstNumber+index) & vp8.PictureIDMask,
		HasTL0Index: true, TL0Index: uint8(255 + index/4),
		HasTemporalLayer: true, TemporalLayer: [...]uint8{0, 2, 1, 2}[index%4], IsLayerSync: index%8 == 1 || index%8 == 2,
	}
	return append(descriptor.Append(buffer), byte(min(index, 1)))
}

func buildFramePacket(index int) []byte {
	return appendFrame(newVideoHeader(index, profile.PayloadTypeVP8).Append(nil), index)
}

func (d *testDownlink) receiveFrames(indices ...int) {
	for _, index := range indices {
		d.HandleRTP(buildFramePacket(index))
	}
}

func TestVP8FramesWaitForTheirReferences(t *testing.T) {
	for name, test := range map[string]struct {
		allowsReordering   bool
		received, expected []int
	}{
		"base layer lost":         {false, []int{0, 1, 2, 3, 5, 6, 7, 8, 9}, []int{0, 1, 2, 3}},
		"base layer late":         {false, []int{0, 1, 2, 3, 5, 6, 8, 4}, []int{0, 1, 2, 3, 4, 5, 6, 8}},
		"middle layer lost":       {false, []int{0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11}, []int{0, 1, 4, 8, 9, 10, 11}},
		"top layer lost":          {false, []int{0, 1, 2, 4, 5, 6, 7, 8, 9}, []int{0, 1, 2, 4, 8, 9}},
		"late frame is dropped":   {false, []int{0, 1, 3, 4, 2, 5}, []int{0, 1, 4}},
		"late frame is reordered": {true, []int{0, 1, 3, 4, 2, 5}, []int{0, 1, 4, 2, 3, 5}},
		"keyframe late":           {false, []int{1, 2, 0}, []int{0, 1, 2}},
		"duplicates":              {true, []int{0, 0, 1, 1, 0}, []int{0, 1}},
	} {
		d := newTestDownlink(test.allowsReordering)
		if d.receiveFrames(test.received...); !slices.Equal(d.videoFrames, test.expected) {
			t.Errorf("%s: expected frames %v, actual %v", name, test.expected, d.videoFrames)
		}
	}
}

func TestNACKRepeatsEachRTTUntilRTXArrives(t *testing.T) {
	d := newTestDownlink(false)
	d.receiveFrames(0, 1, 2, 3, 5)
	d.loop.RunFor(250 * time.Millisecond)
	header := newVideoHeader(4, profile.PayloadTypeVP8RTX)
	header.SSRC = testEpoch.GetRTXSSRC(0)
	d.HandleRTP(appendFrame(binary.BigEndian.AppendUint16(header.Append(nil), header.Sequence), 4))
	d.loop.RunFor(time.Second)
	if expected := slices.Repeat([]uint16{header.Sequence}, 3); !slices.Equal(d.nacks, expected) || len(d.videoFrames) != 6 {
		t.Errorf("expected requests %v and 6 frames, actual %v and %v", expected, d.nacks, d.videoFrames)
	}
}

func TestDecodableFrameEndsEarlierNACKs(t *testing.T) {
	d := newTestDownlink(true)
	d.receiveFrames(0, 1, 3, 4)
	if d.loop.RunFor(time.Second); len(d.nacks) != 1 {
		t.Errorf("expected one request, actual %v", d.nacks)
	}
}

// buildProtectedPackets returns frames 0 and 1 in RED, and one FEC packet.
func buildProtectedPackets() (packets [][]byte) {
	var encoder fec.Encoder
	for index := range 2 {
		packets = append(packets, appendFrame(red.AppendPrefix(newVideoHeader(index, profile.PayloadTypeVideoRED).Append(nil), profile.PayloadTypeVP8), index))
		encoder.AddPacket(packets[index], nil)
	}
	return append(packets, encoder.AppendRepair(red.AppendPrefix(newVideoHeader(2, profile.PayloadTypeVideoRED).Append(nil), profile.PayloadTypeULPFEC), 0, 1))
}

func TestFECRestoresAFrame(t *testing.T) {
	d, packets := newTestDownlink(false), buildProtectedPackets()
	d.HandleRTP(packets[0])
	if d.HandleRTP(packets[2]); !slices.Equal(d.videoFrames, []int{0, 1}) {
		t.Errorf("expected frames 0 and 1, actual %v", d.videoFrames)
	}
}

func TestPLIFollowsChromiumTimeouts(t *testing.T) {
	for name, test := range map[string]struct {
		received []int
		duration time.Duration
		expected int
	}{
		"first frame is not a keyframe": {[]int{1}, 0, 1},
		"no keyframe for 1 s":           {[]int{1}, time.Second, 6},
		"silence under 3 s":             {[]int{0}, 2900 * time.Millisecond, 0},
		"lasting silence":               {[]int{0}, time.Minute, 1},
		"gap over 1000 packets":         {[]int{0, 1002}, 0, 1},
	} {
		d := newTestDownlink(false)
		d.receiveFrames(test.received...)
		if d.loop.RunFor(test.duration); d.rtcpCounts[rtppacket.KindPLI] != test.expected {
			t.Errorf("%s: expected %d PLIs, actual %d", name, test.expected, d.rtcpCounts[rtppacket.KindPLI])
		}
	}
}

func TestFeedbackIntervalFollowsTheUplinkEstimate(t *testing.T) {
	for estimate, expected := range map[bwe.Bitrate]int{bwe.Mbps: 100, 108800: 50, 30 * bwe.Kbps: 20} {
		d := newTestDownlink(false)
		d.estimate = estimate
		for index := range 500 {
			d.receiveFrames(index)
			d.loop.RunFor(10 * time.Millisecond)
		}
		if actual := d.rtcpCounts[rtppacket.KindTransportFeedback]; actual != expected {
			t.Errorf("estimate %d: expected %d feedback packets in 5 s, actual %d", estimate, expected, actual)
		}
	}
}

func buildAudioPacket(index int, previous, current string) []byte {
	header := rtppacket.Header{SSRC: testEpoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeAudioRED, Sequence: uint16(index), Timestamp: uint32(960 * index)}
	block := red.Block{PayloadType: profile.PayloadTypeOpus, TimestampOffset: 960, Data: []byte(previous)}
	return append(red.AppendPrefix(header.Append(nil), profile.PayloadTypeOpus, block), current...)
}

func TestAudioFramesAreDeliveredOnce(t *testing.T) {
	d := newTestDownlink(false)
	for _, packet := range [][]byte{buildAudioPacket(1, "a", "b"), buildAudioPacket(4, "d", "e"), buildAudioPacket(2, "b", "c"), buildAudioPacket(3, "c", "d")} {
		d.HandleRTP(packet)
	}
	if expected := []string{"a", "b", "d", "e", "c"}; !slices.Equal(d.audioFrames, expected) || !slices.Equal(d.nacks, []uint16{2, 3}) {
		t.Errorf("expected frames %v after requests for 2 and 3, actual %v and %v", expected, d.audioFrames, d.nacks)
	}
}

func TestNewEpochDropsTheOldStreams(t *testing.T) {
	d := newTestDownlink(false)
	d.receiveFrames(0, 3)
	d.SetEpoch(testEpoch + 1)
	d.receiveFrames(1, 2)
	if d.loop.RunFor(10 * time.Second); len(d.videoFrames) != 1 || len(d.nacks) != 2 || d.rtcpCounts[rtppacket.KindPLI] != 0 {
		t.Errorf("expected no frame or request after the change, actual %v, %v and %v", d.videoFrames, d.nacks, d.rtcpCounts)
	}
}

// FuzzReceiver takes packets that each follow their 8-bit length. The first frame delivered must be a keyframe.
func FuzzReceiver(f *testing.F) {
	buildPacket := func(index int, payloadType uint8, payload string) []byte {
		return append(newVideoHeader(index, payloadType).Append(nil), payload...)
	}
	for _, packets := range [][][]byte{
		{buildFramePacket(0), buildFramePacket(2), buildFramePacket(1), buildFramePacket(4), buildAudioPacket(1, "a", "b")},
		append(buildProtectedPackets()[1:], rtppacket.AppendSenderReport(nil, testEpoch.GetVideoSSRC(0), rtppacket.SenderInfo{})),
		{buildPacket(0, profile.PayloadTypeVP9, "\xbc\x80\x01\x00a"), buildPacket(1, profile.PayloadTypeVP9, "\xfc\x80\x02\x00\x02b")},
		{buildPacket(0, profile.PayloadTypeH264, "\x78\x00\x02\x67\x42\x00\x02\x65\x88"), buildPacket(1, profile.PayloadTypeH264, "\x41\x9a")},
	} {
		var script []byte
		for _, packet := range packets {
			script = append(append(script, byte(len(packet))), packet...)
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		d, hasKeyframe := newTestDownlink(true), false
		d.config.HandleVideoFrame = func(frame *VideoFrame) {
			if hasKeyframe = hasKeyframe || frame.IsKeyframe; !hasKeyframe {
				t.Fatalf("frame %+v precedes every keyframe", frame)
			}
		}
		for len(script) > 0 {
			end := min(1+int(script[0]), len(script))
			d.HandleRTP(script[1:end])
			d.HandleRTCP(script[1:end])
			d.loop.RunFor(30 * time.Millisecond)
			script = script[end:]
		}
	})
}
