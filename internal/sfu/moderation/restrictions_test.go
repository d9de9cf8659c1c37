package moderation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var muteAllCommand = command{Action: protocol.ActionMuteAll, Sources: microphone}

func isMicrophoneForwarded(c *client) bool {
	return c.GetMediaNode().Workers.GetForwardedSources(c).Microphone
}

// dropStandby isolates a standby of the room, and returns once the room has an exposure record of it.
func (m *meeting) dropStandby() {
	m.ListStandbys(room)[0].SetIsolation(true, true)
	m.WaitUntil(10*time.Second, "the standby is dropped", func() bool { return len(m.ReadHeader(room).Exposure.Records) > 0 })
	m.Loop.RunFor(2 * time.Second)
}

// waitForNextChange returns once the store has a change after version, and before the owner learns that.
func (m *meeting) waitForNextChange(version uint64) {
	for range 10_000 {
		if m.Loop.RunFor(100 * time.Microsecond); m.ReadHeader(room).Version > version {
			return
		}
	}
	m.t.Fatalf("the version is still %d after 1s, expected a later one", version)
}

// callAPI runs sent through the server API. A pending result has controltest.CodePending.
func (m *meeting) callAPI(sent command) (code protocol.ErrorCode) {
	isDone, process := false, m.Gateways[0]
	done := controltest.MapPending(func(err *protocol.Error) {
		if isDone = true; err != nil {
			code = err.Code
		}
	})
	process.Run(func() {
		switch sent.Action {
		case protocol.ActionMute:
			process.Gateway.MuteMember(room, sent.Identity, sent.Sources, done)
		case protocol.ActionMuteAll:
			process.Gateway.MuteAll(room, sent.Sources, done)
		case protocol.ActionRemove:
			process.Gateway.RemoveMember(room, sent.Identity, done)
		case protocol.ActionEnd:
			process.Gateway.EndRoom(room, done)
		default:
			process.Gateway.RunCommand(room, sent, done)
		}
	})
	m.WaitUntil(15*time.Second, "the request has an answer", func() bool { return isDone })
	return code
}

func TestMuteAllOverridesAnUnmuteInFlight(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		for _, guest := range m.guests {
			m.requestSources(guest, protocol.Publishing{})
		}
		requestVersion := m.ReadRoster(room).Version
		m.runHostCommands(muteAllCommand)
		checkEqual(t, "the number of changes", 1, m.ReadRoster(room).Version-requestVersion)
		for _, guest := range m.guests {
			guest.PublishWithVersions(microphone, &protocol.SourceVersions{Microphone: requestVersion})
			for range 100 {
				m.Loop.RunFor(time.Millisecond)
				checkEqual(t, "the forwarding of the microphone", false, isMicrophoneForwarded(guest))
			}
			checkEqual(t, "the stored sources", protocol.Publishing{}, m.readMember(guest).Publishing)
			checkEqual(t, "the sources after a later request", microphone, m.requestSources(guest, microphone))
		}
	})
}

func TestStandbyAppliesAMuteAllWithoutTheStore(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		guest := m.guests[1]
		m.requestSources(guest, protocol.Publishing{})
		requestVersion, owner := guest.RosterVersion, guest.GetMediaNode()
		m.runHostCommands(muteAllCommand)
		m.IsStoreDown = true
		owner.Kill()
		m.WaitUntil(5*time.Second, "a standby has the guest", func() bool { return guest.GetMediaNode() != nil && guest.GetMediaNode() != owner })
		guest.PublishWithVersions(protocol.GetAllSources(), &protocol.SourceVersions{Microphone: requestVersion})
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the forwarded sources", protocol.Publishing{Camera: true, Screen: true}, guest.GetMediaNode().Workers.GetForwardedSources(guest))
	})
}

func TestMuteAllSparesOnlyItsOwnSender(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		deputy := m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
		m.requestSources(deputy, protocol.Publishing{})
		requestVersion := deputy.RosterVersion
		m.runHostCommands(muteAllCommand)
		checkEqual(t, "the sender's microphone", true, isMicrophoneForwarded(m.host))
		m.checkCommand(deputy, muteAllCommand, "")
		deputy.PublishWithVersions(microphone, &protocol.SourceVersions{Microphone: requestVersion})
		m.Loop.RunFor(time.Second)
		checkEqual(t, "a host's microphone", false, isMicrophoneForwarded(m.host) || isMicrophoneForwarded(deputy))
		checkEqual(t, "a later member's microphone", true, m.readMember(m.startClient(nil)).Publishing.Microphone)
	})
}

func TestMuteAllAwaitsAnExposedMemberWhoseSourceIsOff(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 3)
	for _, guest := range m.guests {
		m.requestSources(guest, protocol.Publishing{})
	}
	m.dropStandby()
	startTime := m.Loop.Now()
	if result, elapsed := m.runCommand(m.host, muteAllCommand), m.Loop.Now().Sub(startTime); !result.IsEnforced || elapsed >= 100*time.Millisecond {
		t.Fatalf("the result is %+v after %s, expected it to be enforced within 100ms", result, elapsed)
	}
	m.guests[1].OmitsApplied = true
	if result := m.runCommand(m.host, muteAllCommand); result.IsEnforced || !slices.Equal(result.Pending, []string{m.guests[1].Claims.Identity}) {
		t.Fatalf("the result is %+v, expected only %s to be pending", result, m.guests[1].Claims.Identity)
	}
}

func TestNextOwnerCompletesAPartlyStoredMuteAll(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	for range 150 {
		m.guests = append(m.guests, m.NewClient(room).Start())
	}
	m.Loop.RunFor(3 * time.Second)
	owner, _ := m.GetRoles(room)
	process, startVersion := m.Gateways[0], m.ReadHeader(room).Version
	process.Run(func() { process.Gateway.MuteAll(room, microphone, func(wire.Enforcement, *protocol.Error) {}) })
	m.waitForNextChange(startVersion)
	process.Kill()
	owner.Kill()
	m.Loop.RunFor(5 * time.Second)
	isOn := func(member protocol.Member) bool { return member.Publishing.Microphone }
	checkEqual(t, "the index of the first member whose microphone is on", -1, slices.IndexFunc(m.ReadRoster(room).Members, isOn))
}

func TestMuteSilencesAnUpdateThatOnlyTheSectionHas(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 2, 2)
	guest := m.guests[1]
	m.requestSources(guest, protocol.Publishing{})
	guest.IsSignallingBlocked = true
	socket := m.Dial(m.Gateways[0])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: guest.ResumeToken, Attempt: 100, RosterVersion: guest.RosterVersion, SessionID: guest.GetSessionID(),
	}})
	socket.Send(protocol.ClientMessage{Update: &protocol.Update{Sequence: 100, Publishing: microphone, RequestVersions: &protocol.SourceVersions{Microphone: 1 << 40}}})
	m.Loop.RunFor(time.Second)
	checkEqual(t, "the stored microphone", isMicrophoneForwarded(guest), m.readMember(guest).Publishing.Microphone)
	m.runHostCommands(command{Action: protocol.ActionMute, Identity: guest.Claims.Identity, Sources: microphone})
	checkEqual(t, "the forwarding of the microphone", false, isMicrophoneForwarded(guest))
}

func TestNoRestrictionAwaitsAWaitingGuest(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	guest := m.startClient(func(c *client) { c.Claims.MustWait = true })
	m.killOwner()
	m.runHostCommands(
		command{Action: protocol.ActionBlockAll, Sources: microphone}, command{Action: protocol.ActionUnblockAll, Sources: microphone},
		muteAllCommand, command{Action: protocol.ActionMute, Identity: guest.Claims.Identity, Sources: microphone})
}

func TestDemotionOfDataAwaitsAnExposedClient(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 2)
	m.dropStandby()
	m.guests[1].OmitsApplied = true
	for index, expected := range []protocol.ErrorCode{"", controltest.CodePending} {
		demotion := command{Action: protocol.ActionDemote, Identity: m.guests[index].Claims.Identity, Rights: protocol.Rights{CanSendData: true}}
		checkEqual(t, "the code of the demotion", expected, m.callAPI(demotion))
	}
}

func TestRestrictionOfAnAbsentMemberAwaitsItsLeave(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{false, true} {
		m := startMeeting(t, 0, 2)
		m.dropStandby()
		identity := m.guests[0].Claims.Identity
		m.guests[0].OmitsApplied, m.guests[1].OmitsApplied = true, true
		commands := []command{
			{Action: protocol.ActionBlock, Identity: identity, Sources: microphone},
			{Action: protocol.ActionDemote, Identity: identity, Rights: publishRight},
		}
		if isEmpty {
			m.host.SendCommand(command{Action: protocol.ActionEnd})
			commands = append(commands, command{Action: protocol.ActionBlockAll, Sources: microphone})
		} else {
			m.host.SendCommand(command{Action: protocol.ActionRemove, Identity: identity})
		}
		m.Loop.RunFor(5 * time.Second)
		for _, sent := range commands {
			checkEqual(t, "the code of "+string(sent.Action), controltest.CodePending, m.callAPI(sent))
		}
		for _, node := range m.Nodes {
			node.SetIsolation(false, false)
		}
		m.Loop.RunFor(10 * time.Second)
		for _, sent := range commands {
			checkEqual(t, "the code of "+string(sent.Action)+" after the partition", protocol.ErrorNotFound, m.callAPI(sent))
		}
	}
}

func TestOnlyAnUnblockEndsAHostsOwnBlock(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	deputy := m.startClient(func(c *client) { c.Claims.Rights.IsHost = true })
	blockAll := command{Action: protocol.ActionBlockAll, Sources: microphone}
	m.runHostCommands(command{Action: protocol.ActionBlock, Identity: deputy.Claims.Identity, Sources: microphone}, blockAll)
	deputy = m.reloadClient(deputy)
	checkEqual(t, "the blocks after block-all", microphone, m.readMember(deputy).BlockedSources)
	m.runHostCommands(command{Action: protocol.ActionUnblockAll, Sources: microphone}, blockAll, blockAll)
	checkEqual(t, "the blocks after unblock-all", protocol.Publishing{}, m.readMember(m.reloadClient(deputy)).BlockedSources)
}
