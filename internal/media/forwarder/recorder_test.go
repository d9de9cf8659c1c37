package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

var recorderCapabilities = profile.Capabilities{HasAudioRED: true, HasAudioNACK: true, HasAllAudio: true}

func TestRecorderReceivesEightSpeakersAndAScreen(t *testing.T) {
	call := newSpreadCall(t)
	levels := []uint8{10, 12, 14, 16, 18, 20, 22, 24, 45, 45}
	var members []*testClient
	for index := range levels {
		members = append(members, call.selectPartition(index%3).addSpeaker(&levels[index], goodLink))
	}
	members[9].shareSound(protocol.Publishing{Microphone: true, Screen: true}, 45)
	recorder := call.selectPartition(1).addClient(clientConfig{capabilities: recorderCapabilities, up: goodLink, down: goodLink})
	recorder.expectAudio(1, 2, 3, 4, 5, 6, 7, 8, screenAudioOffset+10)
	levels[0], levels[8] = 127, 15
	recorder.expectAudio(2, 3, 4, 5, 6, 7, 8, 9, screenAudioOffset+10)
}

func TestRecorderGetsNoCameraPictureFromBeforeItsJoin(t *testing.T) {
	call := newTestCall(t)
	camera := call.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps}, goodLink)
	call.loop.RunFor(time.Second)
	joinNumber := camera.numbers[0]
	pictures := call.addReceiver(camera.testClient, 180, goodLink, recorderCapabilities).collectPictures(2 * time.Second)
	if len(pictures) == 0 || pictures[0].Number < joinNumber {
		t.Errorf("expected pictures from number %d on, actual %d pictures: %+v", joinNumber, len(pictures), pictures[:min(len(pictures), 1)])
	}
}

func TestRecorderGetsThePictureOfAnIdleScreen(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 5*time.Second)
	call.loop.RunFor(10 * time.Second)
	recorder := call.addClient(clientConfig{capabilities: recorderCapabilities, up: goodLink, down: goodLink})
	recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160},
	}})
	if pictures := recorder.collectPictures(6 * time.Second); len(pictures) == 0 || pictures[len(pictures)-1].Number+1 < screen.numbers[pictures[len(pictures)-1].Layer] {
		t.Errorf("expected the last picture of the screen among %d", len(pictures))
	}
}
