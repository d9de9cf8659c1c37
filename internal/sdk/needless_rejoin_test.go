package sdk

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

const audioFrameInterval = 20 * time.Millisecond

// listenerCall is a call in which the client sends no audio, and the test plays another member's speech.
type listenerCall struct {
	*call
	frameCount uint16
	epoch      profile.Epoch
	// ownerChangeTime is 0 before the takeover.
	ownerChangeTime time.Duration
}

// newListenerCall returns a call whose gateway answers each ping, and reports a new owner as alive only after 2 s.
func newListenerCall(t *testing.T) *listenerCall {
	c := &listenerCall{call: newCall(t), epoch: 1}
	c.client.rights.CanSubscribe, c.client.publishing.Microphone = true, false
	pingCount, heartbeatTime := 0, c.loop.Now()
	c.loop.RunEvery(oneWayDelay, func() {
		pings := getSent(c.fixture, func(message *protocol.ClientMessage) *protocol.Ping { return message.Ping })
		isReply := len(pings) > pingCount
		if !isReply && c.loop.Now().Sub(heartbeatTime) < time.Second {
			return
		}
		pingCount, heartbeatTime = len(pings), c.loop.Now()
		isOwnerNew := time.Duration(c.loop.Now())-c.ownerChangeTime <= 2*time.Second
		c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{
			IsOwnerAlive: !isOwnerNew, IsOwnerNew: isOwnerNew,
			IsSilenceReply: isReply && pings[pingCount-1].IsMediaSilent, Epoch: uint32(c.epoch),
		}})
	})
	return c
}

func (c *listenerCall) receiveSpeech(duration time.Duration) {
	for range duration / audioFrameInterval {
		c.loop.RunFor(audioFrameInterval)
		c.frameCount++
		header := rtppacket.Header{
			SSRC: c.epoch.GetAudioSSRC(0), PayloadType: profile.PayloadTypeOpus, Sequence: c.frameCount, Timestamp: 960 * uint32(c.frameCount),
		}
		c.client.session.media.receiver.HandleRTP(append(header.Append(nil), make([]byte, 80)...))
		c.client.watchdog.handleRTP(true)
	}
}

func (c *listenerCall) receiveSpeakers(active ...protocol.MemberID) {
	c.receive(protocol.ServerMessage{Speakers: &protocol.Speakers{Active: active}})
}

func (c *listenerCall) promoteStandby() {
	c.owner.isStopped, c.epoch, c.ownerChangeTime = true, 2, time.Duration(c.loop.Now())
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
	c.loop.RunFor(3 * oneWayDelay)
}

func TestPauseInSpeechAfterTakeoverCausesNoRejoin(t *testing.T) {
	// A mute is reported at once, and a pause after the hangover. Noise is forwarded and never listed.
	for _, reportDelay := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond, -time.Second} {
		for _, speechDuration := range []time.Duration{0, 60 * time.Millisecond, 200 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("speech for %s, report after %s", speechDuration, reportDelay), func(t *testing.T) {
				c := newListenerCall(t)
				c.receiveSpeakers(1)
				c.receiveSpeech(time.Second)
				c.promoteStandby()
				if reportDelay < 0 {
					c.receiveSpeakers()
					c.receiveSpeech(speechDuration)
				} else {
					c.receiveSpeakers(1)
					c.receiveSpeech(speechDuration)
					c.loop.RunFor(reportDelay)
					c.receiveSpeakers()
				}
				c.loop.RunFor(8 * time.Second)
				expectEqual(t, "takeovers", 1, len(getEvents[TakenOver](c.fixture)))
				expectEqual(t, "rejoin notices", 0, len(getEvents[Rejoining](c.fixture)))
			})
		}
	}
}

func TestTakeoverInSilentRoomCausesNoRejoin(t *testing.T) {
	// The list is incomplete until each silent microphone has sent its next comfort noise.
	for listDelay, expectedNoticeCount := range map[time.Duration]int{450 * time.Millisecond: 0, time.Second: 1} {
		c := newListenerCall(t)
		c.receiveSpeakers()
		c.loop.RunFor(3 * time.Second)
		c.promoteStandby()
		c.acknowledgeJoin()
		c.client.rights.CanSubscribe = true
		c.receive(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: 2, FailureAgeMillis: 100}})
		c.receive(protocol.ServerMessage{Speakers: &protocol.Speakers{IsIncomplete: true}})
		c.loop.RunFor(listDelay)
		c.receiveSpeakers()
		c.loop.RunFor(8 * time.Second)
		expectEqual(t, "rejoin notices", expectedNoticeCount, len(getEvents[Rejoining](c.fixture)))
		expectEqual(t, "rejoin requests", 0, c.getRejoinRequestCount())
	}
}

func TestFailureOfNewOwnerDuringPauseIsReportedWithinOneSecond(t *testing.T) {
	c := newListenerCall(t)
	c.promoteStandby()
	c.receiveSpeakers(1)
	c.receiveSpeech(200 * time.Millisecond)
	c.receiveSpeakers()
	c.standby.isStopped = true
	c.loop.RunFor(900 * time.Millisecond)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestCameraThatIsTurnedOffDuringTakeoverCausesNoRejoin(t *testing.T) {
	c := newListenerCall(t)
	tile := protocol.TileState{Track: protocol.Track{MemberID: 1, Source: protocol.SourceCamera}}
	c.receive(protocol.ServerMessage{Slots: &protocol.Slots{Tiles: []protocol.TileState{tile}}})
	c.promoteStandby()
	c.receiveSpeakers()
	c.client.handleRosterChanges([]protocol.RosterChange{{Version: 3, Kind: protocol.ChangeUpdate, Member: protocol.Member{ID: 1}}})
	tile.Paused = protocol.PauseSender
	c.receive(protocol.ServerMessage{Slots: &protocol.Slots{Tiles: []protocol.TileState{tile}}})
	c.loop.RunFor(8 * time.Second)
	expectEqual(t, "rejoin notices", 0, len(getEvents[Rejoining](c.fixture)))
}

func TestIdleMicrophoneStaysOnlineAndReachesNewOwner(t *testing.T) {
	c := newCall(t)
	c.audioTimer.Stop()
	c.runWithHeartbeats(3*time.Second, true)
	expectEqual(t, "offline at the owner", false, c.owner.replica.Media.IsOffline)
	c.owner.isStopped = true
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
	c.loop.RunFor(3*oneWayDelay + keepaliveInterval)
	expectEqual(t, "input at the new owner", true, c.standby.replica != nil && c.standby.replica.Media.HasInput)
}

func TestOwnerFollowsNetworkChangeOfClientThatSendsNoMedia(t *testing.T) {
	c := newListenerCall(t)
	c.loop.RunFor(2 * time.Second)
	c.clientAddress = netip.MustParseAddrPort("198.51.100.1:7")
	c.client.HandleNetworkChange()
	c.loop.RunFor(time.Millisecond)
	c.acknowledgeJoin()
	// The test's network delivers only to the new address.
	c.loop.RunFor(450 * time.Millisecond)
	if silence := c.loop.Now().Sub(c.client.session.agent.selected.lastDataTime); silence > 150*time.Millisecond {
		t.Errorf("time since the last SRTCP packet: expected at most 150ms, actual %s", silence)
	}
}
