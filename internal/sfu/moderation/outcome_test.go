package moderation_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func (m *meeting) joinAs(identity string) *client {
	return m.startClient(func(c *client) { c.Claims.Identity = identity })
}

// repeatCommand sends the command with sequence again, and returns the code of its result.
func (m *meeting) repeatCommand(sender *client, sequence uint32, sent command) protocol.ErrorCode {
	sender.RepeatCommand(sequence, sent)
	if err := m.awaitResult(sender, sequence, sent).Error; err != nil {
		return err.Code
	}
	return ""
}

func TestRepeatedMuteAllSparesALaterSpeaker(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		speaker := m.guests[1]
		m.requestSources(speaker, protocol.Publishing{})
		m.runHostCommands(muteAllCommand)
		m.requestSources(speaker, microphone)
		m.killOwner()
		checkEqual(t, "the code of the repetition", "", m.repeatCommand(m.host, 1, muteAllCommand))
		checkEqual(t, "the speaker's sources", microphone, m.readMember(speaker).Publishing)
	})
}

func TestRepeatedRemovalKeepsALaterPromotion(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	identity := m.guests[0].Claims.Identity
	removal := command{Action: protocol.ActionRemove, Identity: identity}
	m.runHostCommands(removal)
	guest := m.joinAs(identity)
	m.runHostCommands(command{Action: protocol.ActionPromote, Identity: identity, Rights: hostRight})
	checkEqual(t, "the code of the repetition", "", m.repeatCommand(m.host, 1, removal))
	checkEqual(t, "the host right after a reload", true, m.reloadClient(guest).Rights.IsHost)
}

func TestSupersededConnectionRunsNoCommand(t *testing.T) {
	t.Parallel()
	for _, sent := range []command{{Action: protocol.ActionRemove}, {Action: protocol.ActionPromote, Rights: hostRight}} {
		m := startMeeting(t, 0, 0)
		sent.Identity = "late"
		paused := m.host.GetGateway()
		paused.SetPaused(true)
		m.checkCommand(m.host, sent, protocol.ErrorNotFound)
		// The next owner has no record of the refusal.
		m.killOwner()
		guest := m.startClient(func(c *client) { c.Claims.Identity, c.OnlyGateway = sent.Identity, m.host.GetGateway() })
		paused.SetPaused(false)
		m.Loop.RunFor(3 * time.Second)
		checkEqual(t, "the guest's host right", false, m.readMember(guest).IsHost)
	}
}

func TestRepetitionGetsTheFirstRefusal(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*meeting){
		"no fault": func(*meeting) {}, "new owner": (*meeting).killOwner, "new connection": func(m *meeting) { m.host.Disconnect() },
	} {
		m := startMeeting(t, 0, 0)
		promotion := command{Action: protocol.ActionPromote, Identity: "late", Rights: hostRight}
		m.checkCommand(m.host, promotion, protocol.ErrorNotFound)
		guest := m.joinAs(promotion.Identity)
		injectFault(m)
		checkEqual(t, name+": the code of the repetition", protocol.ErrorNotFound, m.repeatCommand(m.host, 1, promotion))
		checkEqual(t, name+": the guest's host right", false, m.readMember(guest).IsHost)
	}
}

func TestGatewayRepeatsNoRequestAfterALongPause(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	paused := m.Gateways[0]
	m.host.OnlyGateway = m.Gateways[1]
	paused.Run(func() {
		paused.Gateway.RunCommand(room, command{Action: protocol.ActionLock}, func(wire.Enforcement, *protocol.Error) {})
	})
	m.waitForNextChange(m.ReadHeader(room).Version)
	paused.SetPaused(true)
	m.killOwner()
	m.runHostCommands(command{Action: protocol.ActionUnlock})
	m.Loop.RunFor(roster.Retention + time.Minute)
	m.runHostCommands(command{Action: protocol.ActionRaiseHand})
	paused.SetPaused(false)
	m.Loop.RunFor(10 * time.Second)
	checkEqual(t, "the lock", false, m.ReadRoster(room).RoomState.IsLocked)
}

func TestConnectionsOfAnIdentityShareTheCommandLimit(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	startTime, startVersion := m.Loop.Now(), m.ReadHeader(room).Version
	for cycle := range 10 {
		for index := range protocol.MaxPendingCommands {
			m.host.SendCommand(command{Action: protocol.ActionSetRoomAttributes, Attributes: newAttributes("key", fmt.Sprint(cycle, index))})
		}
		m.WaitUntil(time.Second, "the commands have results", func() bool { return m.host.GetPendingCount() == 0 })
		m.host.Disconnect()
		m.WaitUntil(time.Second, "the host has resumed", m.host.IsConfirmed)
	}
	maxCount := 2*protocol.MaxPendingCommands + uint64(m.Loop.Now().Sub(startTime)/protocol.CommandInterval)
	if count := m.ReadHeader(room).Version - startVersion; count > maxCount || count < 2*protocol.MaxPendingCommands {
		t.Fatalf("%d commands have taken effect, expected %d to %d", count, 2*protocol.MaxPendingCommands, maxCount)
	}
}

func TestLeaveNamesOnlyItsMembersOwnEnd(t *testing.T) {
	t.Parallel()
	// The larger end takes two steps.
	for _, memberCount := range []int{3, 1100} {
		c, clients := startAudience(t, memberCount)
		host, viewer := clients[0], clients[1]
		sequence := host.SendCommand(command{Action: protocol.ActionEnd, RevokesTokens: true})
		c.WaitUntil(5*time.Second, "both have left", func() bool { return host.HasLeft && viewer.HasLeft })
		checkEqual(t, "the sequence in the host's leave", sequence, host.Errors[0].CommandSequence)
		checkEqual(t, "the sequence in the viewer's leave", 0, viewer.Errors[0].CommandSequence)
	}
}

// startCallback starts a request of the server API.
type startCallback = func(g *gateway.Gateway, done func(*protocol.Error))

// checkCallWithKey runs a request with an idempotency key, and expects it to succeed if expected is empty.
func (m *meeting) checkCallWithKey(gatewayIndex int, key string, start startCallback, expected protocol.ErrorCode) {
	m.t.Helper()
	var answer *protocol.Error
	process := m.Gateways[gatewayIndex]
	process.Run(func() {
		process.Gateway.RunWithIdempotencyKey(key, func() {
			start(process.Gateway, func(err *protocol.Error) { answer = cmp.Or(err, &protocol.Error{}) })
		})
	})
	m.WaitUntil(15*time.Second, "the request has an answer", func() bool { return answer != nil })
	checkEqual(m.t, "the code of the request with the key "+key, expected, answer.Code)
	m.Loop.RunFor(time.Second)
}

func TestRequestWithAnIdempotencyKeyTakesEffectOnce(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 1)
	sendData := func(g *gateway.Gateway, done func(*protocol.Error)) { g.SendData(room, "", "", "hello", done) }
	m.checkCallWithKey(0, "first", sendData, "")
	m.killOwner()
	m.checkCallWithKey(1, "first", sendData, "")
	m.checkCallWithKey(1, "second", sendData, "")
	checkEqual(t, "the number of deliveries", 2, countTexts(m.host, "hello"))

	identity := m.guests[0].Claims.Identity
	for _, start := range []startCallback{
		func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.RemoveMember(room, identity, controltest.MapPending(done))
		},
		func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.EndRoomAndRevoke(room, controltest.MapPending(done))
		},
	} {
		m.checkCallWithKey(0, "third", start, "")
		guest := m.joinAs(identity)
		m.checkCallWithKey(1, "third", start, "")
		checkEqual(t, "the leave of a later member", false, guest.HasLeft)
	}
}

func TestRepetitionWithAKeyGetsTheFirstResultInAnEmptiedRoom(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 0)
	starts := []startCallback{
		func(g *gateway.Gateway, done func(*protocol.Error)) { g.SendData(room, "", "", "hello", done) },
		func(g *gateway.Gateway, done func(*protocol.Error)) {
			g.RunCommand(room, command{Action: protocol.ActionLock}, controltest.MapPending(done))
		},
	}
	for _, start := range starts {
		m.checkCallWithKey(0, "first", start, "")
	}
	m.leaveRoom(m.host)
	for _, start := range starts {
		m.checkCallWithKey(1, "first", start, "")
		m.checkCallWithKey(1, "second", start, protocol.ErrorNotFound)
	}
}
