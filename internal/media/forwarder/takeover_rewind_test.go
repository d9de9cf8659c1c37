package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func (c *testClient) getLowestCameraSSRC() uint32 {
	streams := c.participant.GetReplica().Uplinks
	return streams[slices.IndexFunc(streams, func(s forwarder.UplinkStream) bool {
		return s.MediaIndex == profile.CameraIndex && s.Layer == 0 && !s.IsRTX
	})].SSRC
}

// checkDelayedKeyframe delays a keyframe of layer 0 at a sender in partition 0 through a takeover, and requires that a tile
// in partition receiverIndex does not rewind. The other layers' packets are lost for lossDuration after the takeover.
func checkDelayedKeyframe(t *testing.T, receiverIndex int, lossDuration time.Duration) {
	t.Helper()
	checkDelayedKeyframeWithReplica(t, receiverIndex, lossDuration, false, 0)
}

// stampSendTime returns data with the absolute send time of now, which a sender sets as a packet leaves its pacer.
func stampSendTime(t *testing.T, data []byte, now eventloop.Time) []byte {
	t.Helper()
	var packet rtppacket.Packet
	if err := packet.Parse(data); err != nil {
		t.Fatal(err)
	}
	packet.AbsoluteSendTime = uint32(rtppacket.ConvertToNTP(now) >> 14)
	return append(packet.Append(nil), packet.Payload...)
}

// checkDelayedKeyframeWithReplica is checkDelayedKeyframe. If isReplicaOld, the sender's replica precedes the keyframe by 3 s.
func checkDelayedKeyframeWithReplica(t *testing.T, receiverIndex int, lossDuration time.Duration, isReplicaOld bool, captureDelay time.Duration) {
	t.Helper()
	call := newSpreadCall(t)
	sender := call.selectPartition(0).addSender(uplink.Config{}, goodLink)
	sender.getVideoDelay = func() time.Duration { return captureDelay }
	previous := call.selectPartition(receiverIndex).addReceiver(sender.testClient, 360, goodLink, allCapabilities)
	call.loop.RunFor(3 * time.Second)
	senderReplica := sender.participant.GetReplica()
	call.loop.RunFor(3 * time.Second)
	const takeoverDelay = 250 * time.Millisecond
	lowestSSRC, takeoverTime := sender.getLowestCameraSSRC(), call.loop.Now().Add(takeoverDelay)
	sender.interceptRTP = func(data []byte) []byte {
		if binary.BigEndian.Uint32(data[8:]) == lowestSSRC {
			delayed := slices.Clone(data)
			call.loop.RunAfter(300*time.Millisecond, func() { sender.sendPacket(sender.up, stampSendTime(t, delayed, call.loop.Now())) })
			return nil
		}
		if elapsed := call.loop.Now().Add(goodLink.Delay).Sub(takeoverTime); elapsed > -10*time.Millisecond && elapsed < lossDuration && lossDuration > 0 {
			return nil
		}
		return data
	}
	sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, lowestSSRC))
	call.loop.RunFor(takeoverDelay)
	replica, shown := previous.participant.GetReplica(), slices.Clone(previous.pictures)
	call = call.addPartitions()
	call.selectPartition(0)
	if !isReplicaOld {
		senderReplica = sender.participant.GetReplica()
	}
	sender.restoreReplica(senderReplica, protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	receiver := call.selectPartition(receiverIndex).addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	receiver.subscribe(sender.testClient, 180)
	expectNoRewind(t, append(shown, receiver.collectPictures(time.Second)...))
	receiver.expectLayer(time.Second, 0, frameRate-1)
}

func TestKeyframeThatWaitsThroughATakeoverRewindsNoTileOfAnotherPartition(t *testing.T) {
	checkDelayedKeyframe(t, 1, 0)
}

func TestOvertakenKeyframeThatArrivesFirstAfterATakeoverDoesNotRewind(t *testing.T) {
	checkDelayedKeyframe(t, 0, 150*time.Millisecond)
}

func TestOvertakenKeyframeThatFollowsTheReplicaDoesNotRewind(t *testing.T) {
	for receiverIndex := range 2 {
		checkDelayedKeyframeWithReplica(t, receiverIndex, 150*time.Millisecond, true, 0)
	}
}

func TestOvertakenKeyframeWithCaptureDelayDoesNotRewind(t *testing.T) {
	for receiverIndex := range 2 {
		checkDelayedKeyframeWithReplica(t, receiverIndex, 150*time.Millisecond, true, 200*time.Millisecond)
	}
}

func TestRequestedKeyframeAfterATakeoverWaitsForNoPausedLayer(t *testing.T) {
	checkRequestedKeyframe(t, 0)
}

func TestRequestedKeyframeWithCaptureDelayWaitsForNoPausedLayer(t *testing.T) {
	for _, captureDelay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(captureDelay.String(), func(t *testing.T) { checkRequestedKeyframe(t, captureDelay) })
	}
}

// checkRequestedKeyframe requires a picture within 200 ms of each takeover, from a sender that encodes captureDelay
// after the capture and whose upper layers have stopped. The takeovers span a wrap of the absolute send time.
func checkRequestedKeyframe(t *testing.T, captureDelay time.Duration) {
	t.Helper()
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	sender.getVideoDelay = func() time.Duration { return captureDelay }
	receiver := call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
	for range 14 {
		sender.interceptRTP = nil
		call.loop.RunFor(3 * time.Second)
		replica, lowestSSRC := sender.participant.GetReplica(), sender.getLowestCameraSSRC()
		call.loop.RunFor(2 * time.Second)
		sender.interceptRTP = func(data []byte) []byte {
			if binary.BigEndian.Uint32(data[8:]) != lowestSSRC {
				return nil
			}
			return data
		}
		call.loop.RunFor(100 * time.Millisecond)
		sender.restoreReplica(replica, protocol.Publishing{Microphone: true, Camera: true})
		sender.participant.SetConnected(true)
		if pictures := receiver.collectPictures(200 * time.Millisecond); len(pictures) == 0 || len(replica.LayerTimestamps) < 2 {
			t.Fatalf("%d pictures in 200 ms with %d running layers, expected at least 1 and 2", len(pictures), len(replica.LayerTimestamps))
		}
	}
}

func TestProbeThatRepeatsOldKeyframeIsIgnoredByAnotherPartitionAfterTakeover(t *testing.T) {
	call := newSpreadCall(t)
	sender := call.selectPartition(0).addSender(uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true}, goodLink)
	receiver := call.selectPartition(1).addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	call.selectPartition(0)
	checkStaleProbeIsIgnored(t, sender.testClient, receiver)
}

func TestDecoderResetInAnICERestartAfterATakeoverRewindsNoTile(t *testing.T) {
	sender, previous := startSteeredCall(t, goodLink, 180)
	call := sender.call
	call.loop.RunFor(5 * time.Second)
	replica := previous.participant.GetReplica()
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	receiver.subscribe(sender.testClient, 180)
	call.loop.RunFor(600 * time.Millisecond)
	receiver.participant.HandleICERestart()
	receiver.receiver.SetEpoch(testEpoch + 1)
	receiver.receiver.SetEpoch(testEpoch)
	call.loop.RunFor(time.Second)
	receiver.expectLayer(time.Second, 0, frameRate-10)
	expectNoRewind(t, receiver.pictures)
}
