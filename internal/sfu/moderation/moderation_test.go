package moderation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/internal/sfu/reaction"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// listCommands returns a valid command for each action that sets state without a recorder.
func listCommands(target *client) (commands []command) {
	for _, action := range protocol.ListActions() {
		spec, built := action.GetSpec(), command{Action: action}
		if spec.TakesIdentity {
			built.Identity = target.Claims.Identity
		}
		if spec.TakesSources {
			built.Sources = microphone
		}
		if spec.TakesRights {
			built.Rights = publishRight
		}
		if spec.MaxAttributeBytes > 0 {
			built.Attributes = newAttributes("topic", "<b>budget</b>")
		}
		if spec.SetsState && action != protocol.ActionStartRecording && action != protocol.ActionStopRecording {
			commands = append(commands, built)
		}
	}
	return commands
}

// describeOutcome runs a command in a meeting in which each has an effect. It returns the stored state.
func describeOutcome(t *testing.T, sectionSize, commandIndex int, injectFault func(*meeting)) string {
	m := startMeeting(t, sectionSize, 2)
	m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom}, command{Action: protocol.ActionRaiseHand, Identity: m.guests[0].Claims.Identity})
	waiting := m.startClient(nil)
	m.Loop.RunFor(2 * time.Second)
	sent := listCommands(m.guests[1])[commandIndex]
	if sent.Action == protocol.ActionAdmit {
		sent.Identity = waiting.Claims.Identity
	}
	injectFault(m)
	m.runHostCommands(sent)
	m.Loop.RunFor(5 * time.Second)
	stored := m.ReadRoster(room)
	for _, c := range append(m.guests, m.host, waiting) {
		if member := m.readMember(c); !member.IsWaiting {
			m.CheckRosters(c)
			checkEqual(t, "the client's room state", stored.RoomState, c.RoomState)
			checkEqual(t, "the client's rights", member.GetListedRights(), c.Rights)
		}
	}
	return fmt.Sprintf("%d %+v %+v", stored.Version, stored.RoomState, stored.Members)
}

func TestCommandHasTheSameOutcomeIfAProcessIsKilled(t *testing.T) {
	t.Parallel()
	for index, sent := range listCommands(&client{}) {
		for _, sectionSize := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s, sectionSize %d", sent.Action, sectionSize), func(t *testing.T) {
				t.Parallel()
				expected := describeOutcome(t, sectionSize, index, func(*meeting) {})
				for delay := time.Duration(0); delay <= 12*time.Millisecond; delay += 3 * time.Millisecond {
					for _, killsGateway := range []bool{false, true} {
						checkEqual(t, fmt.Sprintf("the state with killsGateway %t after %s", killsGateway, delay), expected,
							describeOutcome(t, sectionSize, index, func(m *meeting) {
								victim, _ := m.GetRoles(room)
								if killsGateway {
									victim = m.host.GetGateway()
								}
								m.Loop.RunAfter(delay, victim.Kill)
							}))
					}
				}
			})
		}
	}
}

func TestDelayedRepetitionDoesNotUndoALaterCommand(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		// The first three change no value.
		earlier := []command{
			{Action: protocol.ActionUnlock}, {Action: protocol.ActionLowerAllHands}, {Action: protocol.ActionUnblockAll, Sources: microphone},
			{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("a", "<1>")},
		}
		m.runHostCommands(earlier...)
		m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionRaiseHand, Identity: guest.Claims.Identity},
			command{Action: protocol.ActionBlock, Identity: guest.Claims.Identity, Sources: microphone},
			command{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("a", "2")})
		m.killOwner()
		version := m.ReadHeader(room).Version
		for index := range earlier {
			earlier[index].Sequence = uint32(index + 1)
			m.host.Send(protocol.ClientMessage{Command: &earlier[index]})
		}
		m.Loop.RunFor(time.Second)
		checkEqual(t, "IsConfirmed", true, m.host.IsConfirmed())
		checkEqual(t, "the version", version, m.ReadHeader(room).Version)
	})
}

func TestRefusedCommandChangesNothing(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[0]
		m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom}, command{Action: protocol.ActionSetAttributes, Attributes: newAttributes("a", strings.Repeat("x", 300))},
			command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight},
			command{Action: protocol.ActionDemote, Identity: guest.Claims.Identity, Rights: protocol.Rights{IsHost: true, CanSendData: true}})
		waiting := m.startClient(nil)
		version := m.ReadHeader(room).Version
		for _, sent := range append(listCommands(m.host), command{Action: protocol.ActionInvite}) {
			for _, sender := range []*client{guest, m.guests[1], waiting} {
				m.checkCommand(sender, sent, protocol.ErrorForbidden)
			}
		}
		m.checkCommand(waiting, command{Action: protocol.ActionRaiseHand}, protocol.ErrorForbidden)
		m.checkCommand(guest, command{Action: protocol.ActionSetAttributes, Attributes: newAttributes("a", "b")}, protocol.ErrorForbidden)
		for sent, code := range map[command]protocol.ErrorCode{
			{Action: protocol.ActionAdmit, Identity: "absent"}:                                                    protocol.ErrorNotFound,
			{Action: protocol.ActionPromote, Identity: "user-2"}:                                                  protocol.ErrorBadRequest,
			{Action: protocol.ActionDemote, Identity: "user-2", Rights: protocol.Rights{CanSubscribe: true}}:      protocol.ErrorBadRequest,
			{Action: protocol.ActionSetAttributes, Attributes: `{"a":1}`}:                                         protocol.ErrorBadRequest,
			{Action: protocol.ActionSetAttributes, Attributes: newAttributes("b", strings.Repeat("x", 300))}:      protocol.ErrorTooLarge,
			{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("b", strings.Repeat("x", 2048))}: protocol.ErrorTooLarge,
		} {
			m.checkCommand(m.host, sent, code)
		}
		checkEqual(t, "the version", version, m.ReadHeader(room).Version)
	})
}

func TestLockAdmitsOnlyHostsAndReturningMembers(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		removed := m.guests[0]
		m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionRemove, Identity: removed.Claims.Identity})
		m.killOwner()
		checkEqual(t, "the refusal of a new identity", true, isLockedOut(m.startClient(nil)))
		checkEqual(t, "the refusal of a removed one", true, isLockedOut(m.startClient(func(c *client) { c.Claims = removed.Claims })))
		checkEqual(t, "the lock after a reload", true, m.reloadClient(m.guests[1]).RoomState.IsLocked)
		checkEqual(t, "the refusal of a host", false, isLockedOut(m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })))
		m.runHostCommands(command{Action: protocol.ActionUnlock})
		checkEqual(t, "the refusal after the unlock", false, isLockedOut(m.startClient(nil)))
	})
}

func TestMeetingOutlastsAReloadAndNotAnEndOrItsTimeout(t *testing.T) {
	t.Parallel()
	for _, sendsEnd := range []bool{false, true} {
		m := startMeeting(t, 0, 1)
		guest := m.guests[0]
		m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: hostRight})
		m.leaveRoom(guest)
		m.leaveRoom(m.host)
		m.Loop.RunFor(roster.MeetingTimeout - 10*time.Second)
		checkEqual(t, "the refusal at an empty room", true, isLockedOut(m.startClient(nil)))
		m.host = m.startClient(func(c *client) { c.Claims = m.host.Claims })
		checkEqual(t, "the lock after a reload", true, m.host.RoomState.IsLocked)
		if sendsEnd {
			m.host.SendCommand(command{Action: protocol.ActionEnd})
			m.Loop.RunFor(time.Second)
		} else {
			m.leaveRoom(m.host)
			m.Loop.RunFor(roster.MeetingTimeout)
		}
		checkEqual(t, "the next meeting's state", protocol.RoomState{}, m.startClient(nil).RoomState)
		checkEqual(t, "the rights in the next meeting", guest.Claims.Rights, m.startClient(func(c *client) { c.Claims = guest.Claims }).Rights)
	}
}

func TestRightsChangeOnTheSameSessionAndOutlastTheLog(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		demotion := command{Action: protocol.ActionDemote, Identity: guest.Claims.Identity, Rights: publishRight}
		m.runHostCommands(demotion)
		checkEqual(t, "the sources after a demotion", protocol.Publishing{}, m.requestSources(guest, microphone))
		m.runHostCommands(command{Action: protocol.ActionPromote, Identity: guest.Claims.Identity, Rights: publishRight.Union(hostRight)})
		checkEqual(t, "the sources after a promotion", microphone, m.requestSources(guest, microphone))
		m.checkCommand(guest, command{Action: protocol.ActionLowerAllHands}, "")
		checkEqual(t, "the session count", 1, guest.SessionCount)

		m.runHostCommands(demotion)
		m.leaveRoom(guest)
		m.killOwner()
		m.Loop.RunFor(11 * time.Minute)
		m.runHostCommands(command{Action: protocol.ActionUnlock})
		guest = m.startClient(func(c *client) { c.Claims = guest.Claims })
		checkEqual(t, "the rights of a later join", protocol.Rights{CanSubscribe: true, CanSendData: true, IsHost: true}, guest.Rights)
		checkEqual(t, "its sources", protocol.Publishing{}, m.readMember(guest).Publishing)

		m.runHostCommands(command{Action: protocol.ActionRemove, Identity: guest.Claims.Identity})
		checkEqual(t, "the host right after a removal", false, m.startClient(func(c *client) { c.Claims = guest.Claims }).Rights.IsHost)
	})
}

func TestBlockedSourceStaysOff(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest, both, camera := m.guests[1], protocol.Publishing{Microphone: true, Camera: true}, protocol.Publishing{Camera: true}
		m.runHostCommands(command{Action: protocol.ActionBlock, Identity: guest.Claims.Identity, Sources: microphone})
		checkEqual(t, "the sources after a block", camera, m.requestSources(guest, both))
		m.killOwner()
		guest = m.reloadClient(guest)
		checkEqual(t, "the sources of a reload", camera, m.readMember(guest).Publishing)

		m.runHostCommands(command{Action: protocol.ActionBlockAll, Sources: microphone})
		late := m.startClient(nil)
		checkEqual(t, "the sources of a late joiner", camera, m.requestSources(late, both))
		checkEqual(t, "the sources of an earlier member", camera, m.requestSources(m.guests[0], both))
		checkEqual(t, "the sources of the host", both, m.requestSources(m.host, both))

		m.runHostCommands(command{Action: protocol.ActionUnblock, Identity: late.Claims.Identity, Sources: microphone})
		checkEqual(t, "the listed sources after an unblock", camera, m.readMember(late).Publishing)
		checkEqual(t, "the sources of an exempt member", both, m.requestSources(m.reloadClient(late), both))

		m.leaveRoom(guest)
		m.runHostCommands(command{Action: protocol.ActionUnblockAll, Sources: microphone})
		checkEqual(t, "the sources after an unblock of all", both, m.requestSources(m.guests[0], both))
		checkEqual(t, "the sources of a member that was away", both, m.readMember(m.startClient(func(c *client) { c.Claims = guest.Claims })).Publishing)
	})
}

func TestHandsAndAttributesReachALateJoinerAndOutlastAReload(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		m.checkCommand(guest, command{Action: protocol.ActionRaiseHand}, "")
		m.checkCommand(guest, command{Action: protocol.ActionSetAttributes, Attributes: protocol.NewAttributes(map[string]string{"a": "1", "b": "<2>"})}, "")
		m.checkCommand(guest, command{Action: protocol.ActionSetAttributes, Attributes: newAttributes("a", "")}, "")
		m.runHostCommands(command{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("topic", "é")})
		handVersion := m.readMember(guest).HandVersion
		m.killOwner()
		m.reloadClient(guest)
		late := m.startClient(nil)
		checkEqual(t, "the attributes", newAttributes("b", "<2>"), late.Members[2].Attributes)
		checkEqual(t, "the hand", max(handVersion, 1), late.Members[2].HandVersion)
		checkEqual(t, "the room's topic", "é", late.RoomState.Attributes.ToMap()["topic"])
		m.runHostCommands(command{Action: protocol.ActionLowerAllHands})
		checkEqual(t, "the lowered hand", 0, late.Members[2].HandVersion)
	})
}

func TestWaitingGuestReceivesNothingUntilItsAdmission(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.runHostCommands(command{Action: protocol.ActionEnableWaitingRoom}, command{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("a", "b")})
		attached, offline := m.reloadClient(m.startClient(nil)), m.startClient(nil)
		m.Loop.RunFor(2 * time.Second)
		m.host.SendData("before")
		m.host.SendUnreliableData("before")
		m.host.Send(protocol.ClientMessage{Reaction: &protocol.Reaction{Kind: "👍"}})
		m.killOwner()
		checkEqual(t, "the sources of a waiting guest", protocol.Publishing{}, m.requestSources(attached, microphone))
		for _, c := range []*client{attached, offline} {
			checkEqual(t, "what a waiting guest has", "1 0 0 0 0 false", fmt.Sprint(len(c.Members), len(c.Changes), len(c.Data), len(c.Reactions), c.RoomState.Version, c.Rights.HasAny()))
		}
		checkEqual(t, "IsWaiting at the host", true, m.host.Members[4].IsWaiting)

		offline.IsOffline = true
		m.runHostCommands(command{Action: protocol.ActionAdmitAll})
		m.host.SendData("after")
		m.killOwner()
		offline.IsOffline = false
		m.Loop.RunFor(2 * time.Second)
		m.CheckRosters(attached, offline)
		for _, c := range []*client{attached, offline} {
			checkEqual(t, "the messages of an admitted guest", "1 after 0", fmt.Sprint(len(c.Data), " ", c.Data[0].Text, " ", len(c.DataGaps)))
			checkEqual(t, "its room state", m.host.RoomState, c.RoomState)
		}
		checkEqual(t, "its sources", microphone, m.requestSources(attached, microphone))
		checkEqual(t, "its session count", 1, attached.SessionCount)
		checkEqual(t, "its rights after a reload", attached.Claims.Rights, m.reloadClient(attached).Rights)
	})
}

func TestInvitationAdmitsANewIdentityWithoutTheHostRight(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	var identities []string
	for range 2 {
		claims, err := m.Keyring.VerifyAccessToken(m.runCommand(m.host, command{Action: protocol.ActionInvite}).Token, m.Loop.GetWallTime().ToStandard())
		checkEqual(t, "the error", nil, err)
		checkEqual(t, "the claims", protocol.AccessClaims{
			Room: room, Identity: claims.Identity, Rights: protocol.GetDefaultRights(),
			Issuer: protocol.Issuer{Identity: m.host.Claims.Identity, RosterVersion: m.host.RosterVersion},
		}, claims)
		identities = append(identities, claims.Identity)
	}
	checkEqual(t, "the number of identities", 2, len(slices.Compact(identities)))
}

func TestServerRequestTakesEffectOnceAlthoughTheOwnerIsKilled(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= 15*time.Millisecond; delay += time.Millisecond {
		m := startMeeting(t, 2, 2)
		owner, _ := m.GetRoles(room)
		gateway, version, answerCount := m.Gateways[0], m.ReadHeader(room).Version, 0
		countAnswer := func(err *protocol.Error) {
			checkEqual(t, "the error", nil, err)
			answerCount++
		}
		gateway.Run(func() {
			gateway.Gateway.SendData(room, "", "notice", "all", countAnswer)
			gateway.Gateway.SendData(room, m.guests[1].Claims.Identity, "notice", "one", countAnswer)
			gateway.Gateway.RunCommand(room, command{Action: protocol.ActionLock}, controltest.MapPending(countAnswer))
		})
		m.Loop.RunAfter(delay, owner.Kill)
		m.Loop.RunFor(6 * time.Second)
		checkEqual(t, fmt.Sprintf("the answers, changes and messages after %s", delay), "3 1 1 1 2",
			fmt.Sprint(answerCount, m.ReadHeader(room).Version-version, len(m.host.Data), len(m.guests[0].Data), len(m.guests[1].Data)))
	}
}

func TestReactionsNameTheirSendersOnlyInASmallRoom(t *testing.T) {
	t.Parallel()
	for _, guestCount := range []int{5, reaction.MaxAttributedRoomSize} {
		m := startMeeting(t, 0, guestCount)
		for range protocol.MaxReactionBurst + 1 {
			for _, guest := range m.guests {
				guest.Send(protocol.ClientMessage{Reaction: &protocol.Reaction{Kind: "👏"}})
			}
			m.Loop.RunFor(10 * time.Millisecond)
		}
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the number of messages", 2, len(m.host.Reactions))
		first, last := m.host.Reactions[0].Counts[0], m.host.Reactions[1].Counts[0]
		checkEqual(t, "the sum", guestCount*protocol.MaxReactionBurst, first.Count+last.Count)
		checkEqual(t, "the number of senders", guestCount%reaction.MaxAttributedRoomSize, len(last.From))
		checkEqual(t, "the refusal beyond the burst", "1 rate-limited true", fmt.Sprint(len(m.guests[0].Errors), " ", m.guests[0].Errors[0].Code, " ", m.guests[0].IsAttached()))
	}
}

func TestEndRevokesEarlierTokensOnlyOnRequest(t *testing.T) {
	t.Parallel()
	for _, revokesTokens := range []bool{false, true} {
		m := startMeeting(t, 2, 2)
		owner, _ := m.GetRoles(room)
		unused := m.NewClient(room)
		unused.Join.Token, unused.Join.Attempt = m.SignToken(unused.Claims), 1
		m.Loop.RunAfter(6*time.Millisecond, owner.Kill)
		m.host.SendCommand(command{Action: protocol.ActionEnd, RevokesTokens: revokesTokens})
		m.WaitUntil(15*time.Second, "the host has left", func() bool { return m.host.HasLeft })
		socket := m.Dial(m.Gateways[0])
		socket.Send(protocol.ClientMessage{Join: &unused.Join})
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the refusal of an earlier token", revokesTokens, len(m.ReadRoster(room).Members) == 0)
		checkEqual(t, "the errors of a later token", 0, len(m.startClient(nil).Errors))
	}
}

func TestMeetingOutlastsALossOfTheStore(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionDemote, Identity: guest.Claims.Identity, Rights: publishRight})
		owner, _ := m.GetRoles(room)
		owner.Kill()
		m.Database.Restore(memstore.New())
		m.Loop.RunFor(5 * time.Second)
		m.RetireNodes(owner)
		m.OpenGeneration()
		m.Loop.RunFor(5 * time.Second)
		checkEqual(t, "the refusal of a new identity", true, isLockedOut(m.startClient(nil)))
		checkEqual(t, "the publish right after a reload", false, m.reloadClient(guest).Rights.CanPublish)
	})
}

func TestSweepBudgetRefusesBeyondItsBurst(t *testing.T) {
	for memberCount, expectedCount := range map[int]int{100: 191, 1000: moderation.MaxSweepCount, 10_000: moderation.MaxSweepCount} {
		var budget moderation.SweepBudget
		count, now := 0, eventloop.Time(time.Hour)
		for ; budget.CheckAvailable(now) == nil; count++ {
			for range memberCount {
				budget.ChargeChange(now, memberCount)
			}
		}
		checkEqual(t, fmt.Sprintf("the commands for %d members", memberCount), expectedCount, count)
		checkEqual(t, "the refusal after its delay", nil, budget.CheckAvailable(now.Add(time.Duration(budget.CheckAvailable(now).RetryAfterMillis)*time.Millisecond)))
	}
}

func TestWebhookReportsTheRoomStateAndNotItsCarrier(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	earlierCount := len(m.Events)
	m.runHostCommands(command{Action: protocol.ActionLock})
	checkEqual(t, "the number of events", earlierCount+1, len(m.Events))
	event := m.Events[earlierCount]
	checkEqual(t, "the event", "room-updated true <nil>", fmt.Sprint(event.Kind, " ", event.RoomState.IsLocked, " ", event.Member))
}
