package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

func TestGuestWhoMustWaitDoesSoBeforeTheFirstHost(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
	invitation, err := m.Keyring.VerifyAccessToken(m.runCommand(m.host, command{Action: protocol.ActionInvite}).Token, m.Loop.GetWallTime().ToStandard())
	checkEqual(t, "the invitation's error", nil, err)
	m.leaveRoom(m.host)
	m.Loop.RunFor(moderation.MeetingTimeout)

	guest := m.reloadClient(m.startClient(func(c *client) { c.Claims = invitation }))
	m.Loop.RunFor(2 * time.Second)
	m.killOwner()
	checkEqual(t, "IsWaiting in an empty room", true, m.readMember(guest).IsWaiting)
	checkEqual(t, "the rights of the waiting guest", protocol.Rights{}, guest.Rights)

	m.host = m.startClient(func(c *client) { c.Claims.Rights.IsHost, c.Claims.MustWait = true, true })
	checkEqual(t, "IsWaiting of a host", false, m.readMember(m.host).IsWaiting)
	checkEqual(t, "HasWaitingRoom", false, m.host.RoomState.HasWaitingRoom)
	checkEqual(t, "IsWaiting of another member", false, m.readMember(m.startClient(nil)).IsWaiting)
	m.runHostCommands(command{Action: protocol.ActionAdmit, Identity: guest.Claims.Identity})
	checkEqual(t, "the rights after the admission and a reload", invitation.Rights, m.reloadClient(guest).Rights)
}
