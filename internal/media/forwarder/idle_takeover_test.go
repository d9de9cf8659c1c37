package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestLateViewerOfScreenThatWasIdleThroughATakeoverGetsAPicture(t *testing.T) {
	expectedfailure.Mark(t, "a new owner has no cached chain, and the source answers no keyframe request")
	call := newTestCall(t)
	screen := startScreenUntil(call, 3*time.Second)
	call.loop.RunFor(5 * time.Second)
	screen.continueFromReplica(allSources)
	screen.participant.SetConnected(true)
	receiver := call.addScreenReceiver(screen, goodLink)
	call.loop.RunFor(10 * time.Second)
	expectLastPicture(t, receiver, screen)
}
