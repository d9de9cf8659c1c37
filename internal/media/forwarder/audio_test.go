package forwarder_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const audioFrameRate = 50

// addSpeaker adds a client that sends only audio, at *level -dBov.
func (c *testCall) addSpeaker(level *uint8, up scenario.Link) *testClient {
	client := c.addClient(clientConfig{uplink: uplink.Config{HasAudioRED: true, HasAudioNACK: true}, up: up, down: goodLink})
	client.participant.SetPublishing(protocol.Publishing{Microphone: true})
	client.sender.SetPublishing(protocol.Publishing{Microphone: true})
	c.loop.RunEvery(time.Second/audioFrameRate, func() {
		data := append(binary.BigEndian.AppendUint64(nil, uint64(c.loop.Now())), make([]byte, 72)...)
		client.sender.SendAudio(&uplink.AudioFrame{CaptureTime: c.loop.Now(), Level: *level, Data: data})
	})
	return client
}

// expectAudio runs the call for a second, then requires every frame of the expected members, and none of the others, for another.
func (c *testClient) expectAudio(expected ...protocol.MemberID) {
	c.call.t.Helper()
	c.call.loop.RunFor(time.Second)
	clear(c.audioCounts)
	c.call.loop.RunFor(time.Second)
	for _, id := range expected {
		if c.audioCounts[id] != audioFrameRate {
			c.call.t.Errorf("member %d: expected %d audio frames, actual %d", id, audioFrameRate, c.audioCounts[id])
		}
	}
	if len(c.audioCounts) != len(expected) {
		c.call.t.Errorf("expected audio of members %v, actual frame counts %v", expected, c.audioCounts)
	}
}

func TestLoudestThreeAreForwarded(t *testing.T) {
	call := newTestCall(t)
	levels := []uint8{55, 45, 35, 25, 127}
	var speakers []*testClient
	for index := range levels {
		speakers = append(speakers, call.addSpeaker(&levels[index], goodLink))
	}
	listener := speakers[4]
	listener.expectAudio(2, 3, 4)
	// A speaker does not hear itself, so it hears the fourth loudest.
	speakers[3].expectAudio(1, 2, 3)
	levels[0] = 10
	listener.expectAudio(1, 3, 4)
	speakers[0].participant.SetPublishing(protocol.Publishing{})
	listener.expectAudio(2, 3, 4)
	speakers[1].participant.Remove()
	speakers[1].up.Close()
	speakers[1].interceptRTP, speakers[1].dropsRTCP = func([]byte) []byte { return nil }, true
	listener.expectAudio(3, 4)
}

func TestSpeakersAreHeardAmongManyOpenMicrophones(t *testing.T) {
	call := newTestCall(t)
	levels := slices.Repeat([]uint8{60}, 20)
	for index := range levels {
		call.addSpeaker(&levels[index], goodLink)
	}
	listener := call.addClient(clientConfig{up: goodLink, down: goodLink})
	call.loop.RunFor(time.Second)
	levels[17], levels[18], levels[19] = 30, 30, 30
	listener.expectAudio(18, 19, 20)
	levels[19], levels[10] = 60, 30
	listener.expectAudio(11, 18, 19)
}

func TestAudioIsRepairedOnBothHops(t *testing.T) {
	for _, capabilities := range []profile.Capabilities{allCapabilities, {}} {
		call, level := newTestCall(t), uint8(20)
		lossyLink := newLink(2*bwe.Mbps, 0.08)
		speaker := call.addSpeaker(&level, lossyLink)
		listener := call.addClient(clientConfig{capabilities: capabilities, up: lossyLink, down: lossyLink})
		call.loop.RunFor(30 * time.Second)
		if share := float64(listener.audioCounts[speaker.id]) / (30 * audioFrameRate); share < 0.98 || share > 1 {
			t.Errorf("HasAudioRED %t: expected 0.98 to 1 of the frames, actual %.3f", capabilities.HasAudioRED, share)
		}
	}
}
