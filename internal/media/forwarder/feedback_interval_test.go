package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

func hasTransportFeedback(datagram []byte) bool {
	if secure.ClassifyPacket(datagram) != secure.PacketRTCP {
		return false
	}
	for {
		packet, remaining, err := rtppacket.ParseRTCP(datagram)
		if err != nil || packet.Kind == rtppacket.KindTransportFeedback {
			return err == nil
		}
		datagram = remaining
	}
}

// A sender that receives only the beacon has bytes in flight at every second tick. Chromium's congestion
// window holds about 350 ms, and a longer feedback interval makes it discard a screen's upper layer.
func TestSenderThatReceivesOnlyBeaconsGetsFeedbackEvery250Milliseconds(t *testing.T) {
	const maxInterval = 260 * time.Millisecond
	for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		call, link := newTestCall(t), goodLink
		link.Delay = delay
		// This offset makes the client's feedback follow each of the node's ticks by 2 ms.
		call.loop.RunFor(2 * time.Millisecond)
		call.room.SetProof(beacon.Proof{Ownership: []beacon.Term{{}}})
		client := call.addClient(clientConfig{
			uplink: uplink.Config{StartBitrate: 2 * bwe.Mbps}, capabilities: profile.Capabilities{HasBeacon: true}, up: link, down: link,
		})
		client.participant.SetPublishing(protocol.Publishing{Microphone: true})
		client.sender.SetPublishing(protocol.Publishing{Microphone: true})
		call.loop.RunEvery(time.Second/audioFrameRate, func() {
			client.sender.SendAudio(&uplink.AudioFrame{CaptureTime: call.loop.Now(), Level: 20, Data: make([]byte, 80)})
		})
		feedbackTimes := []eventloop.Time{call.loop.Now()}
		client.dropsDownlink = func(datagram []byte) bool {
			if hasTransportFeedback(datagram) {
				feedbackTimes = append(feedbackTimes, call.loop.Now())
			}
			return false
		}
		call.loop.RunFor(20 * time.Second)
		var longestInterval time.Duration
		for index, feedbackTime := range append(feedbackTimes[1:], call.loop.Now()) {
			longestInterval = max(longestInterval, feedbackTime.Sub(feedbackTimes[index]))
		}
		if longestInterval > maxInterval {
			t.Errorf("link delay %v: expected a feedback interval of at most %v, actual %v", delay, maxInterval, longestInterval)
		}
	}
}
