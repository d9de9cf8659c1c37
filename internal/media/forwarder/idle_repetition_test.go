package forwarder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// startLayeredScreen returns a screen with three temporal layers that becomes idle after pictureCount pictures.
func startLayeredScreen(call *testCall, video codec.Video, pictureCount int, up scenario.Link) *testEncoder {
	layers := []uplink.Layer{{Width: 960, Height: 540, MaxBitrate: 200 * bwe.Kbps}}
	camera := call.addSender(uplink.Config{StartBitrate: 5 * bwe.Mbps, Screen: uplink.VideoConfig{Codec: video, Layers: layers}}, up)
	camera.participant.SetPublishing(allSources)
	camera.sender.SetPublishing(allSources)
	screen := &testEncoder{testClient: camera.testClient, source: protocol.SourceScreen, layerCount: 1}
	screen.schedulePictures(pictureCount)
	return screen
}

func (e *testEncoder) schedulePictures(pictureCount int) {
	for index := range pictureCount {
		e.call.loop.RunAfter(time.Duration(index+1)*time.Second/frameRate, func() { e.encodePicture(e.call.loop.Now()) })
	}
}

// takeOverViewer returns the session that continues replica, which has one tile.
func takeOverViewer(call *testCall, replica *forwarder.Replica) *testClient {
	viewer := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: goodLink, replica: replica})
	viewer.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{{Track: replica.Tiles[0].Track, Height: 180}}})
	return viewer
}

func TestCopiedChainOfEachCodecEndsAtThePresentPicture(t *testing.T) {
	for _, video := range []codec.Video{codec.VP8, codec.VP9, codec.H264} {
		for pictureCount := 60; pictureCount < 60+len(temporalPattern); pictureCount++ {
			t.Run(fmt.Sprint(video, "/", pictureCount), func(t *testing.T) {
				call := newSectionCall(t, "a", "b")
				screen := call.announceSender(0, startLayeredScreen(call.selectSection(0), video, pictureCount, goodLink), allSources)
				call.loop.RunFor(10 * time.Second)
				viewer := call.selectSection(1).addScreenReceiver(screen, goodLink)
				call.loop.RunFor(5 * time.Second)
				expectLastPicture(t, viewer, screen)
				screen.schedulePictures(1)
				call.loop.RunFor(time.Second)
				expectLastPicture(t, viewer, screen)
				expectNoRewind(t, viewer.pictures)
			})
		}
	}
}

func TestCopiedChainHasTheUpperLayer(t *testing.T) {
	call := newSectionCall(t, "a", "b")
	screen := call.selectSection(0).addStillScreen(goodLink, [2]uint32{5000, 150_000})
	call.announceSender(0, &testEncoder{testClient: screen.testClient}, protocol.Publishing{Microphone: true, Screen: true})
	call.loop.RunFor(2 * time.Second)
	screen.isIdle = true
	call.loop.RunFor(5 * time.Second)
	call.selectSection(1)
	screen.expectPresentPicture(t, screen.addViewer(goodLink), 1)
}

func TestSenderRepeatsItsIdleScreenToANewOwner(t *testing.T) {
	for _, video := range []codec.Video{codec.VP8, codec.VP9, codec.H264} {
		for _, changedCount := range []int{0, 1, 2} {
			t.Run(fmt.Sprint(video, "/", changedCount), func(t *testing.T) {
				call := newTestCall(t)
				screen := startLayeredScreen(call, video, 200, newLink(2*bwe.Mbps, 0.03))
				previous := call.addScreenReceiver(screen, goodLink)
				call.loop.RunFor(15 * time.Second)
				replica := previous.participant.GetReplica()
				previous.participant.Remove()
				// These pictures reach no owner.
				screen.interceptRTP = func([]byte) []byte { return nil }
				screen.schedulePictures(changedCount)
				call.loop.RunFor(200 * time.Millisecond)
				screen.interceptRTP = nil
				screen.continueFromReplica(allSources)
				screen.participant.SetConnected(true)
				moved, late := takeOverViewer(call, &replica), call.addScreenReceiver(screen, goodLink)
				call.loop.RunFor(15 * time.Second)
				expectLastPicture(t, late, screen)
				if changedCount > 0 {
					expectLastPicture(t, moved, screen)
				} else if len(moved.pictures) > 0 || moved.slots.Tiles[0].Paused != "" {
					t.Errorf("expected no replay and no pause for an unchanged picture, actual %d pictures and %+v", len(moved.pictures), moved.slots.Tiles[0])
				}
				screen.schedulePictures(1)
				call.loop.RunFor(2 * time.Second)
				expectLastPicture(t, moved, screen)
			})
		}
	}
}

func TestRepeatedChainReachesNoRecorder(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	screen.continueFromReplica(allSources)
	screen.participant.SetConnected(true)
	recorder := call.addClient(clientConfig{capabilities: recorderCapabilities, up: goodLink, down: goodLink})
	recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160, OmitsHistory: true},
	}})
	viewer := call.addScreenReceiver(screen, goodLink)
	if pictures := recorder.collectPictures(10 * time.Second); len(pictures) > 0 {
		t.Errorf("the recorder has %d pictures from before its start, expected 0", len(pictures))
	}
	expectLastPicture(t, viewer, screen)
}

func TestSenderRepeatsItsIdleScreenInANewSession(t *testing.T) {
	call := newTestCall(t)
	config := uplink.Config{Screen: uplink.VideoConfig{Layers: cameraLayers[:1]}, ScreenChain: &uplink.ScreenChain{}}
	startSession := func() *testEncoder {
		client, publishing := call.addClient(clientConfig{uplink: config, capabilities: allCapabilities, up: goodLink, down: goodLink}), protocol.Publishing{Screen: true}
		client.participant.SetPublishing(publishing)
		client.sender.SetPublishing(publishing)
		return &testEncoder{testClient: client, source: protocol.SourceScreen, layerCount: 1}
	}
	first := startSession()
	first.schedulePictures(frameRate)
	call.loop.RunFor(5 * time.Second)
	viewer := call.addScreenReceiver(startSession(), goodLink)
	call.loop.RunFor(5 * time.Second)
	expectLastPicture(t, viewer, first)
}
