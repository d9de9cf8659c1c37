package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestSlotsListEveryTileOfTheLargestSubscription(t *testing.T) {
	_, receiver := startSteeredCall(t, goodLink, 180)
	var subscription protocol.Subscription
	for index := range protocol.MaxTiles {
		track := protocol.Track{MemberID: protocol.MemberID(100 + index), Source: protocol.SourceCamera}
		subscription.Tiles = append(subscription.Tiles, protocol.Tile{Track: track, Height: 180})
	}
	receiver.participant.SetSubscription(subscription)
	receiver.call.loop.RunFor(time.Second)
	if actual := len(receiver.slots.Tiles); actual != protocol.MaxTiles {
		t.Errorf("slots lists %d tiles, expected %d", actual, protocol.MaxTiles)
	}
}
