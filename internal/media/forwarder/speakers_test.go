package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

func TestTalkerIsMarkedAmongNoisyMicrophones(t *testing.T) {
	for _, noiseLevel := range []uint8{48, 25} {
		call := newTestCall(t)
		var speakers protocol.Speakers
		changeCount := 0
		call.room = call.engine.NewRoom(forwarder.RoomConfig{Epoch: testEpoch, HandleSpeakers: func(next protocol.Speakers) {
			speakers = next
			changeCount++
		}})
		for range 4 {
			call.addSpeaker(&noiseLevel, goodLink)
		}
		level := uint8(80)
		talker := call.addSpeaker(&level, goodLink)
		call.loop.RunFor(8 * time.Second)
		// Syllables alternate with short pauses.
		call.loop.RunEvery(150*time.Millisecond, func() { level = 30 + 80 - level })
		call.loop.RunFor(time.Second)
		if speakers.Dominant != talker.id || !slices.Contains(speakers.Active, talker.id) {
			t.Errorf("noise level %d: expected member %d dominant and active, actual %+v", noiseLevel, talker.id, speakers)
		}
		changeCount = 0
		call.loop.RunFor(5 * time.Second)
		if changeCount != 0 {
			t.Errorf("noise level %d: expected a steady list, actual %d changes", noiseLevel, changeCount)
		}
	}
}
