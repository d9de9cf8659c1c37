package forwarder_test

import (
	"testing"
	"time"
)

func TestLateViewerOfScreenThatWasIdleThroughATakeoverGetsAPicture(t *testing.T) {
	call := newTestCall(t)
	screen := startScreenUntil(call, 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	screen.continueFromReplica(allSources)
	screen.participant.SetConnected(true)
	receiver := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(10 * time.Second)
	expectLastPicture(t, receiver, screen)
}

func TestLateViewerOfIdleScreenGetsItsUpperLayer(t *testing.T) {
	screen := newTestCall(t).addStillScreen(goodLink, [2]uint32{10_000, 20_000})
	screen.call.loop.RunFor(2 * time.Second)
	screen.isIdle = true
	screen.call.loop.RunFor(5 * time.Second)
	if pictures := screen.addViewer(goodLink).collectPictures(10 * time.Second); len(pictures) == 0 || pictures[len(pictures)-1].Layer != 1 {
		t.Errorf("expected that the last of %d pictures has layer 1", len(pictures))
	}
}
