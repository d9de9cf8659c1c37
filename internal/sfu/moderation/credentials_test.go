package moderation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// joinWithToken returns a client whose join has been accepted or refused.
func (m *meeting) joinWithToken(token, returnToken string) *client {
	c := m.NewClient(room)
	c.Claims, _, _ = m.Keyring.ParseAccessToken(token, m.GetWallTime())
	c.AccessToken, c.Join.ReturnToken, c.ExpectsOtherRights = token, returnToken, true
	c.Start()
	m.WaitUntil(15*time.Second, "the join has an answer", func() bool { return c.IsConfirmed() || findRefusal(c) != "" })
	c.HasLeft = !c.IsConfirmed()
	return c
}

func findRefusal(c *client) protocol.ErrorCode {
	for _, err := range c.Errors {
		if err.IsFatal && err.RetryAfterMillis == 0 {
			return err.Code
		}
	}
	return ""
}

// describeJoin returns "admitted", "waiting" or the code of the refusal.
func describeJoin(c *client) string {
	switch {
	case c.MemberID == 0:
		return string(findRefusal(c))
	case c.Rights.HasAny():
		return "admitted"
	default:
		return "waiting"
	}
}

func (m *meeting) reloadWithReturnToken(previous *client) *client {
	m.leaveRoom(previous)
	return m.joinWithToken(previous.Join.Token, previous.ResumeToken)
}

func (m *meeting) createInvitation(host *client) string {
	return m.runCommand(host, command{Action: protocol.ActionInvite}).Token
}

func (m *meeting) joinWithNewToken(previous *client) *client {
	m.Loop.RunFor(10 * time.Millisecond)
	return m.joinWithToken(m.SignToken(previous.Claims), "")
}

// removeByAPI returns the code of the reply's error, or "".
func (m *meeting) removeByAPI(c *client) protocol.ErrorCode {
	return m.awaitReply(func(done func(*protocol.Error)) {
		m.Gateways[0].Gateway.RemoveMember(room, c.Claims.Identity, controltest.MapPending(done))
	})
}

func (m *meeting) awaitReply(call func(done func(*protocol.Error))) (code protocol.ErrorCode) {
	isDone := false
	m.Gateways[0].Run(func() {
		call(func(err *protocol.Error) {
			if isDone = true; err != nil {
				code = err.Code
			}
		})
	})
	m.WaitUntil(15*time.Second, "the request has a reply", func() bool { return isDone })
	return code
}

func TestReturnContinuesOnlyTheTokenOfItsMember(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		claims := m.NewClient(room).Claims
		guestToken := m.SignToken(claims)
		claims.Rights.IsHost = true
		// The two tokens differ only in their rights.
		hostToken := m.SignToken(claims)
		guest := m.joinWithToken(guestToken, "")
		guest.IsOffline = true
		m.Loop.RunFor(2 * controltest.TokenLifetime)
		checkEqual(t, "the return with another token", "token-expired", describeJoin(m.joinWithToken(hostToken, guest.ResumeToken)))
		checkEqual(t, "the rights after the return", guest.Rights, m.joinWithToken(guestToken, guest.ResumeToken).Rights)
	})
}

func TestMemberReloadsAfterItsTokenHasExpired(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.runHostCommands(command{Action: protocol.ActionLock})
		m.Loop.RunFor(2 * roster.Retention)
		guest := m.reloadWithReturnToken(m.reloadWithReturnToken(m.guests[1]))
		checkEqual(t, "the join after a leave", "admitted", describeJoin(guest))
		guest = m.joinWithToken(guest.Join.Token, guest.ResumeToken)
		checkEqual(t, "the join without a leave", "admitted", describeJoin(guest))
		m.leaveRoom(guest)
		checkEqual(t, "the join without a return token", "token-expired", describeJoin(m.joinWithToken(guest.Join.Token, "")))
		m.Loop.RunFor(roster.Retention)
		checkEqual(t, "the late join", "token-expired", describeJoin(m.joinWithToken(guest.Join.Token, guest.ResumeToken)))
	})
}

func TestInvitationIsVoidOnceItsIssuerIsRemovedOrDemoted(t *testing.T) {
	for _, action := range []command{{Action: protocol.ActionRemove}, {Action: protocol.ActionDemote, Rights: hostRight}} {
		t.Run(string(action.Action), func(t *testing.T) {
			runInBothLayouts(t, func(t *testing.T, m *meeting) {
				issuer := m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
				unused, otherToken := m.createInvitation(issuer), m.createInvitation(m.host)
				present, absent := m.joinWithToken(m.createInvitation(issuer), ""), m.joinWithToken(m.createInvitation(issuer), "")
				m.leaveRoom(absent)
				revocation := action
				revocation.Identity = issuer.Claims.Identity
				m.runHostCommands(revocation)
				m.killOwner()
				checkEqual(t, "the unused invitation", "invalid-token", describeJoin(m.joinWithToken(unused, "")))
				checkEqual(t, "the absent guest's return", "invalid-token", describeJoin(m.joinWithToken(absent.Join.Token, absent.ResumeToken)))
				checkEqual(t, "the present guest's reload", "admitted", describeJoin(m.reloadWithReturnToken(present)))
				checkEqual(t, "another host's invitation", "admitted", describeJoin(m.joinWithToken(otherToken, "")))

				m.endByAPI(false)
				issuer = m.joinWithNewToken(issuer)
				checkEqual(t, "the invitation in the next meeting", "invalid-token", describeJoin(m.joinWithToken(unused, "")))
				checkEqual(t, "a later invitation", "admitted", describeJoin(m.joinWithToken(m.createInvitation(issuer), "")))
			})
		})
	}
}

func TestAdmissionOfAnInvitationBelongsToItsClient(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
		token := m.createInvitation(m.host)
		guest := m.joinWithToken(token, "")
		checkEqual(t, "a second holder beside the waiting guest", "forbidden", describeJoin(m.joinWithToken(token, "")))
		m.runHostCommands(command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight})
		for range 100 {
			m.joinWithToken(token, "")
		}
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "a second holder with another's return token", "forbidden", describeJoin(m.joinWithToken(token, m.host.ResumeToken)))
		checkEqual(t, "the guest's errors", 0, len(guest.Errors))

		m.leaveRoom(guest)
		second := m.reloadWithReturnToken(m.joinWithToken(token, ""))
		checkEqual(t, "a second holder after the guest's leave", "waiting", describeJoin(second))
		checkEqual(t, "IsHost of the second holder", false, m.readMember(second).IsHost)
		m.runHostCommands(command{Action: protocol.ActionLock})
		guest = m.joinWithToken(token, guest.ResumeToken)
		checkEqual(t, "IsHost after the guest's return", true, guest.Rights.IsHost)
		checkEqual(t, "a second holder under the lock", "room-locked", describeJoin(m.joinWithToken(token, "")))
	})
}

func TestRemovalAfterALeaveEndsTheAdmission(t *testing.T) {
	for action, expected := range map[protocol.CommandAction]string{protocol.ActionLock: "room-locked", protocol.ActionEnableWaitingRoom: "waiting"} {
		t.Run(string(action), func(t *testing.T) {
			runInBothLayouts(t, func(t *testing.T, m *meeting) {
				m.runHostCommands(command{Action: action})
				m.leaveRoom(m.guests[0])
				m.leaveRoom(m.guests[1])
				m.runHostCommands(command{Action: protocol.ActionRemove, Identity: m.guests[0].Claims.Identity})
				checkEqual(t, "the server API's reply", protocol.ErrorNotFound, m.removeByAPI(m.guests[1]))
				for index, guest := range m.guests {
					checkEqual(t, fmt.Sprint("the join of guest ", index), expected, describeJoin(m.joinWithNewToken(guest)))
				}
			})
		})
	}
}

func TestSecondRemovalRevokesTheLaterTokens(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		checkEqual(t, "the first reply", "", m.removeByAPI(m.guests[1]))
		m.Loop.RunFor(time.Second)
		token := m.SignToken(m.guests[1].Claims)
		checkEqual(t, "the second reply", protocol.ErrorNotFound, m.removeByAPI(m.guests[1]))
		checkEqual(t, "the join", "invalid-token", describeJoin(m.joinWithToken(token, "")))
	})
}

func TestAdmissionExpiresInAMeetingWithoutChanges(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.leaveRoom(m.guests[1])
		m.runHostCommands(command{Action: protocol.ActionLock})
		m.Loop.RunFor(roster.Retention)
		checkEqual(t, "the join", "room-locked", describeJoin(m.joinWithNewToken(m.guests[1])))
	})
}

func TestOnlyAHostsAdmissionOverridesMustWait(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		guest.Claims.MustWait = true
		guest = m.reloadClient(guest)
		checkEqual(t, "the join without an admission", "waiting", describeJoin(guest))
		m.runHostCommands(command{Action: protocol.ActionAdmit, Identity: guest.Claims.Identity})
		checkEqual(t, "the second join after an admission", "admitted", describeJoin(m.reloadClient(m.reloadClient(guest))))
	})
}

func TestRemovalVoidsTheInvitationsOfAHostsGuests(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	first := m.startClient(func(c *client) { c.Claims.Identity, c.Claims.Rights.IsHost = "a b%", true })
	last := first
	for range 2 {
		guest := m.joinWithToken(m.createInvitation(last), "")
		m.checkCommand(last, command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight}, "")
		last = guest
	}
	token := m.createInvitation(last)
	m.runHostCommands(command{Action: protocol.ActionRemove, Identity: first.Claims.Identity})
	checkEqual(t, "the earlier invitation", "invalid-token", describeJoin(m.joinWithToken(token, "")))
	checkEqual(t, "a later invitation", "admitted", describeJoin(m.joinWithToken(m.createInvitation(last), "")))
}

func TestHolderThatHasOnlyWaitedCannotReplaceTheAdmittedGuest(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom})
		token := m.createInvitation(m.host)
		other := m.joinWithToken(token, "")
		m.leaveRoom(other)
		guest := m.joinWithToken(token, "")
		checkEqual(t, "the return beside the waiting guest", "forbidden", describeJoin(m.joinWithToken(token, other.ResumeToken)))
		m.runHostCommands(command{Action: protocol.ActionAdmitAll}, command{Action: protocol.ActionLock})
		checkEqual(t, "the return beside the admitted guest", "forbidden", describeJoin(m.joinWithToken(token, other.ResumeToken)))
		checkEqual(t, "the guest's return without a leave", "admitted", describeJoin(m.joinWithToken(token, guest.ResumeToken)))
	})
}

func TestHolderCannotReplaceAGuestThatHasLostOnlyItsConnection(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		token := m.createInvitation(m.host)
		guest := m.joinWithToken(token, "")
		m.Loop.RunFor(2 * time.Second)
		guest.Disconnect()
		guest.IsSignallingBlocked = true
		m.Loop.RunFor(2 * time.Second)
		checkEqual(t, "the second holder's join", "forbidden", describeJoin(m.joinWithToken(token, "")))
	})
}

func TestLaterActionOnAFormerIssuerLetsItsGuestReload(t *testing.T) {
	for name, actions := range map[string][2]command{
		"block":   {{Action: protocol.ActionDemote, Rights: hostRight}, {Action: protocol.ActionBlock, Sources: microphone}},
		"removal": {{Action: protocol.ActionRemove}, {Action: protocol.ActionRemove}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMeeting(t, 0, 0)
			issuer := m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
			guest := m.joinWithToken(m.createInvitation(issuer), "")
			actions[0].Identity, actions[1].Identity = issuer.Claims.Identity, issuer.Claims.Identity
			m.runHostCommands(actions[0])
			m.leaveRoom(guest)
			if name == "removal" {
				m.removeByAPI(issuer)
			} else {
				m.runHostCommands(actions[1])
			}
			checkEqual(t, "the guest's return", "admitted", describeJoin(m.joinWithToken(guest.Join.Token, guest.ResumeToken)))
		})
	}
}

func TestRemovalFindsAPromotedHostAfterItsLeaveHasExpired(t *testing.T) {
	for _, sender := range []string{"host", "server API"} {
		t.Run(sender, func(t *testing.T) {
			t.Parallel()
			m := startMeeting(t, 0, 0)
			promoted := m.startClient(func(c *client) {
				c.AccessToken, _ = m.Keyring.SignAccessTokenAt(c.Claims, m.GetWallTime(), m.GetWallTime().Add(time.Hour))
			})
			identity := promoted.Claims.Identity
			m.runHostCommands(command{Action: protocol.ActionPromote, Identity: identity, Rights: hostRight})
			m.leaveRoom(promoted)
			m.Loop.RunFor(roster.Retention + time.Minute)
			// The log keeps the change before the first whose webhook is outstanding.
			m.runHostCommands(command{Action: protocol.ActionUnlock}, command{Action: protocol.ActionLock})
			if sender == "host" {
				m.runHostCommands(command{Action: protocol.ActionRemove, Identity: identity})
			} else {
				checkEqual(t, "the answer for a former member", protocol.ErrorNotFound, m.removeByAPI(promoted))
			}
			m.Loop.RunFor(2 * time.Second)
			checkEqual(t, "the join with its token", string(protocol.ErrorInvalidToken), describeJoin(m.joinWithToken(promoted.Join.Token, "")))
			checkEqual(t, "the join with a new token", string(protocol.ErrorRoomLocked), describeJoin(m.joinWithNewToken(promoted)))
		})
	}
}

func TestHostsRemovalThatFindsNoMemberRevokesNothing(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	m.leaveRoom(m.guests[0])
	m.checkCommand(m.host, command{Action: protocol.ActionRemove, Identity: m.guests[0].Claims.Identity}, protocol.ErrorNotFound)
	checkEqual(t, "the join with its token", "admitted", describeJoin(m.joinWithToken(m.guests[0].Join.Token, "")))
}

func TestUpdateThatCrossesAnAdmissionTurnsNoSourceOnWithoutTheRight(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += 500 * time.Microsecond {
		m := startMeeting(t, 0, 0)
		guest := m.startClient(func(c *client) { c.Claims.MustWait, c.Claims.Rights.CanPublish = true, false })
		m.host.SendCommand(command{Action: protocol.ActionAdmit, Identity: guest.Claims.Identity})
		m.Loop.RunFor(delay)
		guest.PublishWithVersions(microphone, &protocol.SourceVersions{})
		m.Loop.RunFor(time.Second)
		checkEqual(t, fmt.Sprint("the sources with the delay ", delay), protocol.Publishing{}, m.readMember(guest).Publishing)
	}
}

func TestDemotionVoidsTheInvitationsOfAHostThatHasJoinedAgainWithoutTheRight(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		issuer := m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
		invitation, identity := m.createInvitation(issuer), issuer.Claims.Identity
		m.leaveRoom(issuer)
		m.startClient(func(c *client) { c.Claims.Identity = identity })
		m.runHostCommands(command{Action: protocol.ActionDemote, Rights: hostRight, Identity: identity})
		checkEqual(t, "the invitation", "invalid-token", describeJoin(m.joinWithToken(invitation, "")))
	})
}
