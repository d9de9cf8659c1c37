package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// The sender ignores the new owner's first request, which follows the previous owner's within 300 ms.
func TestTailOfPreviousOwnersKeyframeDoesNotDelayTheRetry(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	receiver := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(8 * time.Second)
	replica, keyPictureCount := sender.participant.GetReplica(), sender.keyPictureCount
	topSSRC := replica.Uplinks[slices.IndexFunc(replica.Uplinks, func(s forwarder.UplinkStream) bool {
		return s.MediaIndex == profile.CameraIndex && s.Layer == profile.CameraLayerCount-1 && !s.IsRTX
	})].SSRC
	// Everything is lost up to the second packet of the top layer's keyframe.
	lostTopCount := 0
	sender.interceptRTP = func(data []byte) []byte {
		if sender.keyPictureCount > keyPictureCount && binary.BigEndian.Uint32(data[8:]) == topSSRC {
			if lostTopCount++; lostTopCount == 2 {
				sender.interceptRTP = nil
			}
		}
		return nil
	}
	call.loop.RunFor(goodLink.Delay + 10*time.Millisecond)
	sender.sender.HandleRTCP(rtppacket.AppendPLI(nil, 1, topSSRC))
	sender.restoreReplica(replica, protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	call.loop.RunFor(100 * time.Millisecond)
	if pictures := receiver.collectPictures(500 * time.Millisecond); len(pictures) == 0 {
		t.Fatal("expected a picture within 600 ms of the takeover, actual none")
	}
}

func TestOvertakenKeyframeThatFollowsTheSwitchIsForwarded(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	receiver := call.addReceiver(sender.testClient, 360, goodLink, allCapabilities)
	call.loop.RunFor(5 * time.Second)
	replica := sender.participant.GetReplica()
	call.loop.RunFor(time.Second)
	lowestSSRC, takeoverTime := sender.getLowestCameraSSRC(), call.loop.Now().Add(2*goodLink.Delay)
	// The upper layers resume after the requested keyframe's picture, and before the lowest layer delivers it.
	sender.interceptRTP = func(data []byte) []byte {
		if binary.BigEndian.Uint32(data[8:]) == lowestSSRC {
			delayed := slices.Clone(data)
			call.loop.RunAfter(200*time.Millisecond, func() { sender.sendPacket(sender.up, stampSendTime(t, delayed, call.loop.Now())) })
			return nil
		}
		if data[1]&0x7f == profile.PayloadTypeVP8 && call.loop.Now().Sub(takeoverTime) < 200*time.Millisecond {
			return nil
		}
		return data
	}
	call.loop.RunUntil(takeoverTime)
	sender.restoreReplica(replica, protocol.Publishing{Microphone: true, Camera: true})
	sender.participant.SetConnected(true)
	call.loop.RunFor(100 * time.Millisecond)
	if pictures := receiver.collectPictures(280 * time.Millisecond); len(pictures) == 0 {
		t.Fatal("expected a picture from the first requested keyframe, actual none")
	}
}
