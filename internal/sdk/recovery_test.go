package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

func TestRecoveryDeadlines(t *testing.T) {
	const never = 8 * time.Second
	otherCamera := protocol.Track{MemberID: 1, Source: protocol.SourceCamera}
	newSlots := func(reason protocol.PauseReason) *protocol.Slots {
		return &protocol.Slots{Tiles: []protocol.TileState{{Track: otherCamera, Paused: reason}}, DownlinkBitrate: 1e6}
	}
	unreachableSender := newSlots(protocol.PauseSender)
	unreachableSender.Tiles[0].IsSenderUnreachable = true
	silence := &protocol.Speakers{}
	// The client's own session moves at once, but it has no other member to hear or see.
	for name, test := range map[string]struct {
		slotsBefore, slotsAfter *protocol.Slots
		speakers                *protocol.Speakers
		isSpeaking              bool
		minDelay, maxDelay      time.Duration
	}{
		"confirmed silence":                    {speakers: silence, minDelay: never, maxDelay: never},
		"unconfirmed silence":                  {minDelay: 750 * time.Millisecond, maxDelay: time.Second},
		"inaudible speaker":                    {speakers: &protocol.Speakers{Active: []protocol.MemberID{1}}, isSpeaking: true, minDelay: 750 * time.Millisecond, maxDelay: time.Second},
		"missing sender":                       {speakers: &protocol.Speakers{IsIncomplete: true}, minDelay: 2 * time.Second, maxDelay: 2100 * time.Millisecond},
		"offline sender":                       {speakers: &protocol.Speakers{IsIncomplete: true, AreSendersOffline: true}, minDelay: 5750 * time.Millisecond, maxDelay: 6 * time.Second},
		"missing sender and inaudible speaker": {speakers: &protocol.Speakers{Active: []protocol.MemberID{1}, IsIncomplete: true}, minDelay: 2 * time.Second, maxDelay: 2100 * time.Millisecond},
		"own speech":                           {speakers: &protocol.Speakers{IsIncomplete: true}, isSpeaking: true, minDelay: 5750 * time.Millisecond, maxDelay: 6 * time.Second},
		"tile without a picture":               {speakers: silence, slotsBefore: newSlots(""), minDelay: 2550 * time.Millisecond, maxDelay: 3 * time.Second},
		"tile that lost a sender":              {speakers: silence, slotsBefore: newSlots(""), slotsAfter: newSlots(protocol.PauseSender), minDelay: 2550 * time.Millisecond, maxDelay: 3 * time.Second},
		"tile of an unreachable sender":        {speakers: silence, slotsBefore: newSlots(""), slotsAfter: unreachableSender, minDelay: never, maxDelay: never},
		"tile that the node withholds":         {speakers: silence, slotsBefore: newSlots(protocol.PauseOverload), minDelay: 7500 * time.Millisecond, maxDelay: 7900 * time.Millisecond},
		"tile that was paused":                 {speakers: silence, slotsBefore: newSlots(protocol.PauseSender), minDelay: never, maxDelay: never},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t)
			c.client.rights.CanSubscribe = true
			if !test.isSpeaking {
				c.audioLevel = 127
			}
			c.receive(protocol.ServerMessage{Slots: test.slotsBefore})
			c.runWithHeartbeats(time.Second, true)
			failureTime := c.loop.Now()
			c.owner.isStopped = true
			c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
			c.loop.RunFor(2 * oneWayDelay)
			c.receive(protocol.ServerMessage{Speakers: test.speakers})
			c.receive(protocol.ServerMessage{Slots: test.slotsAfter})
			for c.getRejoinRequestCount() == 0 && c.loop.Now().Sub(failureTime) < never {
				c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
				c.loop.RunFor(10 * time.Millisecond)
				if test.minDelay < never && test.slotsBefore == nil && c.loop.Now().Sub(failureTime) >= time.Second && len(getEvents[Rejoining](c.fixture)) == 0 {
					t.Fatal("the application was not told of the rejoin within 1 s")
				}
				if test.minDelay < never && c.loop.Now().Sub(failureTime) >= 3*time.Second && len(getEvents[Rejoining](c.fixture)) == 0 {
					t.Fatal("the application was not told of the rejoin within 3 s")
				}
			}
			if delay := c.loop.Now().Sub(failureTime); delay < test.minDelay || delay > test.maxDelay {
				t.Fatalf("rejoin request: expected after %v to %v, actual after %v", test.minDelay, test.maxDelay, delay)
			}
		})
	}
}

func TestStallOfOverloadedOwnerCausesNoRejoin(t *testing.T) {
	c := newCall(t)
	tile := protocol.TileState{Track: protocol.Track{MemberID: 1, Source: protocol.SourceCamera}, Paused: protocol.PauseOverload}
	c.receive(protocol.ServerMessage{Slots: &protocol.Slots{Tiles: []protocol.TileState{tile}}})
	c.runWithHeartbeats(time.Second, true)
	c.runWithHeartbeats(2*videoRecoveryTimeout, false)
	if count := c.getRejoinRequestCount(); count != 0 {
		t.Errorf("expected no rejoin request, actual %d", count)
	}
}

func TestTileIsExpectedFromDegradedOwner(t *testing.T) {
	for _, isOwnerAlive := range []bool{true, false} {
		c := newCall(t)
		c.receive(protocol.ServerMessage{Slots: &protocol.Slots{Tiles: []protocol.TileState{{Track: protocol.Track{MemberID: 1, Source: protocol.SourceCamera}}}}})
		c.runWithHeartbeats(time.Second, true)
		c.runWithHeartbeats(videoRecoveryTimeout, isOwnerAlive)
		if count := c.getRejoinRequestCount(); (count == 0) != isOwnerAlive {
			t.Errorf("isOwnerAlive %t: actual rejoin request count %d", isOwnerAlive, count)
		}
	}
}
