package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// screenAudioOffset is added to the ID of a member in audioCounts, for the sound of its screen.
const screenAudioOffset protocol.MemberID = 1000

// shareSound makes the client publish sources, and send the sound of a screen at level -dBov.
func (c *testClient) shareSound(sources protocol.Publishing, level uint8) {
	c.participant.SetPublishing(sources)
	c.call.loop.RunEvery(time.Second/audioFrameRate, func() {
		c.sender.SendAudio(&uplink.AudioFrame{CaptureTime: c.call.loop.Now(), Level: level, IsScreen: true, Data: make([]byte, 160)})
	})
}

func TestSoundOfAScreenIsOutsideTheRankingOfSpeakers(t *testing.T) {
	call := newSpreadCall(t)
	levels := []uint8{127, 127, 127, 127, 127}
	var members []*testClient
	for index := range levels {
		members = append(members, call.selectPartition(index%3).addSpeaker(&levels[index], goodLink))
	}
	presenter, listener := members[0], members[4]
	presenter.shareSound(protocol.Publishing{Microphone: true, Screen: true}, 45)
	call.loop.RunFor(time.Second)
	listener.expectAudio(screenAudioOffset + 1)
	presenter.expectAudio()
	if speakers := call.speakers[0]; speakers.Dominant != 0 || len(speakers.Active) > 0 {
		t.Errorf("expected no speaker, actual %+v", speakers)
	}
	// A second share gets no slot, and louder voices do not displace the first.
	members[3].shareSound(protocol.Publishing{Microphone: true, Screen: true}, 5)
	copy(levels, []uint8{10, 20, 30})
	listener.expectAudio(screenAudioOffset+1, 1, 2)
	if !slices.Contains(call.speakers[0].Active, 1) {
		t.Errorf("expected the presenter's voice among the speakers, actual %+v", call.speakers[0])
	}
	// The node stops a sound whose screen is off, although the client still sends it.
	presenter.participant.SetPublishing(protocol.Publishing{Microphone: true})
	listener.expectAudio(screenAudioOffset+4, 1, 2)
	members[3].participant.SetPublishing(protocol.Publishing{})
	listener.expectAudio(1, 2, 3)
}

func TestSlowLinkKeepsTheVoiceInsteadOfTheSoundOfAScreen(t *testing.T) {
	call := newTestCall(t)
	presenter := call.addSpeaker(new(uint8(40)), goodLink)
	presenter.shareSound(protocol.Publishing{Microphone: true, Screen: true}, 10)
	listener := call.addClient(clientConfig{up: goodLink, down: newLink(130*bwe.Kbps, 0)})
	call.loop.RunFor(5 * time.Second)
	listener.expectAudio(1)
}

func TestSoundOfAScreenCrossesSections(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	presenter := call.addCamera(1)
	presenter.shareSound(protocol.Publishing{Microphone: true, Camera: true, Screen: true}, 45)
	viewer := call.addViewer(0, presenter, 180)
	call.loop.RunFor(5 * time.Second)
	viewer.expectAudio(presenter.id, screenAudioOffset+presenter.id)
}
