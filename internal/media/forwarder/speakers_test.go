package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestLinkThatSlowsDownKeepsAllOfTheLoudestSource(t *testing.T) {
	call := newTestCall(t)
	levels := []uint8{60, 60, 30}
	for index := range levels {
		call.addSpeaker(&levels[index], goodLink)
	}
	down := newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: 3 * time.Second, Rate: 135 * bwe.Kbps}}
	listener := call.addClient(clientConfig{up: goodLink, down: down})
	call.loop.RunFor(8 * time.Second)
	clear(listener.audioCounts)
	call.loop.RunFor(5 * time.Second)
	if actual := listener.audioCounts[3]; actual < 5*audioFrameRate-5 {
		t.Errorf("expected %d frames of member 3, actual counts %v", 5*audioFrameRate, listener.audioCounts)
	}
}

func TestVoiceIsHeardAndMarkedAmongLouderSteadyNoise(t *testing.T) {
	call := newTestCall(t)
	var speakers protocol.Speakers
	call.room = call.engine.NewRoom(forwarder.RoomConfig{Epoch: testEpoch, HandleSpeakers: func(next protocol.Speakers) { speakers = next }})
	levels := []uint8{31, 31, 31, 127}
	for index := range levels {
		call.addSpeaker(&levels[index], goodLink)
	}
	listener := call.addClient(clientConfig{up: goodLink, down: goodLink})
	call.loop.RunFor(5 * time.Second)
	for range 10 {
		for _, levels[3] = range []uint8{33, 48} {
			call.loop.RunFor(250 * time.Millisecond)
		}
	}
	if actual := listener.audioCounts[4]; actual < 5*audioFrameRate-5 || speakers.Dominant != 4 || !slices.Contains(speakers.Active, 4) {
		t.Errorf("expected %d frames of member 4, active and dominant; actual %d and %+v", 5*audioFrameRate, actual, speakers)
	}
	levels[3] = 127
	if call.loop.RunFor(5 * time.Second); speakers.Dominant != 4 {
		t.Errorf("expected member 4 to stay dominant in a pause, actual %+v", speakers)
	}
}

func TestSpeakerIsPairedWhenEverySlotIsInUse(t *testing.T) {
	call := newTestCall(t)
	quiet, speaker := call.addSender(uplink.Config{}, goodLink), call.addSender(uplink.Config{}, goodLink)
	quiet.participant.SetPublishing(protocol.Publishing{Camera: true})
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink})
	receiver.ignoresReferences = true
	// The speaker takes audio slot 0 before its tile gets video slot 1.
	call.loop.RunFor(200 * time.Millisecond)
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: quiet.id, Source: protocol.SourceCamera}, Height: 180},
		{Track: protocol.Track{MemberID: speaker.id, Source: protocol.SourceCamera}, Height: 180},
	}})
	call.loop.RunFor(5 * time.Second)
	var counts [2]int
	for _, picture := range receiver.collectPictures(time.Second) {
		if expected := [...]protocol.MemberID{speaker.id, quiet.id}[picture.header.Slot]; picture.header.MemberID == expected {
			counts[picture.header.Slot]++
		}
	}
	if min(counts[0], counts[1]) < frameRate-1 || receiver.slots.Tiles[1].Slot != 0 {
		t.Errorf("expected the speaker in slot 0 and the other in slot 1, actual picture counts %v and %+v", counts, receiver.slots.Tiles)
	}
}

func TestSteadySourceBecomesDominantAfterTheVoiceHasLeft(t *testing.T) {
	call := newTestCall(t)
	var speakers protocol.Speakers
	call.room = call.engine.NewRoom(forwarder.RoomConfig{Epoch: testEpoch, HandleSpeakers: func(next protocol.Speakers) { speakers = next }})
	steadyLevel, voiceLevel := uint8(30), uint8(127)
	steady, voice := call.addSpeaker(&steadyLevel, goodLink), call.addSpeaker(&voiceLevel, goodLink)
	call.loop.RunFor(5 * time.Second)
	for _, voiceLevel = range []uint8{20, 45, 20, 45, 127} {
		call.loop.RunFor(500 * time.Millisecond)
	}
	if speakers.Dominant != voice.id {
		t.Fatalf("expected the dominant speaker %d, actual %+v", voice.id, speakers)
	}
	voice.up.Close()
	voice.participant.Remove()
	if call.loop.RunFor(2 * time.Second); speakers.Dominant != steady.id {
		t.Errorf("expected the dominant speaker %d, actual %+v", steady.id, speakers)
	}
}
