package sdk

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const (
	senderID    protocol.MemberID = ownID + 1
	silentLevel                   = 127
)

// addSender connects another member to the call's nodes, and subscribes the call to its video. It sends audio and no video frames.
func (c *call) addSender(publishing protocol.Publishing) *call {
	sender := c.connectSender(publishing)
	for _, source := range []protocol.Source{protocol.SourceCamera, protocol.SourceScreen} {
		c.subscription.Tiles = append(c.subscription.Tiles, protocol.Tile{Track: protocol.Track{MemberID: senderID, Source: source}, Height: 180})
	}
	c.putSession(c.owner)
	c.loop.RunFor(5 * time.Second)
	expectEqual(c.t, "rejoins before the fault", 0, len(getEvents[Rejoining](c.fixture)))
	return sender
}

// connectSender connects a member with the next ID from senderID, and a camera of one layer.
func (c *call) connectSender(publishing protocol.Publishing) *call {
	index := len(c.owner.calls) - 1
	sender := &call{
		fixture: newFixtureOnLoop(c.t, c.loop, c.random), memberID: senderID + protocol.MemberID(index), owner: c.owner, standby: c.standby,
		clientAddress: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.10"), uint16(10+index)), random: c.random,
	}
	sender.acknowledgeJoin()
	sender.client.publishing = publishing
	sender.client.config.Uplink.Camera = uplink.VideoConfig{Codec: codec.VP8, Layers: []uplink.Layer{{Width: 320, Height: 180, MaxBitrate: 150 * bwe.Kbps}}}
	c.loop.RunEvery(time.Second, func() {
		for _, member := range c.owner.calls {
			member.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{IsOwnerAlive: true}})
		}
	})
	sender.connectClient()
	return sender
}

// promoteStandby stops the owner, and has the standby continue from its latest replicas.
func (c *call) promoteStandby() {
	c.owner.isStopped = true
	for _, member := range c.owner.calls {
		member.putSession(c.standby)
	}
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
}

func TestRecoveryDeadlines(t *testing.T) {
	const never = 8 * time.Second
	microphone, camera, screen := protocol.Publishing{Microphone: true}, protocol.Publishing{Camera: true}, protocol.Publishing{Screen: true}
	// The client's own session moves at once. The sender's does not if isMissing.
	for name, test := range map[string]struct {
		publishing                                    protocol.Publishing
		isMissing, isSenderSilent, isListenerSpeaking bool
		minDelay, maxDelay                            time.Duration
	}{
		"speaker":                      {publishing: microphone, minDelay: never, maxDelay: never},
		"silent microphone":            {publishing: microphone, isSenderSilent: true, minDelay: never, maxDelay: never},
		"camera that sends nothing":    {publishing: camera, minDelay: never, maxDelay: never},
		"idle screen":                  {publishing: screen, minDelay: never, maxDelay: never},
		"missing member that is muted": {isMissing: true, minDelay: never, maxDelay: never},
		"missing speaker":              {publishing: microphone, isMissing: true, minDelay: 750 * time.Millisecond, maxDelay: time.Second},
		"missing silent microphone":    {publishing: microphone, isMissing: true, isSenderSilent: true, minDelay: 750 * time.Millisecond, maxDelay: time.Second},
		"missing speaker, own speech":  {publishing: microphone, isMissing: true, isListenerSpeaking: true, minDelay: 750 * time.Millisecond, maxDelay: time.Second},
		"missing camera":               {publishing: camera, isMissing: true, minDelay: 1800 * time.Millisecond, maxDelay: 3 * time.Second},
		"missing screen":               {publishing: screen, isMissing: true, minDelay: 1800 * time.Millisecond, maxDelay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t)
			sender := c.addSender(test.publishing)
			if !test.isListenerSpeaking {
				c.audioLevel = silentLevel
			}
			if test.isSenderSilent {
				sender.audioLevel = silentLevel
			}
			c.loop.RunFor(time.Second)
			if test.isMissing {
				sender.handleDatagram = func(netip.AddrPort, []byte) {}
			}
			failureTime := c.loop.Now()
			c.promoteStandby()
			for c.getRejoinRequestCount() == 0 && c.loop.Now().Sub(failureTime) < never {
				c.loop.RunFor(10 * time.Millisecond)
			}
			if delay := c.loop.Now().Sub(failureTime); delay < test.minDelay || delay > test.maxDelay {
				t.Fatalf("rejoin request: expected after %v to %v, actual after %v", test.minDelay, test.maxDelay, delay)
			}
			expectEqual(t, "rejoin notices", c.getRejoinRequestCount(), len(getEvents[Rejoining](c.fixture)))
		})
	}
}
