package forwarder_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// expectNoRewind allows a frame of an upper temporal layer to arrive out of order, since a receiver does not show it.
func expectNoRewind(t *testing.T, pictures []receivedPicture) {
	t.Helper()
	latest := pictures[0].CaptureTime
	for _, picture := range pictures {
		if picture.IsKeyframe && picture.CaptureTime < latest {
			t.Fatalf("at %v: a keyframe of layer %d rewinds by %v", picture.receiveTime.Sub(testStartTime), picture.Layer, latest.Sub(picture.CaptureTime))
		}
		latest = max(latest, picture.CaptureTime)
	}
}

func TestTileOfASenderWithASwingingUplinkNeverRewinds(t *testing.T) {
	up := newLink(0, 0.04)
	for index := range 20 {
		rate := [...]bwe.Bitrate{3 * bwe.Mbps, 300 * bwe.Kbps}[index%2]
		up.Rate = append(up.Rate, scenario.RateStep{At: time.Duration(index) * 5 * time.Second, Rate: rate})
	}
	_, receiver := startSteeredCall(t, up, 360)
	expectNoRewind(t, receiver.collectPictures(100*time.Second))
}

func TestSmallerOrRenewedTileDoesNotRewind(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		sender, receiver := startSteeredCall(t, goodLink, 360)
		receiver.call.loop.RunFor(4 * time.Second)
		if isRenewed {
			receiver.participant.SetSubscription(protocol.Subscription{})
		}
		receiver.subscribe(sender.testClient, 180)
		receiver.call.loop.RunFor(500 * time.Millisecond)
		receiver.expectLayer(time.Second, 0, frameRate-1)
		expectNoRewind(t, receiver.pictures)
	}
}

func TestUpgradeWhoseKeyframeCompletesLateDoesNotRewind(t *testing.T) {
	for _, test := range []struct {
		delay      time.Duration
		hasReports bool
	}{{150 * time.Millisecond, true}, {500 * time.Millisecond, true}, {80 * time.Millisecond, false}} {
		call, delay := newTestCall(t), test.delay
		sender := call.addSender(uplink.Config{}, goodLink)
		sender.dropsRTCP = !test.hasReports
		receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
		call.loop.RunFor(6 * time.Second)
		// The first keyframe of layer 1 lacks its last packet, and any retransmission, for delay.
		keyPictureCount, markerCount, isDelaying := sender.keyPictureCount, 0, false
		sender.interceptRTP = func(data []byte) []byte {
			var packet rtppacket.Packet
			if packet.Parse(data) != nil || isDelaying && packet.PayloadType == profile.PayloadTypeVP8RTX {
				return nil
			}
			if sender.keyPictureCount > keyPictureCount && packet.Marker && packet.PayloadType == profile.PayloadTypeVP8 && len(packet.Payload) > 1000 {
				if markerCount++; markerCount == 1 {
					late := append([]byte(nil), data...)
					isDelaying = true
					call.loop.RunAfter(delay, func() { isDelaying = false; sender.sendPacket(sender.up, late) })
					return nil
				}
			}
			return data
		}
		receiver.subscribe(sender.testClient, 360)
		call.loop.RunFor(4 * time.Second)
		receiver.expectLayer(time.Second, 1, frameRate-1)
		expectNoRewind(t, receiver.pictures)
	}
}

func TestKeyframeThatWaitsAtTheSenderThroughATakeoverDoesNotRewind(t *testing.T) {
	sender, previous := startSteeredCall(t, goodLink, 360)
	call := sender.call
	call.loop.RunFor(6 * time.Second)
	streams := sender.participant.GetReplica().Uplinks
	lowest := streams[slices.IndexFunc(streams, func(s forwarder.UplinkStream) bool {
		return s.MediaIndex == profile.CameraIndex && s.Layer == 0 && !s.IsRTX
	})]
	sender.interceptRTP = func(data []byte) []byte {
		if binary.BigEndian.Uint32(data[8:]) != lowest.SSRC {
			return data
		}
		late := slices.Clone(data)
		call.loop.RunAfter(300*time.Millisecond, func() { sender.sendPacket(sender.up, late) })
		return nil
	}
	sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, lowest.SSRC))
	call.loop.RunFor(250 * time.Millisecond)
	replica, shown := previous.participant.GetReplica(), slices.Clone(previous.pictures)
	sender.continueFromReplica(protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: &replica})
	receiver.subscribe(sender.testClient, 180)
	expectNoRewind(t, append(shown, receiver.collectPictures(time.Second)...))
	receiver.expectLayer(time.Second, 0, frameRate-1)
}

// The second keyframe of the tile's present layer can overtake the first keyframe of its next layer, or both.
func TestLayerChangeAtConsecutiveKeyframesDoesNotRewind(t *testing.T) {
	for _, hasReports := range []bool{false, true} {
		for _, nextLayer := range []int{0, 1} {
			for _, frameGap := range []int{1, 2, 4} {
				for _, delay := range []time.Duration{0, 40 * time.Millisecond, 80 * time.Millisecond, 150 * time.Millisecond} {
					t.Run(fmt.Sprintf("hasReports=%t,nextLayer=%d,frameGap=%d,delay=%v", hasReports, nextLayer, frameGap, delay), func(t *testing.T) {
						call := newTestCall(t)
						sender := call.addSender(uplink.Config{}, goodLink)
						sender.dropsRTCP = !hasReports
						receiver := call.addReceiver(sender.testClient, cameraLayers[1-nextLayer].Height, goodLink, allCapabilities)
						call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
						call.loop.RunFor(6 * time.Second)
						delayCameraLayer(sender, nextLayer, delay)
						sender.forcedKeyframePosition = sender.position
						receiver.subscribe(sender.testClient, cameraLayers[nextLayer].Height)
						call.loop.RunFor(time.Second / frameRate)
						sender.forcedKeyframePosition = frameGap
						call.loop.RunFor(300 * time.Millisecond)
						sender.interceptRTP = nil
						call.loop.RunFor(4 * time.Second)
						expectNoRewind(t, receiver.pictures)
						receiver.expectLayer(time.Second, nextLayer, frameRate-1)
					})
				}
			}
		}
	}
}

// A pause of the uplink delays the first sender reports, which then raise the capture times of their layers.
func TestUplinkPausesAfterAJoinRewindNoTile(t *testing.T) {
	// With the first three seeds the tile changes to a cached keyframe, and with the others to an arriving one.
	for _, seed := range []uint64{4895, 6661, 7194, 56, 2613, 5652, 8248} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			drawDuration := func(maxMilliseconds int) time.Duration {
				return time.Duration(random.IntN(maxMilliseconds)) * time.Millisecond
			}
			call := newTestCall(t)
			sender := call.addSender(uplink.Config{StartBitrate: []bwe.Bitrate{0, bwe.Mbps, 3 * bwe.Mbps}[random.IntN(3)]}, goodLink)
			receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
			call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
			if seed%4 == 1 {
				call.loop.RunAfter(drawDuration(1200), func() { receiver.subscribe(sender.testClient, 180) })
			}
			if frameCount, layer := uint32(1+random.IntN(6)), 1+random.IntN(2); seed%4 > 1 {
				call.loop.RunEvery(10*time.Millisecond, func() {
					if sender.numbers[layer] >= frameCount {
						sender.layerCount = 1
					}
				})
			}
			for call.loop.Now().Sub(testStartTime) < 1500*time.Millisecond {
				call.loop.RunFor(drawDuration(100 + random.IntN(400)))
				sender.pauseUplink(drawDuration(250))
			}
			call.loop.RunFor(2 * time.Second)
			if pictureCount := len(receiver.collectPictures(time.Second)); pictureCount < frameRate/2 {
				t.Errorf("%d pictures in the last second, expected at least %d", pictureCount, frameRate/2)
			}
			expectNoRewind(t, receiver.pictures)
		})
	}
}

// delayCameraLayer delays each packet of the layer, and each retransmission, before the sender's uplink.
func delayCameraLayer(sender *testEncoder, layer int, delay time.Duration) {
	streams := sender.participant.GetReplica().Uplinks
	sender.interceptRTP = func(data []byte) []byte {
		if !slices.ContainsFunc(streams, func(s forwarder.UplinkStream) bool {
			return s.SSRC == binary.BigEndian.Uint32(data[8:]) && s.MediaIndex == profile.CameraIndex && s.Layer == layer
		}) {
			return data
		}
		late := slices.Clone(data)
		sender.call.loop.RunAfter(delay, func() { sender.sendPacket(sender.up, late) })
		return nil
	}
}
