package client

import (
	"testing"

	"github.com/curvato/steadycall/internal/sdk"
)

func TestEachRejoinEndsWithOneSessionConnected(t *testing.T) {
	room, events := connectWithMessages(t)
	room.runner.Post(func() {
		for _, event := range []sdk.Event{
			SessionConnected{SessionID: 1, KeyingMaterial: []byte{1}},
			sdk.Rejoined{SessionID: 1, HasKeptSession: true},
			SessionConnected{SessionID: 2},
			sdk.Rejoined{SessionID: 2},
			SessionConnected{SessionID: 3},
		} {
			room.handleEvent(event)
		}
	})
	for _, expectedID := range []uint64{1, 1, 2, 3} {
		if actual := waitForEvent[SessionConnected](t, events); actual.SessionID != expectedID || actual.KeyingMaterial != nil {
			t.Fatalf("expected session %d without keys, actual %+v", expectedID, actual)
		}
	}
}
