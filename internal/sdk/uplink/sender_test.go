package uplink

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const (
	startTime = eventloop.Time(1_800_000_000 * time.Second)
	rtt       = 80 * time.Millisecond
)

var filler [100_000]byte

// testUplink runs a Sender with a three-layer camera over an emulated link, to a peer that returns transport feedback.
type testUplink struct {
	*Sender
	link          *netem.Link
	recorder      twcc.Recorder
	sent          []rtppacket.Packet
	keepsPackets  bool
	dropsPackets  bool
	target        EncoderTarget
	keyframeCount int
	reportCount   int
	frame         VideoFrame
}

func newTestUplink(config Config, loss float64, rates ...scenario.RateStep) *testUplink {
	loop, random := eventloop.New(startTime), rand.New(rand.NewPCG(1, 2))
	config.PacketOverhead = 28
	config.Camera.Layers = []Layer{{320, 180, 120 * bwe.Kbps}, {640, 360, 500 * bwe.Kbps}, {1280, 720, 1500 * bwe.Kbps}}
	u := &testUplink{keepsPackets: true}
	u.Sender = New(loop, random, config, u)
	u.SetPublishing(protocol.Publishing{Camera: true})
	var packet rtppacket.Packet
	u.link = netem.NewLink(netem.Config{
		Loop: loop, Start: startTime, Random: random, Pool: &netem.BufferPool{},
		Link: scenario.Link{Rate: rates, Delay: rtt, Queue: 300 * time.Millisecond, Loss: loss, BurstLength: 1},
		Deliver: func(_ netip.AddrPort, data []byte) {
			if packet.Parse(data) == nil {
				u.recorder.HandlePacket(loop.Now(), packet.TransportSequence)
			}
		},
	})
	buffer := make([]byte, 0, twcc.MaxFeedbackSize)
	loop.RunEvery(50*time.Millisecond, func() {
		for u.recorder.HasFeedback() {
			u.HandleRTCP(u.recorder.AppendFeedback(buffer, 1, u.getSSRC()))
		}
	})
	loop.RunEvery(time.Second/30, u.encodePicture)
	return u
}

func newFastUplink(config Config) *testUplink {
	u := newTestUplink(config, 0, scenario.RateStep{Rate: 10 * bwe.Mbps})
	u.loop.RunFor(3 * time.Second)
	return u
}

// getSSRC returns the SSRC of the lowest camera layer.
func (u *testUplink) getSSRC() uint32 { return u.camera.layers[0].stream.ssrc }

func (u *testUplink) encodePicture() {
	if u.target = u.PollEncoderTarget(protocol.SourceCamera); u.target.IsDropped {
		return
	}
	if u.target.IsKeyframe {
		u.keyframeCount++
	}
	for layer, bitrate := range u.target.Bitrates {
		u.frame = VideoFrame{Layer: layer, IsKeyframe: u.target.IsKeyframe, CaptureTime: u.loop.Now(), SharedData: filler[:bitrate.GetBytes(time.Second/30)]}
		u.SendVideo(&u.frame)
	}
}

func (u *testUplink) SendRTP(data []byte) {
	if u.keepsPackets {
		u.sent = append(u.sent, rtppacket.Packet{})
		_ = u.sent[len(u.sent)-1].Parse(slices.Clone(data))
	}
	if !u.dropsPackets {
		u.link.Send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 1), data)
	}
}

func (u *testUplink) SendRTCP([]byte) { u.reportCount++ }

// collectPackets returns the packets that are sent in the next duration and satisfy isMatch.
func (u *testUplink) collectPackets(duration time.Duration, isMatch func(rtppacket.Packet) bool) []rtppacket.Packet {
	u.sent = nil
	u.loop.RunFor(duration)
	return slices.DeleteFunc(slices.Clone(u.sent), func(packet rtppacket.Packet) bool { return !isMatch(packet) })
}

func (u *testUplink) getLayerCount() int {
	return len(slices.DeleteFunc(slices.Clone(u.target.Bitrates[:]), func(bitrate bwe.Bitrate) bool { return bitrate == 0 }))
}

func (u *testUplink) sendReport(block rtppacket.ReportBlock) {
	block.SSRC = u.getSSRC()
	u.HandleRTCP(rtppacket.AppendReceiverReport(nil, 1, []rtppacket.ReportBlock{block}))
}

func TestLayersFollowTheLink(t *testing.T) {
	u := newTestUplink(Config{}, 0, scenario.RateStep{Rate: 5 * bwe.Mbps},
		scenario.RateStep{At: 10 * time.Second, Rate: 900 * bwe.Kbps}, scenario.RateStep{At: 20 * time.Second, Rate: 200 * bwe.Kbps},
		scenario.RateStep{At: 30 * time.Second, Rate: 5 * bwe.Mbps})
	for _, step := range []struct {
		seconds                  int
		minEstimate, maxEstimate bwe.Bitrate
		layerCount               int
	}{
		{2, 2200 * bwe.Kbps, 5 * bwe.Mbps, 3},
		{18, 600 * bwe.Kbps, 1100 * bwe.Kbps, 2},
		{28, 120 * bwe.Kbps, 250 * bwe.Kbps, 1},
		// Without periodic probes the estimate grows by only 8% a second.
		{40, 250 * bwe.Kbps, 700 * bwe.Kbps, 2},
		{70, 2200 * bwe.Kbps, 5 * bwe.Mbps, 3},
	} {
		u.loop.RunUntil(startTime.Add(time.Duration(step.seconds) * time.Second))
		if estimate := u.GetEstimate(); estimate < step.minEstimate || estimate > step.maxEstimate || u.getLayerCount() != step.layerCount {
			t.Errorf("expected %+v, actual estimate %d and layers %v", step, estimate, u.target.Bitrates)
		}
	}
}

func TestRandomLossLimitsTheEstimateOnlyAboveFivePercent(t *testing.T) {
	for _, test := range []struct {
		loss                     float64
		minEstimate, maxEstimate bwe.Bitrate
	}{{0.03, 2 * bwe.Mbps, 10 * bwe.Mbps}, {0.18, minBitrate, 800 * bwe.Kbps}} {
		u := newTestUplink(Config{}, test.loss, scenario.RateStep{Rate: 10 * bwe.Mbps})
		u.loop.RunFor(40 * time.Second)
		if actual := u.GetEstimate(); actual < test.minEstimate || actual > test.maxEstimate {
			t.Errorf("expected %+v, actual estimate %d", test, actual)
		}
	}
}

func TestREMBAndEncodingsSteerTheLayers(t *testing.T) {
	u := newFastUplink(Config{})
	u.HandleRTCP(rtppacket.AppendREMB(nil, 1, 250*bwe.Kbps))
	if u.loop.RunFor(100 * time.Millisecond); u.getLayerCount() != 1 {
		t.Errorf("expected one layer under REMB, actual %v", u.target.Bitrates)
	}
	u.keyframeCount = 0
	u.HandleRTCP(rtppacket.AppendREMB(nil, 1, 100*bwe.Mbps))
	u.SetEncodings(protocol.Encodings{Camera: []protocol.Encoding{{IsActive: true}, {IsActive: true, MaxBitrate: 300_000}, {}}})
	u.loop.RunFor(100 * time.Millisecond)
	if expected := [...]bwe.Bitrate{120 * bwe.Kbps, 300 * bwe.Kbps, 0}; u.target.Bitrates != expected || u.keyframeCount != 2 {
		t.Errorf("expected %v after a keyframe for the restart and one for the resumed layer, actual %v after %d", expected, u.target.Bitrates, u.keyframeCount)
	}
}

func TestStoppedLayerSendsNothingMore(t *testing.T) {
	u := newFastUplink(Config{})
	top := u.camera.layers[2].stream
	u.SendVideo(&VideoFrame{Layer: 2, CaptureTime: u.loop.Now(), SharedData: filler[:]})
	request := rtppacket.AppendNACK(nil, 1, top.ssrc, []uint16{uint16(top.nextToSend - 1)})
	u.HandleRTCP(request)
	u.HandleRTCP(rtppacket.AppendREMB(nil, 1, 250*bwe.Kbps))
	u.HandleRTCP(request)
	packets := u.collectPackets(time.Second, func(packet rtppacket.Packet) bool { return u.findStream(packet.SSRC) == top })
	if len(packets) != 0 || len(u.sent) < 29 {
		t.Errorf("expected only the lowest layer, actual %d of %d packets from the top layer", len(packets), len(u.sent))
	}
}

func TestPLIWithin300MillisIsDiscarded(t *testing.T) {
	u := newFastUplink(Config{})
	u.keyframeCount = 0
	for range 8 {
		u.HandleRTCP(rtppacket.AppendPLI(nil, 1, u.getSSRC()))
		u.loop.RunFor(110 * time.Millisecond)
	}
	if u.keyframeCount != 3 {
		t.Errorf("expected 3 keyframes, actual %d", u.keyframeCount)
	}
}

func TestMIDAndRIDEndAtTheFirstReport(t *testing.T) {
	u := newFastUplink(Config{})
	hasIDs := func(packet rtppacket.Packet) bool {
		return packet.SSRC == u.getSSRC() && packet.HasExtension(profile.ExtensionRID) && packet.MID == profile.CameraIndex
	}
	before := len(u.collectPackets(time.Second, hasIDs))
	u.sendReport(rtppacket.ReportBlock{})
	if after := len(u.collectPackets(time.Second, hasIDs)); before < 29 || after != 0 {
		t.Errorf("expected MID and RID on 30 packets and then none, actual %d and %d", before, after)
	}
}

func TestLateStreamSendsItsFirstReportAtOnce(t *testing.T) {
	for latency, expected := range map[time.Duration]int{0: 0, 400 * time.Millisecond: 1} {
		u := newTestUplink(Config{}, 0, scenario.RateStep{Rate: 10 * bwe.Mbps})
		u.SetPublishing(protocol.Publishing{Microphone: true})
		u.loop.RunFor(time.Second)
		u.SendAudio(&AudioFrame{CaptureTime: u.loop.Now().Add(-latency), Data: []byte("first")})
		if u.loop.RunFor(200 * time.Millisecond); u.reportCount != expected {
			t.Errorf("with a latency of %s: expected %d reports, actual %d", latency, expected, u.reportCount)
		}
	}
}

func TestLateStreamReportsSeveralTimesASecond(t *testing.T) {
	u := newTestUplink(Config{}, 0, scenario.RateStep{Rate: 10 * bwe.Mbps})
	u.SetPublishing(protocol.Publishing{Microphone: true})
	for range 100 {
		u.loop.RunFor(20 * time.Millisecond)
		u.SendAudio(&AudioFrame{CaptureTime: u.loop.Now().Add(-400 * time.Millisecond), Data: []byte("late")})
	}
	if u.reportCount < 6 {
		t.Errorf("expected at least 6 reports in 2 s, actual %d", u.reportCount)
	}
}

func TestNACKIsAnsweredOncePerRTT(t *testing.T) {
	u := newFastUplink(Config{})
	u.dropsPackets = true
	original := u.collectPackets(100*time.Millisecond, func(packet rtppacket.Packet) bool { return packet.SSRC == u.getSSRC() })[0]
	for _, expected := range []int{1, 0, 1} {
		u.HandleRTCP(rtppacket.AppendNACK(nil, 1, u.getSSRC(), []uint16{original.Sequence}))
		copies := u.collectPackets(75*time.Millisecond, func(packet rtppacket.Packet) bool {
			return packet.PayloadType == profile.PayloadTypeVP8RTX && packet.UnwrapRTX() &&
				packet.Sequence == original.Sequence && slices.Equal(packet.Payload, original.Payload)
		})
		if len(copies) != expected {
			t.Errorf("expected %d retransmissions, actual %d", expected, len(copies))
		}
	}
}

func TestAcknowledgedPacketIsNotRetransmitted(t *testing.T) {
	u := newFastUplink(Config{})
	original := u.collectPackets(300*time.Millisecond, func(packet rtppacket.Packet) bool { return packet.SSRC == u.getSSRC() })[0]
	u.HandleRTCP(rtppacket.AppendNACK(nil, 1, u.getSSRC(), []uint16{original.Sequence}))
	if copies := u.collectPackets(time.Second, func(packet rtppacket.Packet) bool { return packet.PayloadType == profile.PayloadTypeVP8RTX }); len(copies) != 0 {
		t.Errorf("expected no retransmission, actual %d", len(copies))
	}
}

func TestFECStartsWithReportedLoss(t *testing.T) {
	u := newFastUplink(Config{HasULPFEC: true})
	isRepair := func(packet rtppacket.Packet) bool {
		payloadType, _, _ := red.ParseVideo(packet.Payload)
		return packet.PayloadType == profile.PayloadTypeVideoRED && payloadType == profile.PayloadTypeULPFEC
	}
	u.sendReport(rtppacket.ReportBlock{})
	before := len(u.collectPackets(time.Second, isRepair))
	u.sendReport(rtppacket.ReportBlock{HighestSequence: 100, TotalLost: 5})
	if after := len(u.collectPackets(time.Second, isRepair)); before != 0 || after < 80 {
		t.Errorf("expected no FEC packet and then one or more for each of 90 frames, actual %d and %d", before, after)
	}
	for _, packet := range u.sent {
		if size := packet.HeaderSize + len(packet.Payload); size > maxPacketSize {
			t.Fatalf("packet size %d exceeds %d", size, maxPacketSize)
		}
	}
}

func TestAudioRepeatsThePreviousFrameAndResendsIdenticalBytes(t *testing.T) {
	u := newFastUplink(Config{HasAudioRED: true, HasAudioNACK: true})
	u.sent = nil
	for index, data := range []string{"first", "second"} {
		u.SendAudio(&AudioFrame{CaptureTime: u.loop.Now().Add(time.Duration(index) * 20 * time.Millisecond), Level: 30, Data: []byte(data)})
	}
	second := u.sent[1]
	blocks, err := red.ParseBlocks(nil, second.Payload)
	if err != nil || len(blocks) != 2 || string(blocks[0].Data) != "first" || blocks[0].TimestampOffset != 960 || second.AudioLevel != 30 {
		t.Fatalf("expected the first frame 960 ticks before the second, actual %+v, error %v", blocks, err)
	}
	u.HandleRTCP(rtppacket.AppendNACK(nil, 1, second.SSRC, []uint16{second.Sequence}))
	if !reflect.DeepEqual(u.sent[2:], []rtppacket.Packet{second}) {
		t.Errorf("expected a copy of %+v, actual %+v", second, u.sent[2:])
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	u := newFastUplink(Config{HasULPFEC: true})
	u.keepsPackets = false
	u.loop.RunFor(20 * time.Second)
	if count := testing.AllocsPerRun(10, func() { u.loop.RunFor(time.Second) }); count != 0 {
		t.Errorf("expected 0 allocations a second, actual %v", count)
	}
}

func FuzzHandleRTCP(f *testing.F) {
	config := Config{HasULPFEC: true, InitialCounters: &Counters{}}
	ssrc := newTestUplink(config, 0, scenario.RateStep{}).getSSRC()
	var recorder twcc.Recorder
	for sequence := range uint16(20) {
		recorder.HandlePacket(startTime.Add(time.Duration(sequence)*time.Millisecond), 2*sequence)
	}
	f.Add(rtppacket.AppendREMB(rtppacket.AppendNACK(recorder.AppendFeedback(nil, 1, ssrc), 1, ssrc, []uint16{1, 2}), 1, bwe.Mbps))
	f.Add(rtppacket.AppendReceiverReport(nil, 1, []rtppacket.ReportBlock{{SSRC: ssrc}, {SSRC: ssrc, HighestSequence: 50, TotalLost: 5}}))
	f.Fuzz(func(t *testing.T, compound []byte) {
		u := newTestUplink(config, 0, scenario.RateStep{})
		u.keepsPackets = false
		u.loop.RunFor(400 * time.Millisecond)
		u.HandleRTCP(compound)
		if u.loop.RunFor(200 * time.Millisecond); u.GetEstimate() < minBitrate {
			t.Fatalf("estimate %d is below %d", u.GetEstimate(), minBitrate)
		}
	})
}

func TestApplicationEncodesOneKeyPictureToAddALayer(t *testing.T) {
	u := newFastUplink(Config{HasCustomLayers: true, StartBitrate: 3 * bwe.Mbps})
	active := protocol.Encoding{IsActive: true}
	u.SetEncodings(protocol.Encodings{Camera: []protocol.Encoding{active, {}, {}}})
	u.loop.RunFor(time.Second)
	u.keyframeCount = 0
	u.SetEncodings(protocol.Encodings{Camera: []protocol.Encoding{active, active, {}}})
	if u.loop.RunFor(time.Second); u.keyframeCount != 1 || u.target.Bitrates[1] == 0 {
		t.Errorf("expected 1 key picture and a bitrate for layer 1, actual %d and %v", u.keyframeCount, u.target.Bitrates)
	}
}
