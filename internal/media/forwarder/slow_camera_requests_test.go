package forwarder_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

const slowCameraInterval = time.Second

// startSlowCamera starts a call with one camera, whose frames have several packets. It returns 100 ms after a frame's capture.
func startSlowCamera(t *testing.T) (sender, receiver *testClient) {
	t.Helper()
	call := newTestCall(t)
	var config uplink.Config
	config.Camera.Layers = cameraLayers[:1]
	sender = call.addClient(clientConfig{uplink: config, capabilities: allCapabilities, up: goodLink, down: goodLink})
	publishing := protocol.Publishing{Microphone: true, Camera: true}
	sender.participant.SetPublishing(publishing)
	sender.sender.SetPublishing(publishing)
	call.loop.RunEvery(20*time.Millisecond, func() {
		data := binary.BigEndian.AppendUint64(nil, uint64(call.loop.Now()))
		sender.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now(), Level: 20, IsVoice: true, Data: data})
	})
	tag := frameTag{FillerSize: 3000}
	call.loop.RunEvery(slowCameraInterval, func() {
		target := sender.sender.PollEncoderTarget(protocol.SourceCamera)
		tag.Number, tag.ReferenceOffset, tag.IsKeyframe, tag.CaptureTime = tag.Number+1, 1, target.IsKeyframe, call.loop.Now()
		if tag.IsKeyframe {
			tag.ReferenceOffset = 0
		}
		sender.sender.SendVideo(&uplink.VideoFrame{
			Source: protocol.SourceCamera, IsKeyframe: tag.IsKeyframe, ReferenceOffsets: [2]uint8{tag.ReferenceOffset},
			CaptureTime: tag.CaptureTime, Data: tag.buildFrame(target.Codec),
		})
	})
	receiver = call.addReceiver(sender, 180, goodLink, allCapabilities)
	call.loop.RunFor(10*slowCameraInterval + 100*time.Millisecond)
	return sender, receiver
}

func expectKeyframeRequestCount(t *testing.T, call *testCall, expectedCount uint64) {
	t.Helper()
	previousCount := call.engine.Counters.KeyframeRequests
	call.loop.RunFor(4 * slowCameraInterval)
	if requestCount := call.engine.Counters.KeyframeRequests - previousCount; requestCount != expectedCount {
		t.Errorf("%d keyframe requests, expected %d", requestCount, expectedCount)
	}
}

// interceptFrameTail passes the last packet of the camera's next frame to handlePacket instead of the uplink.
func (c *testClient) interceptFrameTail(handlePacket func(data []byte)) {
	ssrc := c.getLowestCameraSSRC()
	c.interceptRTP = func(data []byte) []byte {
		if hasMarker := data[1] >= 0x80; !hasMarker || binary.BigEndian.Uint32(data[8:]) != ssrc {
			return data
		}
		c.interceptRTP = nil
		handlePacket(append([]byte(nil), data...))
		return nil
	}
}

func TestKeyframeRequestIsNotRetriedBeforeASlowCamerasNextFrame(t *testing.T) {
	sender, receiver := startSlowCamera(t)
	sender.interceptFrameTail(func(data []byte) {
		receiver.receiver.RequestKeyframes()
		sender.call.loop.RunAfter(100*time.Millisecond, func() { sender.sendPacket(sender.up, data) })
	})
	expectKeyframeRequestCount(t, sender.call, 1)
}

func TestLostTailOfASlowCamerasFrameCausesNoKeyframeRequest(t *testing.T) {
	sender, receiver := startSlowCamera(t)
	sender.interceptFrameTail(func([]byte) {})
	previousCount := len(receiver.pictures)
	expectKeyframeRequestCount(t, sender.call, 0)
	if pictureCount := len(receiver.pictures) - previousCount; pictureCount != 4 {
		t.Errorf("%d pictures, expected 4", pictureCount)
	}
}

func TestKeyframeRequestLimitHoldsAcrossATakeover(t *testing.T) {
	expectedfailure.Mark(t, "a new owner reserves one keyframe request for the previous owner, which may have sent three")
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(15 * time.Second)
	previousCount := call.engine.Counters.KeyframeRequests
	call.loop.RunEvery(100*time.Millisecond, receiver.receiver.RequestKeyframes)
	call.loop.RunFor(2500 * time.Millisecond)
	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	call.loop.RunFor(400 * time.Millisecond)
	if requestCount := call.engine.Counters.KeyframeRequests - previousCount; requestCount > 3 {
		t.Errorf("%d keyframe requests in 2.9 s, expected at most 3", requestCount)
	}
}
