package moderation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func (m *meeting) endByAPI(revokesTokens bool) protocol.ErrorCode {
	return m.awaitReply(func(done func(*protocol.Error)) {
		if revokesTokens {
			m.Gateways[0].Gateway.EndRoomAndRevoke(room, controltest.MapPending(done))
		} else {
			m.Gateways[0].Gateway.EndRoom(room, controltest.MapPending(done))
		}
	})
}

func (m *meeting) readRoomState() (state protocol.RoomState) {
	checkEqual(m.t, "the error of the read", "", m.awaitReply(func(done func(*protocol.Error)) {
		m.Gateways[0].Gateway.ReadRoster(room, func(committed roster.Committed, err *protocol.Error) {
			state = committed.RoomState
			done(err)
		})
	}))
	return state
}

// setStateAndLeave locks the room and promotes a guest. Everyone but the host then leaves.
func (m *meeting) setStateAndLeave() {
	m.runHostCommands(command{Action: protocol.ActionLock},
		command{Action: protocol.ActionPromote, Identity: m.guests[0].Claims.Identity, Rights: hostRight})
	for _, guest := range m.guests {
		m.leaveRoom(guest)
	}
}

func TestEndClearsTheMeetingWheneverTheLastMemberLeaves(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, time.Second, time.Minute} {
		for _, revokesTokens := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, revokesTokens), func(t *testing.T) {
				runInBothLayouts(t, func(t *testing.T, m *meeting) {
					m.setStateAndLeave()
					m.host.Leave()
					m.Loop.RunFor(delay)
					if code := m.endByAPI(revokesTokens); code != "" {
						checkEqual(t, "the reply", protocol.ErrorNotFound, code)
					}
					checkEqual(t, "the listed state", protocol.RoomState{}, m.readRoomState())
					guest := m.joinWithNewToken(m.guests[0])
					checkEqual(t, "the rights in the next meeting", protocol.GetDefaultRights(), guest.Rights)
					checkEqual(t, "the state of the next meeting", protocol.RoomState{}, guest.RoomState)
				})
			})
		}
	}
}

func TestListedStateLastsAsLongAsTheMeeting(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.setStateAndLeave()
		m.leaveRoom(m.host)
		m.Loop.RunFor(roster.MeetingTimeout - time.Second)
		checkEqual(t, "IsLocked before the timeout", true, m.readRoomState().IsLocked)
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the state after the timeout", protocol.RoomState{}, m.readRoomState())
	})
}

func TestEndOfAnEmptyRoomVoidsReturnTokens(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	m.host.IsOffline = true
	m.Loop.RunFor(2 * controltest.TokenLifetime)
	checkEqual(t, "the reply", protocol.ErrorNotFound, m.endByAPI(false))
	checkEqual(t, "the return", "token-expired", describeJoin(m.joinWithToken(m.host.Join.Token, m.host.ResumeToken)))
}

func TestNoRevokedMemberStaysAfterAnEndThatCrossesItsJoin(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 8*time.Millisecond; delay += 250 * time.Microsecond {
		for _, hasEnded := range []bool{false, true} {
			m := startMeeting(t, 0, 0)
			if m.leaveRoom(m.host); hasEnded {
				m.endByAPI(false)
			}
			m.NewClient(room).Start()
			m.Loop.RunFor(delay)
			m.endByAPI(true)
			m.Loop.RunFor(time.Second)
			checkEqual(t, fmt.Sprint("the member count with the delay ", delay), 0, len(m.ReadRoster(room).Members))
		}
	}
}

func TestDelayedEndLeavesALaterMeetingRunning(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	delayed := wire.AdminRequest{Action: wire.AdminEndRoom, Room: room, RosterVersion: m.host.RosterVersion}
	m.leaveRoom(m.host)
	m.Loop.RunFor(roster.MeetingTimeout)
	m.joinWithNewToken(m.host)
	owner, _ := m.GetRoles(room)
	delayed.Epoch = m.ReadHeader(room).Owner.Epoch
	hasReply := false
	m.ObserveEnvelope = func(_, _ *controltest.Process, envelope *wire.Envelope) {
		hasReply = hasReply || envelope.AdminReply != nil
	}
	owner.Run(func() { owner.Node.HandleEnvelope(m.Gateways[0].Address, &wire.Envelope{AdminRequest: &delayed}) })
	m.WaitUntil(time.Second, "the owner has answered", func() bool { return hasReply })
	checkEqual(t, "the member count", 1, len(m.ReadRoster(room).Members))
}

func TestSyncReturnsNoChangeFromBeforeTheJoin(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.endByAPI(false)
		socket := m.Dial(m.Gateways[0])
		socket.Send(protocol.ClientMessage{Join: &protocol.Join{
			Token: m.SignToken(m.NewClient(room).Claims), RequestID: "request", Attempt: 1, IsSignallingOnly: true,
		}})
		m.Loop.RunFor(time.Second)
		socket.Send(protocol.ClientMessage{Sync: &protocol.Sync{AcceptsRange: true}})
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the number of messages", 2, len(socket.Received))
		for _, message := range socket.Received {
			if message.Joined == nil || len(message.Joined.Members) != 1 {
				t.Errorf("the member has received %s, expected a joined with only its own entry", message.Encode())
			}
		}
	})
}

func TestHostCannotRemoveAMemberOfAnEarlierMeeting(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	m.endByAPI(false)
	m.host = m.joinWithNewToken(m.host)
	m.runHostCommands(command{Action: protocol.ActionLock})
	m.checkCommand(m.host, command{Action: protocol.ActionRemove, Identity: m.guests[0].Claims.Identity}, protocol.ErrorNotFound)
	m.runHostCommands(command{Action: protocol.ActionUnlock})
	checkEqual(t, "the join with its token", "admitted", describeJoin(m.joinWithToken(m.guests[0].Join.Token, "")))
}

func TestRemovalInAnEmptyRoomPassesNoDemotionToTheNextMeeting(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[0]
		m.runHostCommands(command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight},
			command{Action: protocol.ActionDemote, Identity: guest.Claims.Identity, Rights: publishRight})
		m.endByAPI(false)
		checkEqual(t, "the removal's reply", protocol.ErrorNotFound, m.removeByAPI(guest))
		checkEqual(t, "the rights in the next meeting", protocol.GetDefaultRights(), m.joinWithNewToken(guest).Rights)
	})
}

func TestRepeatedEndRevokesNoTokenFromAfterItsFirstArrival(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	endWithKey := func(done func(*protocol.Error)) {
		core := m.Gateways[0].Gateway
		core.RunWithIdempotencyKey("key", func() { core.EndRoomAndRevoke(room, controltest.MapPending(done)) })
	}
	var token string
	m.Loop.RunAfter(30*time.Millisecond, func() { token = m.SignToken(m.NewClient(room).Claims) })
	owner, _ := m.GetRoles(room)
	owner.SetPaused(true)
	m.awaitReply(endWithKey)
	checkEqual(t, "the join", "admitted", describeJoin(m.joinWithToken(token, "")))
	m.awaitReply(endWithKey)
	checkEqual(t, "the member count after the repetition", 1, len(m.ReadRoster(room).Members))
}

func TestKeyedRequestThatStagesNoChangeIsRecognized(t *testing.T) {
	for _, action := range []protocol.CommandAction{protocol.ActionEnd, protocol.ActionRemove} {
		for _, isOvertaken := range []bool{false, true} {
			t.Run(fmt.Sprint(action, isOvertaken), func(t *testing.T) {
				t.Parallel()
				m := startMeeting(t, 0, 0)
				sendWithKey := func(done func(*protocol.Error)) {
					core := m.Gateways[0].Gateway
					core.RunWithIdempotencyKey("key", func() {
						if action == protocol.ActionEnd {
							core.EndRoom(room, controltest.MapPending(done))
						} else {
							core.RemoveMember(room, m.host.Claims.Identity, controltest.MapPending(done))
						}
					})
				}
				expected := protocol.ErrorNotFound
				if isOvertaken {
					// The gateway reads the header before the leave commits.
					owner, _ := m.GetRoles(room)
					owner.SetPaused(true)
					m.Loop.RunAfter(50*time.Millisecond, func() { owner.SetPaused(false) })
					m.host.Leave()
					m.Loop.RunFor(20 * time.Millisecond)
					expected = ""
				} else {
					m.leaveRoom(m.host)
				}
				checkEqual(t, "the first reply", expected, m.awaitReply(sendWithKey))
				m.Loop.RunFor(time.Minute)
				m.joinWithNewToken(m.host)
				checkEqual(t, "the repetition's reply", expected, m.awaitReply(sendWithKey))
				checkEqual(t, "the member count", 1, len(m.ReadRoster(room).Members))
			})
		}
	}
}
