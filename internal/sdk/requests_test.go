package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestRepeatedRequestsStarveNoOtherKind(t *testing.T) {
	const callInterval = 10 * time.Millisecond
	for name, test := range map[string]struct{ repeatsSubscription, repeatsUpdate bool }{
		"subscription": {true, false},
		"update":       {false, true},
		"both":         {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newJoinedFixture(t)
			publishing, height := protocol.Publishing{Microphone: true}, 0
			repeatCalls := func(duration time.Duration) {
				for range duration / callInterval {
					if height++; test.repeatsSubscription {
						f.client.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{{Height: height}}})
					}
					if test.repeatsUpdate {
						f.client.SetPublishing(publishing)
					}
					f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{RosterVersion: 2, IsOwnerAlive: true}})
					f.loop.RunFor(callInterval)
				}
			}
			repeatCalls(5 * time.Second)

			publishing.Camera = true
			f.client.SetPublishing(publishing)
			f.sendTexts("a", "b")
			repeatCalls(time.Second)
			expectEqual(t, "data messages", 2, len(getSent(f, getData)))
			updates := getSent(f, func(message *protocol.ClientMessage) *protocol.Update { return message.Update })
			expectEqual(t, "an update lists the camera", true, len(updates) > 0 && updates[len(updates)-1].Publishing.Camera)

			f.receive(newEcho(2))
			f.client.Leave()
			repeatCalls(time.Second)
			expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
		})
	}
}

func TestLeaveFollowsAnUpdateThatWaitsForTheRateLimit(t *testing.T) {
	f := newJoinedFixture(t)
	for range 20 {
		f.client.SetPublishing(protocol.Publishing{})
	}
	f.client.Leave()
	f.loop.RunFor(time.Second)
	var latestSequence uint32
	for _, message := range f.getConnection().sent {
		if message.Update != nil {
			latestSequence = message.Update.Sequence
		} else if message.Leave != nil {
			expectEqual(t, "update sequence before the leave", 20, latestSequence)
		}
	}
	expectEqual(t, "leaves", 1, len(getSent(f, getLeave)))
}
