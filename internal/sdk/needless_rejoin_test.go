package sdk

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// expectTakeoverWithoutRejoin runs the call for longer than every deadline.
func (c *call) expectTakeoverWithoutRejoin() {
	c.t.Helper()
	c.loop.RunFor(8 * time.Second)
	expectEqual(c.t, "takeovers", 1, len(getEvents[TakenOver](c.fixture)))
	expectEqual(c.t, "rejoin notices", 0, len(getEvents[Rejoining](c.fixture)))
}

func TestPauseInSpeechAfterTakeoverCausesNoRejoin(t *testing.T) {
	for name, endSpeech := range map[string]func(sender *call){
		"silence":         func(sender *call) { sender.audioLevel = silentLevel },
		"noise":           func(sender *call) { sender.audioLevel = profile.SpeechLevel + 10 },
		"idle microphone": func(sender *call) { sender.audioTimer.Stop() },
		"mute": func(sender *call) {
			sender.client.publishing.Microphone = false
			sender.putSession(sender.standby)
		},
	} {
		for _, speechDuration := range []time.Duration{0, 60 * time.Millisecond, 120 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("%s after %s", name, speechDuration), func(t *testing.T) {
				c := newCall(t)
				c.client.publishing.Microphone = false
				sender := c.addSender(protocol.Publishing{Microphone: true})
				c.promoteStandby()
				c.loop.RunFor(speechDuration)
				endSpeech(sender)
				c.expectTakeoverWithoutRejoin()
			})
		}
	}
}

func TestTakeoverInSilentRoomCausesNoRejoin(t *testing.T) {
	for _, detectionTime := range []time.Duration{0, 250 * time.Millisecond, 450 * time.Millisecond} {
		t.Run(detectionTime.String(), func(t *testing.T) {
			c := newCall(t)
			sender := c.addSender(protocol.Publishing{Microphone: true})
			c.audioTimer.Stop()
			sender.audioTimer.Stop()
			c.loop.RunFor(3 * time.Second)
			c.owner.isStopped = true
			c.loop.RunFor(detectionTime)
			c.promoteStandby()
			c.expectTakeoverWithoutRejoin()
		})
	}
}

func TestFailureOfNewOwnerDuringPauseIsReportedWithinOneSecond(t *testing.T) {
	c := newCall(t)
	sender := c.addSender(protocol.Publishing{Microphone: true})
	c.promoteStandby()
	c.loop.RunFor(260 * time.Millisecond)
	sender.audioLevel, c.standby.isStopped = silentLevel, true
	c.loop.RunFor(900 * time.Millisecond)
	expectEqual(t, "rejoin requests", 1, c.getRejoinRequestCount())
}

func TestCameraThatIsTurnedOffDuringTakeoverCausesNoRejoin(t *testing.T) {
	c := newCall(t)
	sender := c.addSender(protocol.Publishing{Camera: true})
	// The new owner expects frames, as from a camera that was running.
	c.owner.replicas[senderID].Media.IsCameraSilent = false
	c.promoteStandby()
	c.loop.RunFor(time.Second)
	sender.client.publishing.Camera = false
	sender.putSession(c.standby)
	c.expectTakeoverWithoutRejoin()
}

func TestIdleMicrophoneStaysOnlineAndReachesNewOwner(t *testing.T) {
	c := newCall(t)
	c.audioTimer.Stop()
	c.runWithHeartbeats(3*time.Second, true)
	expectEqual(t, "offline at the owner", false, c.owner.replicas[ownID].Media.IsOffline)
	c.owner.isStopped = true
	c.standby.HandleCommand(mediaplane.PromoteRoom{Room: c.standby.room})
	c.loop.RunFor(3*oneWayDelay + keepaliveInterval)
	expectEqual(t, "input at the new owner", true, c.standby.replicas[ownID] != nil && c.standby.replicas[ownID].Media.HasInput)
}

func TestOwnerFollowsNetworkChangeOfClientThatSendsNoMedia(t *testing.T) {
	c := newCall(t)
	c.client.publishing.Microphone = false
	c.runWithHeartbeats(2*time.Second, true)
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

func TestMemberWithoutTheRightToSubscribeExpectsNoAudio(t *testing.T) {
	for _, isSpeakerMissing := range []bool{false, true} {
		t.Run(fmt.Sprintf("speaker missing %t", isSpeakerMissing), func(t *testing.T) {
			c := prepareCall(t)
			c.lacksSubscribeRight = true
			c.connectClient()
			sender := c.addSender(protocol.Publishing{Microphone: true})
			if isSpeakerMissing {
				sender.handleDatagram = func(netip.AddrPort, []byte) {}
			}
			c.promoteStandby()
			c.expectTakeoverWithoutRejoin()
		})
	}
}
