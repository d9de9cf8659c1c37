package forwarder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

// addSharingRooms opens roomCount rooms on the bottleneck of call, each with one camera, and returns their viewers.
func addSharingRooms(call *sectionCall, roomCount, height int) (viewers []*testClient) {
	for range roomCount {
		room := call.addRoom("a", "b")
		room.proveOwnership()
		sender := room.addCamera(0)
		viewer := room.selectSection(1).addReceiver(sender.testClient, height, goodLink, fallbackCapabilities)
		viewer.acceptsFallback, viewers = true, append(viewers, viewer)
		call.loop.RunFor(237 * time.Millisecond)
	}
	return viewers
}

// expectAudioAfterCongestionStart checks each viewer's audio from 8 to 23 s after now.
func expectAudioAfterCongestionStart(call *sectionCall, viewers []*testClient) {
	call.t.Helper()
	const measuredSeconds, audioFrameRate = 15, 50
	call.loop.RunFor(8 * time.Second)
	for _, viewer := range viewers {
		clear(viewer.audioCounts)
	}
	call.loop.RunFor(measuredSeconds * time.Second)
	for index, viewer := range viewers {
		audioCount := 0
		for _, count := range viewer.audioCounts {
			audioCount += count
		}
		if expected := measuredSeconds * audioFrameRate * 96 / 100; audioCount < expected {
			call.t.Errorf("audio frames of room %d: expected at least %d, actual %d", index, expected, audioCount)
		}
	}
}

func TestRoomsThatShareACongestedRelayPathKeepTheirAudio(t *testing.T) {
	t.Parallel()
	for height, path := range map[int]bottleneck{
		180: {bitrate: 1050 * bwe.Kbps, maxQueueDelay: 200 * time.Millisecond},
		720: {bitrate: 1050 * bwe.Kbps, maxQueueDelay: 30 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(height, "p"), func(t *testing.T) {
			t.Parallel()
			call := newSectionCall(t)
			viewers := addSharingRooms(call, 5, height)
			call.loop.RunFor(5 * time.Second)
			call.bottleneck = path
			expectAudioAfterCongestionStart(call, viewers)
		})
	}
}

func TestRoomsThatOpenOnAFullRelayQueueKeepTheirAudio(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a channel that has never seen the queue empty takes its loss for random, and keeps its lowest layers and parity")
	call := newSectionCall(t)
	viewers := addSharingRooms(call, 1, 720)
	call.loop.RunFor(5 * time.Second)
	call.bottleneck = bottleneck{bitrate: 1050 * bwe.Kbps, maxQueueDelay: 200 * time.Millisecond}
	call.loop.RunFor(300 * time.Millisecond)
	expectAudioAfterCongestionStart(call, append(viewers, addSharingRooms(call, 4, 180)...))
}
