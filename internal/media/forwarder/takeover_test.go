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
	"github.com/curvato/steadycall/protocol"
)

func TestOfflineSenderIsPausedAndMarkedInItsReplica(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	expectState := func(after time.Duration, isOffline bool, reason protocol.PauseReason) {
		t.Helper()
		receiver.call.loop.RunFor(after)
		if actual, paused := sender.participant.GetReplica().IsOffline,
			receiver.slots.Tiles[0].Paused; actual != isOffline || paused != reason {
			t.Fatalf("expected offline %t and pause %q, actual %t and %q", isOffline, reason, actual, paused)
		}
	}
	expectState(3*time.Second, false, "")
	sender.dropsRTCP, sender.interceptRTP = true, func([]byte) []byte { return nil }
	expectState(600*time.Millisecond, false, "")
	expectState(400*time.Millisecond, true, protocol.PauseSender)
	sender.dropsRTCP, sender.interceptRTP = false, nil
	expectState(3*time.Second, false, "")
}

func TestSenderNamesItsVideoUntilTheBindingCanBeReplicated(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	var namedTime time.Duration
	sender.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.PayloadType != profile.PayloadTypeOpus &&
			packet.HasExtension(profile.ExtensionRID) {
			namedTime = receiver.call.loop.Now().Sub(testStartTime)
		}
		return data
	}
	receiver.call.loop.RunFor(5 * time.Second)
	if namedTime < time.Second || namedTime > 3*time.Second {
		t.Errorf("last packet with a RID: expected after 1s to 3s, actual after %v", namedTime)
	}
}

func TestSteeredSenderRestoresItsLowestLayerFirst(t *testing.T) {
	sender, receiver := startSteeredCall(t, newLink(5*bwe.Mbps, 0.03), 360)
	call := receiver.call
	call.loop.RunFor(10 * time.Second)
	if replica := sender.participant.GetReplica(); !replica.Encodings.Camera[1].IsActive || replica.UplinkEstimate == 0 {
		t.Fatalf("expected a steered sender with two layers, actual %+v", replica)
	}
	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	requestCount := call.engine.Counters.KeyframeRequests
	call.loop.RunFor(25 * time.Millisecond)
	if call.engine.Counters.KeyframeRequests != requestCount+1 ||
		sender.participant.GetReplica().Encodings.Camera[1].IsActive {
		t.Fatalf("expected one keyframe request and one layer before the connection, actual %d requests and %+v",
			call.engine.Counters.KeyframeRequests-requestCount, sender.participant.GetReplica().Encodings.Camera)
	}
	sender.participant.SetConnected(true)
	call.loop.RunFor(4 * time.Second)
	receiver.expectLayer(time.Second, 1, frameRate-5)
}

func TestAudioFollowsTheNominationWithoutWaitingForItsResponse(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	receiver.call.loop.RunFor(2 * time.Second)
	receiver.continueFromReplica(protocol.Publishing{})
	packetCount := 0
	receiver.dropsDownlink = func(data []byte) bool {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.SSRC == testEpoch.GetAudioSSRC(0) {
			packetCount++
		}
		return true
	}
	sender.call.loop.RunFor(100 * time.Millisecond)
	if packetCount < 4 {
		t.Errorf("audio packets before the connection: expected at least 4, actual %d", packetCount)
	}
}

// continueFromReplica replaces the client's session as a new owner would, up to the nomination.
func (c *testClient) continueFromReplica(publishing protocol.Publishing) {
	replica := c.participant.GetReplica()
	c.participant.Remove()
	c.participant = c.call.room.AddParticipant(forwarder.ParticipantConfig{
		MemberID: c.id, Rights: protocol.Rights{CanPublish: true, CanSubscribe: true},
		PacketOverhead: packetOverhead, Replica: &replica, VideoSlots: testSlotCount,
		Capabilities: profile.Capabilities{HasFallback: len(replica.FallbackUplinks) > 0},
	}, nodeOutput{c})
	c.participant.SetPublishing(publishing)
	c.participant.HandleNomination()
}

func TestLostStartOfFirstKeyframeIsRepairedOnUplink(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	call := receiver.call
	call.loop.RunFor(5 * time.Second)
	// Everything is lost up to the first packet of the requested keyframe.
	keyPictureCount, requestCount := sender.keyPictureCount, call.engine.Counters.KeyframeRequests
	sender.interceptRTP = func(data []byte) []byte {
		if data[1]&0x7f != profile.PayloadTypeVP8 {
			return data
		}
		if sender.keyPictureCount > keyPictureCount {
			sender.interceptRTP = nil
		}
		return nil
	}
	call.loop.RunFor(goodLink.Delay + 10*time.Millisecond)
	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	call.loop.RunFor(100 * time.Millisecond)
	pictures := receiver.collectPictures(200 * time.Millisecond)
	requestCount = call.engine.Counters.KeyframeRequests - requestCount
	if len(pictures) == 0 || requestCount != 1 {
		t.Fatalf("expected pictures after 1 request, actual %d pictures after %d", len(pictures), requestCount)
	}
}

func TestKeyframeThatNoFeedbackCoversIsResent(t *testing.T) {
	sender, _ := startSteeredCall(t, goodLink, 180)
	call := sender.call
	call.loop.RunFor(5 * time.Second)
	receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	// Feedback starts at the first packet that arrives, so it never reports the earlier ones.
	receiver.dropsDownlink = func(data []byte) bool {
		if data[1] == 0x80|profile.PayloadTypeVP8 {
			receiver.dropsDownlink = nil
		}
		return true
	}
	keyPictureCount := sender.keyPictureCount
	if pictures := receiver.collectPictures(400 * time.Millisecond); len(pictures) == 0 ||
		sender.keyPictureCount != keyPictureCount+1 {
		t.Fatalf("expected pictures from 1 keyframe, actual %d pictures from %d",
			len(pictures), sender.keyPictureCount-keyPictureCount)
	}
}

func TestKeyframeThatBrowserDiscardsAfterTakeoverIsRepeatedFromCache(t *testing.T) {
	call := newTestCall(t)
	sender := call.addFallbackSender(goodLink)
	previous := call.addReceiver(sender.testClient, 180, newLink(5*bwe.Mbps, 0.03), fallbackCapabilities)
	call.loop.RunFor(3 * time.Second)
	replica := previous.participant.GetReplica()
	receiver := call.addClient(clientConfig{
		capabilities: fallbackCapabilities, up: goodLink, down: goodLink, replica: &replica,
	})
	receiver.subscribe(sender.testClient, 180)
	call.loop.RunFor(600 * time.Millisecond)
	requestCount := call.engine.Counters.KeyframeRequests
	receiver.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1,
		testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].FallbackSlot)))
	start := len(receiver.fallbackPictures)
	call.loop.RunFor(200 * time.Millisecond)
	hasKeyframe := slices.ContainsFunc(receiver.fallbackPictures[start:], func(p receivedPicture) bool {
		return p.header.IsKeyframe
	})
	requestCount = call.engine.Counters.KeyframeRequests - requestCount
	if !hasKeyframe || requestCount != 0 {
		t.Fatalf("expected a keyframe and no request to the sender, actual keyframe %t and %d requests",
			hasKeyframe, requestCount)
	}
	call.loop.RunFor(2 * time.Second)
	receiver.expectLayer(time.Second, 0, frameRate-10)
}

// A client without a fallback stream shows every frame, so a replay from the cache would take it back in time.
func TestSharpKeyframeThatBrowserDiscardsAfterTakeoverIsReplacedByALaterOne(t *testing.T) {
	sender, previous := startSteeredCall(t, goodLink, 180)
	call := sender.call
	call.loop.RunFor(5 * time.Second)
	replica := previous.participant.GetReplica()
	receiver := call.addClient(clientConfig{
		capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica,
	})
	receiver.subscribe(sender.testClient, 180)
	shown := receiver.collectPictures(600 * time.Millisecond)
	lastTimestamp, initialCount := shown[len(shown)-1].header.Timestamp, call.engine.Counters.KeyframeRequests
	receiver.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].Slot)))
	hasKeyframe := false
	for _, picture := range receiver.collectPictures(200 * time.Millisecond) {
		hasKeyframe = hasKeyframe || picture.header.IsKeyframe
		if int32(picture.header.Timestamp-lastTimestamp) <= 0 {
			t.Fatalf("a picture has timestamp %d, expected one after %d", picture.header.Timestamp, lastTimestamp)
		}
	}
	if requestCount := call.engine.Counters.KeyframeRequests - initialCount; !hasKeyframe || requestCount != 1 {
		t.Fatalf("expected a keyframe and 1 request, actual keyframe %t and %d requests", hasKeyframe, requestCount)
	}
	receiver.expectLayer(time.Second, 0, frameRate-10)
}

// A browser that is short of CPU applies the new owner's offer late, and so may discard several keyframes.
func TestRepeatedPictureLossAfterTakeoverGetsAKeyframeBeforeTheDeadline(t *testing.T) {
	sender, previous := startSteeredCall(t, goodLink, 180)
	call := sender.call
	call.loop.RunFor(5 * time.Second)
	receiver := call.addClient(clientConfig{
		capabilities: allCapabilities, up: goodLink, down: goodLink, replica: new(previous.participant.GetReplica()),
	})
	receiver.subscribe(sender.testClient, 180)
	// These requests use up the sender's limit.
	for range 8 {
		call.loop.RunFor(200 * time.Millisecond)
		receiver.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].Slot)))
	}
	isKeyframe := func(picture receivedPicture) bool { return picture.header.IsKeyframe }
	if !slices.ContainsFunc(receiver.collectPictures(900*time.Millisecond), isKeyframe) {
		t.Error("no keyframe arrived between 1.6 and 2.5 s after the takeover")
	}
}

// Two owners that start from one replica use the same transport sequence numbers. The second then gets reports with
// the arrival times of the first one's packets, after which its own seem to have queued.
func TestVideoContinuesAfterFeedbackWithTooEarlyArrivalTimes(t *testing.T) {
	// The reference time is a 24-bit count of 64 ms units.
	const referenceTimeOffset, referenceTimeStep = 4, 16
	sender, receiver := startSteeredCall(t, goodLink, 180)
	sender.call.loop.RunFor(2 * time.Second)
	receiver.up = sender.call.newLink(goodLink, receiver.participant.HandleRTP, func(compound []byte) {
		for remaining := compound; len(remaining) > 0; {
			packet, rest, err := rtppacket.ParseRTCP(remaining)
			if err != nil {
				t.Fatal(err)
			}
			if packet.Kind == rtppacket.KindTransportFeedback {
				field := packet.Body[referenceTimeOffset:]
				binary.BigEndian.PutUint32(field, binary.BigEndian.Uint32(field)+referenceTimeStep<<8)
			}
			remaining = rest
		}
		receiver.participant.HandleRTCP(compound)
	})
	sender.call.loop.RunFor(500 * time.Millisecond)
	if pictureCount := len(receiver.collectPictures(2 * time.Second)); pictureCount < 55 {
		t.Errorf("pictures in 2 s after a step of 1,024 ms: expected at least 55, actual %d", pictureCount)
	}
}

func TestLostFirstKeyframeOfFallbackStreamIsRepairedAndHidden(t *testing.T) {
	call := newTestCall(t)
	sender := call.addFallbackSender(goodLink)
	receiver := call.addReceiver(sender.testClient, 720, newLink(bwe.Mbps, 0), fallbackCapabilities)
	call.loop.RunFor(5 * time.Second)
	fallbackSSRC, dropCount := sender.participant.GetReplica().FallbackUplinks[0].SSRC, 0
	sender.interceptRTP = func(data []byte) []byte {
		if binary.BigEndian.Uint32(data[8:]) != fallbackSSRC {
			return data
		}
		dropCount++
		return nil
	}
	// The next fallback picture is captured 5 ms after the takeover.
	call.loop.RunFor(95 * time.Millisecond)
	sender.dropsDownlink = func(data []byte) bool {
		packet, _, _ := rtppacket.ParseRTCP(data)
		return packet.Kind == rtppacket.KindPLI || packet.Kind == rtppacket.KindFIR
	}
	receiver.participant.SetSubscription(protocol.Subscription{})
	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	receiver.subscribe(sender.testClient, 720)
	sender.sender.RefreshFallback()
	for dropCount = 0; dropCount == 0; {
		call.loop.RunFor(time.Millisecond)
	}
	sender.interceptRTP = nil
	start := len(receiver.fallbackPictures)
	call.loop.RunFor(time.Second)
	pictures := receiver.fallbackPictures[start:]
	isHidden := func(picture receivedPicture) bool { return picture.header.Timestamp&profile.HiddenTimestampBit != 0 }
	if len(pictures) < 2 || !isHidden(pictures[0]) || isHidden(pictures[len(pictures)-1]) {
		t.Fatalf("expected a hidden keyframe and then a visible picture, actual %d pictures", len(pictures))
	}
}
