package forwarder_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

func TestAudioLossCountsAPacketWhoseResendPrecedesTheFeedback(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 150 * time.Millisecond} {
		call, link := newTestCall(t), newLink(20*bwe.Mbps, 0)
		link.Delay = delay
		sender := call.addSender(uplink.Config{}, goodLink)
		sender.participant.SetPublishing(protocol.Publishing{Microphone: true})
		receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: link, down: link})
		// The first transmission of every tenth packet is lost.
		isSent, lostCount := map[[2]uint32]bool{}, 0
		receiver.dropsDownlink = func(packet []byte) bool {
			if secure.ClassifyPacket(packet) != secure.PacketRTP {
				return false
			}
			key := [2]uint32{binary.BigEndian.Uint32(packet[8:]), uint32(binary.BigEndian.Uint16(packet[2:]))}
			isLost := !isSent[key] && len(isSent)%10 == 9
			if isSent[key] = true; isLost {
				lostCount++
			}
			return isLost
		}
		call.loop.RunFor(20 * time.Second)
		sample, _ := receiver.participant.TakeSample(quality.TransportUDP)
		expected, actual := float64(lostCount)/float64(len(isSent)), 1-float64(sample.Downlink.ReceivedCount)/float64(sample.Downlink.SentCount)
		if lostCount < 50 || math.Abs(actual-expected) > 0.005 {
			t.Errorf("delay %v: expected a loss rate of %.3f from %d losses, actual %.3f", delay, expected, lostCount, actual)
		}
	}
}

func TestTileOfASenderWithoutSessionIsPausedIfItsCameraIsOn(t *testing.T) {
	const absentID = 99
	for _, isCameraOn := range []bool{true, false} {
		call := newTestCall(t)
		receiver := call.addReceiver(&testClient{id: absentID}, 180, goodLink, allCapabilities)
		call.loop.RunFor(3 * time.Second)
		receiver.participant.TakeSample(quality.TransportUDP)
		call.loop.RunFor(10 * time.Second)
		sample, _ := receiver.participant.TakeSample(quality.TransportUDP)
		sample.ResolveSessionlessTiles(func(id protocol.MemberID) bool { return id == absentID && isCameraOn })
		var expected quality.Millis
		if isCameraOn {
			expected = 10_000
		}
		if sample.TileTime != expected || sample.PausedTime != expected || sample.CauseTimes[quality.CauseSender] != expected {
			t.Errorf("isCameraOn %t: expected %d ms paused by the sender, actual %+v", isCameraOn, expected, sample)
		}
	}
}

func TestUplinkLossCountsAnAudioPacketThatAResendHasReplaced(t *testing.T) {
	call := newTestCall(t)
	capabilities := allCapabilities
	capabilities.HasCapture = true
	sender := call.addSenderWithCapabilities(uplink.Config{HasAudioNACK: true}, goodLink, capabilities)
	call.addReceiver(sender.testClient, 180, goodLink, allCapabilities).acceptsAnyMedia = true
	// The first transmission of every tenth audio packet is lost.
	isSent, lostCount, resendCount := map[uint16]bool{}, int64(0), 0
	sender.interceptRTP = func(packet []byte) []byte {
		sequence := binary.BigEndian.Uint16(packet[2:])
		switch {
		case packet[1]&0x7f != profile.PayloadTypeOpus:
		case isSent[sequence]:
			resendCount++
		default:
			if isSent[sequence] = true; len(isSent)%10 == 5 {
				lostCount++
				return nil
			}
		}
		return packet
	}
	call.loop.RunFor(20 * time.Second)
	sample, _ := sender.participant.TakeSample(quality.TransportUDP)
	if actual := sample.Uplink.SentCount - sample.Uplink.ReceivedCount; resendCount < 50 || actual < lostCount-2 || actual > lostCount {
		t.Errorf("expected %d losses despite %d resends, actual %d", lostCount, resendCount, actual)
	}
}
