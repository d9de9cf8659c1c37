package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

func TestGuestWhoMustWaitDoesSoBeforeTheFirstHost(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
	token := m.createInvitation(m.host)
	invitation, err := m.Keyring.VerifyAccessToken(token, m.Loop.GetWallTime().ToStandard())
	checkEqual(t, "the invitation's error", nil, err)
	m.leaveRoom(m.host)
	m.Loop.RunFor(roster.MeetingTimeout)

	guest := m.reloadWithReturnToken(m.joinWithToken(token, ""))
	m.Loop.RunFor(2 * time.Second)
	m.killOwner()
	checkEqual(t, "IsWaiting in an empty room", true, m.readMember(guest).IsWaiting)
	checkEqual(t, "the rights of the waiting guest", protocol.Rights{}, guest.Rights)

	m.host = m.startClient(func(c *client) { c.Claims.Rights.IsHost, c.Claims.MustWait = true, true })
	checkEqual(t, "IsWaiting of a host", false, m.readMember(m.host).IsWaiting)
	checkEqual(t, "HasWaitingRoom", false, m.host.RoomState.HasWaitingRoom)
	checkEqual(t, "IsWaiting of another member", false, m.readMember(m.startClient(nil)).IsWaiting)
	m.runHostCommands(command{Action: protocol.ActionAdmit, Identity: guest.Claims.Identity})
	checkEqual(t, "the rights after the admission and a reload", invitation.Rights, m.reloadWithReturnToken(guest).Rights)
}
