package forwarder_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestOfflineSenderIsPausedAndMarkedInItsReplica(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	expectState := func(after time.Duration, isOffline bool, reason protocol.PauseReason) {
		t.Helper()
		receiver.call.loop.RunFor(after)
		if actual, paused := sender.participant.GetReplica().IsOffline, receiver.slots.Tiles[0].Paused; actual != isOffline || paused != reason {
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
		if packet.Parse(data) == nil && packet.PayloadType != profile.PayloadTypeOpus && packet.HasExtension(profile.ExtensionRID) {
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
	if call.engine.Counters.KeyframeRequests != requestCount+1 || sender.participant.GetReplica().Encodings.Camera[1].IsActive {
		t.Fatalf("expected one keyframe request and one layer before the connection, actual %d requests and %+v",
			call.engine.Counters.KeyframeRequests-requestCount, sender.participant.GetReplica().Encodings.Camera)
	}
	sender.participant.SetConnected(true)
	call.loop.RunFor(4 * time.Second)
	receiver.expectLayer(time.Second, 1, frameRate-5)
}

// continueFromReplica replaces the client's session as a new owner would, up to the nomination.
func (c *testClient) continueFromReplica(publishing protocol.Publishing) {
	c.restoreReplica(c.participant.GetReplica(), publishing)
}

func (c *testClient) restoreReplica(replica forwarder.Replica, publishing protocol.Publishing) {
	c.participant.Remove()
	c.participant = c.call.room.AddParticipant(forwarder.ParticipantConfig{
		MemberID: c.id, Rights: protocol.Rights{CanPublish: true}, PacketOverhead: packetOverhead, Replica: &replica,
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
	if requestCount = call.engine.Counters.KeyframeRequests - requestCount; len(pictures) == 0 || requestCount != 1 {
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
	if pictures := receiver.collectPictures(400 * time.Millisecond); len(pictures) == 0 || sender.keyPictureCount != keyPictureCount+1 {
		t.Fatalf("expected pictures from 1 keyframe, actual %d pictures from %d", len(pictures), sender.keyPictureCount-keyPictureCount)
	}
}

func TestPictureLossAfterTakeoverIsRepairedWithoutARequestOrARewind(t *testing.T) {
	for _, hasDiscardedKeyframe := range []bool{true, false} {
		sender, previous := startSteeredCall(t, goodLink, 180)
		call := sender.call
		call.loop.RunFor(5 * time.Second)
		replica := previous.participant.GetReplica()
		receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
		// The client acknowledges a packet of the beacon's SSRC, and does not decode it.
		receiver.interceptDownlink = func(packet []byte) {
			if hasDiscardedKeyframe && packet[1]&0x7f == profile.PayloadTypeVP8 {
				binary.BigEndian.PutUint32(packet[8:], testEpoch.GetBeaconSSRC())
			}
		}
		receiver.subscribe(sender.testClient, 180)
		call.loop.RunFor(600 * time.Millisecond)
		if receiver.interceptDownlink = nil; hasDiscardedKeyframe != (len(receiver.pictures) == 0) {
			t.Fatalf("hasDiscardedKeyframe %t: actual %d pictures before the request", hasDiscardedKeyframe, len(receiver.pictures))
		}
		requestCount := call.engine.Counters.KeyframeRequests
		receiver.participant.HandleRTCP(rtppacket.AppendPLI(nil, 1, testEpoch.GetVideoSSRC(receiver.slots.Tiles[0].Slot)))
		hasKeyframe := slices.ContainsFunc(receiver.collectPictures(200*time.Millisecond), func(p receivedPicture) bool { return p.header.IsKeyframe })
		if requestCount = call.engine.Counters.KeyframeRequests - requestCount; hasKeyframe != hasDiscardedKeyframe || requestCount != 0 {
			t.Fatalf("expected keyframe %t and no request to the sender, actual keyframe %t and %d requests", hasDiscardedKeyframe, hasKeyframe, requestCount)
		}
		receiver.expectLayer(time.Second, 0, frameRate-10)
		if !slices.IsSortedFunc(receiver.pictures, func(first, second receivedPicture) int { return cmp.Compare(first.Number, second.Number) }) {
			t.Fatalf("hasDiscardedKeyframe %t: expected pictures in capture order", hasDiscardedKeyframe)
		}
	}
}

func TestTileThatTheEgressLimitPausesGetsSnapshots(t *testing.T) {
	call := newTestCall(t)
	first, second := call.addSender(uplink.Config{}, goodLink), call.addSender(uplink.Config{}, goodLink)
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	receiver.ignoresReferences = true
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: first.id, Source: protocol.SourceCamera}, Height: 180},
		{Track: protocol.Track{MemberID: second.id, Source: protocol.SourceCamera}, Height: 180},
	}})
	call.loop.RunEvery(100*time.Millisecond, func() { call.setEgressLimit(480 * bwe.Kbps) })
	call.loop.RunFor(5 * time.Second)
	pictures := receiver.collectPictures(6 * time.Second)
	index := slices.IndexFunc(receiver.slots.Tiles, func(state protocol.TileState) bool { return state.Paused == protocol.PauseOverload })
	if index < 0 {
		t.Fatalf("expected a paused tile, actual %+v", receiver.slots)
	}
	pictures = slices.DeleteFunc(slices.Clone(pictures), func(picture receivedPicture) bool { return picture.header.Slot != receiver.slots.Tiles[index].Slot })
	if len(pictures) < 3 || slices.ContainsFunc(pictures, func(picture receivedPicture) bool { return !picture.IsKeyframe }) {
		t.Fatalf("expected at least 3 keyframes and no other frame in 6 s, actual %d pictures", len(pictures))
	}
}
