package moderation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// promoteAndLeave returns a former member that holds a promotion to host, and a token for an hour.
func (m *meeting) promoteAndLeave() *client {
	promoted := m.startClient(func(c *client) {
		c.AccessToken, _ = m.Keyring.SignAccessTokenAt(c.Claims, m.GetWallTime(), m.GetWallTime().Add(time.Hour))
	})
	m.runHostCommands(command{Action: protocol.ActionPromote, Identity: promoted.Claims.Identity, Rights: hostRight})
	m.leaveRoom(promoted)
	return promoted
}

// runCommandByAPI returns the code of the reply's error, or "".
func (m *meeting) runCommandByAPI(sent command) protocol.ErrorCode {
	return m.awaitReply(func(done func(*protocol.Error)) {
		m.Gateways[0].Gateway.RunCommand(room, sent, controltest.MapPending(done))
	})
}

func TestDemotionAndBlockFindAnAbsentPromotedHost(t *testing.T) {
	for _, sender := range []string{"host", "server API"} {
		for _, absence := range []time.Duration{time.Second, roster.Retention + time.Minute} {
			t.Run(fmt.Sprint(sender, " after ", absence), func(t *testing.T) {
				t.Parallel()
				m := startMeeting(t, 0, 0)
				promoted := m.promoteAndLeave()
				identity := promoted.Claims.Identity
				m.Loop.RunFor(absence)
				m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionUnlock})
				for _, sent := range []command{
					{Action: protocol.ActionBlock, Identity: identity, Sources: microphone},
					{Action: protocol.ActionDemote, Identity: identity, Rights: hostRight},
				} {
					if sender == "host" {
						m.runHostCommands(sent)
					} else {
						checkEqual(t, "the answer for a former member", protocol.ErrorNotFound, m.runCommandByAPI(sent))
					}
				}
				m.killOwner()
				member := m.readMember(m.joinWithToken(promoted.Join.Token, ""))
				checkEqual(t, "IsHost", false, member.IsHost)
				checkEqual(t, "BlockedSources", microphone, member.BlockedSources)
			})
		}
	}
}

func TestDemotionFindsAPromotedHostInAnEmptyRoom(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	promoted := m.promoteAndLeave()
	m.leaveRoom(m.host)
	m.Loop.RunFor(roster.MeetingTimeout - 20*time.Second)
	m.runCommandByAPI(command{Action: protocol.ActionDemote, Identity: promoted.Claims.Identity, Rights: hostRight})
	checkEqual(t, "IsHost", false, m.readMember(m.joinWithToken(promoted.Join.Token, "")).IsHost)
}

func TestRepeatedDemotionOfAnAbsentIdentityUndoesNoLaterPromotion(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		promoted := m.promoteAndLeave()
		demotion := command{Action: protocol.ActionDemote, Identity: promoted.Claims.Identity, Rights: hostRight}
		sequence := m.host.SendCommand(demotion)
		checkEqual(t, "IsEnforced", true, m.awaitResult(m.host, sequence, demotion).IsEnforced)
		returned := m.joinWithToken(promoted.Join.Token, "")
		m.runHostCommands(command{Action: protocol.ActionPromote, Identity: demotion.Identity, Rights: hostRight})
		m.killOwner()
		delete(m.host.CommandResults, sequence)
		m.host.RepeatCommand(sequence, demotion)
		checkEqual(t, "IsEnforced of the repetition", true, m.awaitResult(m.host, sequence, demotion).IsEnforced)
		checkEqual(t, "IsHost", true, m.readMember(returned).IsHost)
	})
}
