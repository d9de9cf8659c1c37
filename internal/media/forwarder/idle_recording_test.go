package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/protocol"
)

func TestRecordingHasTheScreenThatIsIdleAtItsStart(t *testing.T) {
	expectedfailure.Mark(t, "the cached chain has pictures from before the start, and a Go application that answers no keyframe request has the only encoder")
	call := newTestCall(t)
	screen := startScreenUntil(call, 5*time.Second)
	call.loop.RunFor(10 * time.Second)
	recorder := call.addClient(clientConfig{capabilities: recorderCapabilities, up: goodLink, down: goodLink})
	recorder.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: screen.id, Source: protocol.SourceScreen}, Height: 2160, OmitsHistory: true},
	}})
	if pictures := recorder.collectPictures(10 * time.Second); len(pictures) != 1 {
		t.Errorf("the recorder has %d pictures, expected only the present one", len(pictures))
	}
}
