package egress

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestWouldRewindJudgesCachedKeyframeByThePresentClockOffset(t *testing.T) {
	const clockRate = 90_000
	source := new(ingest.VideoStream)
	source.Clock.Rate = clockRate
	captureTime := eventloop.Time(time.Second)
	key := &ingest.Frame{Stream: source, Timestamp: clockRate, CaptureTime: captureTime.Add(60 * time.Millisecond)}
	for sentLead, expected := range map[time.Duration]bool{0: false, 66 * time.Millisecond: true} {
		s := stream{tile: &tile{}, sentCaptureTime: captureTime.Add(sentLead)}
		if actual := s.wouldRewind(key); actual != expected {
			t.Errorf("sent frame leads by %s: expected %t, actual %t", sentLead, expected, actual)
		}
	}
}

// A slot's previous member may have had later timestamps than the first frames of the tile that moves to it.
func TestRaisedTimestampIsHiddenUntilRemovedFallbackHasDrained(t *testing.T) {
	loop, room := eventloop.New(1), new(Room)
	engine := &Engine{loop: loop, ingest: &ingest.Engine{Loop: loop}}
	room.Initialize(engine, 1, func(*ingest.Track) {})
	v, movedTile := &view{receiver: &Receiver{engine: engine, room: room}}, &tile{track: new(ingest.Track)}
	v.addFallback(movedTile, new(videoSlot))
	v.removeFallback(movedTile)
	for elapsed, expected := range map[time.Duration]bool{maxPlayoutDelay: true, 2 * time.Second: false} {
		slot := videoSlot{stream: &stream{tile: movedTile}, timeline: slotTimeline{latest: 96_000}}
		slot.assignTimestamp(loop.Now().Add(elapsed), &ingest.Frame{Timestamp: 90_000}, false)
		if actual := slot.timeline.latest&profile.HiddenTimestampBit != 0; actual != expected {
			t.Errorf("%s after removeFallback: expected HiddenTimestampBit %t, actual %t", elapsed, expected, actual)
		}
	}
}
