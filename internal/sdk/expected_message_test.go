package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/protocol"
)

const expectationTimeout = probeInterval + replyTimeout

func TestSubscriptionLeavesOnlyAGatewayThatAnswersNoPing(t *testing.T) {
	for isAnswering, expectedCount := range map[bool]int{false: 2, true: 1} {
		f := newJoinedFixture(t)
		f.client.SetSubscription(protocol.Subscription{})
		f.loop.RunFor(expectationTimeout - time.Millisecond)
		expectEqual(t, "ping count", 1, len(getSent(f, func(message *protocol.ClientMessage) *protocol.Ping { return message.Ping })))
		if isAnswering {
			f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
		}
		f.loop.RunFor(time.Second)
		expectEqual(t, "connection count", expectedCount, len(f.connections))
	}
}

func TestSlowGatewaysGetOneDialForAllExpectedMessages(t *testing.T) {
	f := newJoinedFixture(t)
	for range 10 {
		connectionCount := len(f.connections)
		f.client.SetSubscription(protocol.Subscription{})
		if f.loop.RunFor(2 * time.Second); len(f.connections) > connectionCount {
			f.acknowledgeJoin()
		} else {
			f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
		}
	}
	expectEqual(t, "connection count", 2, len(f.connections))
}

func TestKeyframeOfATileThatIsNotListedAsPlayingLeavesASilentGateway(t *testing.T) {
	track := protocol.Track{MemberID: 1, Source: protocol.SourceCamera}
	for name, test := range map[string]struct {
		tile          protocol.TileState
		expectedCount int
	}{
		"playing":       {protocol.TileState{Track: track, Slot: 1}, 1},
		"fallback slot": {protocol.TileState{Track: track, FallbackSlot: 1}, 1},
		"other slot":    {protocol.TileState{Track: track, Slot: 2}, 2},
		"paused":        {protocol.TileState{Track: track, Slot: 1, Paused: protocol.PauseDownlink}, 2},
	} {
		f := newJoinedFixture(t)
		f.client.config.Downlink.HandleVideoFrame = func(*downlink.VideoFrame) {}
		f.receive(protocol.ServerMessage{Slots: &protocol.Slots{Tiles: []protocol.TileState{test.tile}}})
		f.client.handleVideoFrame(&downlink.VideoFrame{Slot: 1, MemberID: track.MemberID, IsKeyframe: true})
		f.loop.RunFor(expectationTimeout)
		expectEqual(t, name+": connection count", test.expectedCount, len(f.connections))
	}
}

func TestTakeoverLeavesASilentGatewayWithoutARejoin(t *testing.T) {
	c := newCall(t)
	c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
	c.promoteStandby()
	c.loop.RunFor(expectationTimeout + 200*time.Millisecond)
	expectEqual(t, "rejoin request count", 0, c.getRejoinRequestCount())
	expectEqual(t, "connection count", 2, len(c.connections))
}
