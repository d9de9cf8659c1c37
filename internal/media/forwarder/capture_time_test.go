package forwarder_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func (c *testClient) expectAudioClockErrors(firstIndex int, maxError time.Duration) {
	c.call.t.Helper()
	if len(c.audioClockErrors) <= firstIndex {
		c.call.t.Fatal("expected audio with capture times, actual none")
	}
	for index, clockError := range c.audioClockErrors[firstIndex:] {
		if clockError.Abs() > maxError {
			c.call.t.Fatalf("audio frame %d: the capture time is off by %v, expected at most %v", index, clockError, maxError)
		}
	}
}

// Chromium advances the timestamps of its reports at 8 kHz while it sends no audio.
func TestReportWithSlowTimestampDuringAPauseDoesNotShiftLaterAudio(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{}, goodLink)
		receiver := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
		var latest rtppacket.Header
		isPaused := false
		sender.interceptRTP = func(data []byte) []byte {
			var packet rtppacket.Packet
			if packet.Parse(data) == nil && packet.PayloadType == profile.PayloadTypeOpus {
				if isPaused {
					return nil
				}
				latest = packet.Header
			}
			return data
		}
		call.loop.RunFor(8 * time.Second)
		isPaused, sender.dropsRTCP = true, true
		call.loop.RunFor(pause)
		sender.sendPacket(sender.up, rtppacket.AppendSenderReport(nil, latest.SSRC, rtppacket.SenderInfo{
			NTPTime: rtppacket.ConvertToNTP(call.loop.Now()), Timestamp: latest.Timestamp + uint32(rtppacket.ConvertToTicks(pause, 8000)),
		}))
		isPaused = false
		firstIndex := len(receiver.audioClockErrors)
		call.loop.RunFor(3 * time.Second)
		receiver.expectAudioClockErrors(firstIndex, 20*time.Millisecond)
	}
}

// A sender stalls, and its backlog of audio and its next report then wait in a queue. A correction of the sender's clock
// would move each video stream at its own next report, and misorder the frames of a tile's streams meanwhile.
func TestQueuedReportAfterASenderStallCorrectsNoClock(t *testing.T) {
	const stall, queueDelay, frameInterval = 300 * time.Millisecond, 250 * time.Millisecond, time.Second / audioFrameRate
	call := newTestCall(t)
	speaker := call.addClient(clientConfig{up: goodLink, down: goodLink})
	speaker.participant.SetPublishing(protocol.Publishing{Microphone: true})
	speaker.sender.SetPublishing(protocol.Publishing{Microphone: true})
	recorder := call.addClient(clientConfig{capabilities: datedRecorderCapabilities, up: goodLink, down: goodLink})
	var latest rtppacket.Packet
	speaker.interceptRTP = func(data []byte) []byte {
		var packet rtppacket.Packet
		if packet.Parse(data) == nil && packet.PayloadType == profile.PayloadTypeOpus {
			latest = packet
		}
		return data
	}
	captureTime := call.loop.Now()
	sendDueFrames := func() {
		for ; captureTime <= call.loop.Now(); captureTime = captureTime.Add(frameInterval) {
			data := append(binary.BigEndian.AppendUint64(nil, uint64(captureTime)), make([]byte, 72)...)
			speaker.sender.SendAudio(&uplink.AudioFrame{CaptureTime: captureTime, Level: 20, Data: data})
		}
	}
	sendUntil := func(endTime eventloop.Time) {
		for call.loop.Now() < endTime {
			sendDueFrames()
			call.loop.RunFor(frameInterval)
		}
	}
	sendUntil(captureTime.Add(6 * time.Second))
	speaker.dropsRTCP = true
	call.loop.RunFor(stall)

	speaker.isUplinkPaused = true
	sendDueFrames()
	speaker.sendPacket(speaker.up, rtppacket.AppendSenderReport(nil, latest.SSRC, rtppacket.SenderInfo{
		NTPTime: rtppacket.ConvertToNTP(call.loop.Now()), Timestamp: latest.Timestamp,
	}))
	speaker.pauseUplink(queueDelay)
	captureTime = call.loop.Now()
	sendUntil(captureTime.Add(time.Second))

	firstIndex := len(recorder.audioClockErrors)
	sendUntil(captureTime.Add(time.Second))
	recorder.expectAudioClockErrors(firstIndex, 50*time.Millisecond)
}

func TestCaptureExtensionGivesEveryFrameItsCaptureTimeAndSource(t *testing.T) {
	const maxError = 50 * time.Millisecond
	capabilities := allCapabilities
	capabilities.HasCapture = true
	for _, source := range []protocol.Source{protocol.SourceCamera, protocol.SourceScreen} {
		call := newTestCall(t)
		receiver := call.addClient(clientConfig{capabilities: capabilities, up: goodLink, down: newLink(2*bwe.Mbps, 0.03)})
		sender := call.addSender(uplink.Config{Screen: uplink.VideoConfig{Layers: cameraLayers[:2]}}, goodLink)
		publishing := protocol.Publishing{Microphone: true, Camera: source == protocol.SourceCamera, Screen: source == protocol.SourceScreen}
		sender.source = source
		sender.participant.SetPublishing(publishing)
		sender.sender.SetPublishing(publishing)
		receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
			{Track: protocol.Track{MemberID: sender.id, Source: source}, Height: 360},
		}})
		// The send time in the extension wraps after 65.536 s.
		pictures := receiver.collectPictures(70 * time.Second)
		if len(pictures) < 60*frameRate/2 || len(receiver.audioClockErrors) != receiver.audioCounts[sender.id] {
			t.Fatalf("%s: %d pictures, and %d of %d audio frames with a capture time",
				source, len(pictures), len(receiver.audioClockErrors), receiver.audioCounts[sender.id])
		}
		receiver.expectAudioClockErrors(0, maxError)
		for _, picture := range pictures {
			if clockError := picture.header.CaptureTime.Sub(picture.CaptureTime); clockError.Abs() > maxError || picture.header.Source != source {
				t.Fatalf("%s frame %d: source %q, and the capture time is off by %v", source, picture.Number, picture.header.Source, clockError)
			}
		}
	}
}
