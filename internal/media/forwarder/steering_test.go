package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// startSteeredCall returns a sender on the given uplink, and a receiver that shows it at height.
func startSteeredCall(t *testing.T, up scenario.Link, height int) (sender *testEncoder, receiver *testClient) {
	call := newTestCall(t)
	sender = call.addSender(uplink.Config{StartBitrate: profile.UplinkStartKbps * bwe.Kbps, HasULPFEC: true, HasAudioRED: true}, up)
	return sender, call.addReceiver(sender.testClient, height, goodLink, allCapabilities)
}

// getLongestStall returns the longest gap between pictures that arrived within 400 ms of capture.
func getLongestStall(pictures []receivedPicture) (longest time.Duration) {
	previous := pictures[0].CaptureTime
	for _, picture := range pictures {
		if picture.CaptureTime > previous && picture.receiveTime.Sub(picture.CaptureTime) <= 400*time.Millisecond {
			longest, previous = max(longest, picture.CaptureTime.Sub(previous)), picture.CaptureTime
		}
	}
	return max(longest, pictures[len(pictures)-1].CaptureTime.Sub(previous))
}

func TestSenderFollowsACollapseAndARecovery(t *testing.T) {
	up := newLink(0, 0.03)
	up.Rate = scenario.RateSchedule{{Rate: 5 * bwe.Mbps}, {At: 10 * time.Second, Rate: 300 * bwe.Kbps}, {At: 20 * time.Second, Rate: 5 * bwe.Mbps}}
	_, receiver := startSteeredCall(t, up, 720)
	receiver.call.loop.RunFor(7 * time.Second)
	receiver.expectLayer(2*time.Second, 2, frameRate-5)
	if stall := getLongestStall(receiver.collectPictures(6 * time.Second)); stall > 1500*time.Millisecond {
		t.Errorf("the collapse stalled video for %v", stall)
	}
	receiver.expectLayer(5*time.Second, 0, frameRate-5)
	receiver.call.loop.RunFor(3 * time.Second)
	receiver.expectLayer(10*time.Second, 1, frameRate-5)
	receiver.call.loop.RunFor(12 * time.Second)
	receiver.expectLayer(2*time.Second, 2, frameRate-5)
}

func TestPolicedSenderFitsItsRate(t *testing.T) {
	up := newLink(bwe.Mbps, 0)
	up.Policer = 100 * time.Millisecond
	_, receiver := startSteeredCall(t, up, 720)
	receiver.call.loop.RunFor(10 * time.Second)
	pictures := receiver.collectPictures(20 * time.Second)
	if stall := getLongestStall(pictures); len(pictures) < 20*(frameRate-5) || stall > time.Second {
		t.Errorf("expected nearly %d pictures, actual %d with a stall of %v", 20*frameRate, len(pictures), stall)
	}
}

// countFECPackets runs the call for duration and returns the number of FEC packets that the client sent in it.
func (c *testClient) countFECPackets(duration time.Duration) (fecCount int) {
	c.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.PayloadType == profile.PayloadTypeVideoRED {
			if payloadType, _, _ := red.ParseVideo(packet.Payload); payloadType == profile.PayloadTypeULPFEC {
				fecCount++
			}
		}
		return data
	}
	c.call.loop.RunFor(duration)
	c.interceptRTP = nil
	return fecCount
}

func TestSenderUsesFECOnlyWithRoomForIt(t *testing.T) {
	for rate, expected := range map[bwe.Bitrate]bool{8 * bwe.Mbps: true, 500 * bwe.Kbps: false} {
		sender, receiver := startSteeredCall(t, newLink(rate, 0.05), 360)
		receiver.call.loop.RunFor(15 * time.Second)
		previousCount := len(receiver.pictures)
		fecCount := sender.countFECPackets(5 * time.Second)
		if pictureCount := len(receiver.pictures) - previousCount; (fecCount > 0) != expected || pictureCount < 5*(frameRate-5) {
			t.Errorf("uplink of %d bps: expected FEC %t, actual %d FEC packets and %d pictures", rate, expected, fecCount, pictureCount)
		}
	}
}

func TestLayersThatNoTileNeedsArePaused(t *testing.T) {
	sender, receiver := startSteeredCall(t, goodLink, 180)
	receiver.call.loop.RunFor(5 * time.Second)
	before := sender.numbers
	receiver.expectLayer(2*time.Second, 0, frameRate-1)
	if sender.numbers[1] != before[1] || sender.numbers[2] != before[2] {
		t.Errorf("expected no frame of layers 1 and 2, actual counts %v after %v", sender.numbers, before)
	}
}

func TestReceiverWithoutFeedbackIsToldOfThePause(t *testing.T) {
	call := newTestCall(t)
	receiver := call.addReceiver(call.addSender(uplink.Config{}, goodLink).testClient, 360, newLink(bwe.Mbps, 0), allCapabilities)
	receiver.call.loop.RunFor(5 * time.Second)
	receiver.dropsRTCP = true
	receiver.call.loop.RunFor(4 * time.Second)
	if actual := receiver.slots.Tiles[0].Paused; actual != protocol.PauseDownlink {
		t.Errorf("expected pause reason %q, actual %q", protocol.PauseDownlink, actual)
	}
	receiver.dropsRTCP = false
	receiver.call.loop.RunFor(4 * time.Second)
	receiver.expectLayer(time.Second, 1, frameRate-1)
	if actual := receiver.slots.Tiles[0].Paused; actual != "" {
		t.Errorf("expected no pause reason, actual %q", actual)
	}
}
