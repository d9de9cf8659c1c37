package moderation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func newLastLeave(resumeToken string, commands ...command) protocol.ClientMessage {
	for index := range commands {
		commands[index].Sequence = uint32(index + 1)
	}
	return protocol.ClientMessage{Leave: &protocol.Leave{ResumeToken: resumeToken, Commands: commands}}
}

// postLeave sends message without a connection, and returns the code of its answer.
func (m *meeting) postLeave(message protocol.ClientMessage) (code protocol.ErrorCode) {
	target := m.Gateways[1]
	target.Run(func() {
		target.Gateway.HandleLeaveRequest(message.Encode(), func(answer *protocol.Error) { code = answer.Code })
	})
	m.WaitUntil(5*time.Second, "the leave has an answer", func() bool { return code != "" })
	return code
}

func TestLastEndFollowsItsSendersMessagesAndPrecedesItsLeave(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.host.SendData("farewell")
		m.host.Send(newLastLeave(m.host.ResumeToken, command{Action: protocol.ActionEnd}))
		m.host.Disconnect()
		m.host.IsOffline = true
		m.Loop.RunFor(time.Second)
		for _, guest := range m.guests {
			checkEqual(t, "whether the guest has left", true, guest.HasLeft)
			checkEqual(t, "the number of deliveries", 1, countTexts(guest, "farewell"))
		}
	})
}

func TestLeaveWithoutAConnectionRunsEachCommandOnce(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		muted, removed := m.guests[0], m.guests[1]
		mute := command{Action: protocol.ActionMute, Identity: muted.Claims.Identity, Sources: microphone}
		m.runHostCommands(mute)
		m.Loop.RunFor(6 * time.Second)
		checkEqual(t, "the sources after the unmute", microphone, m.requestSources(muted, microphone))
		m.host.IsOffline = true
		m.killOwner()
		leave := newLastLeave(m.host.ResumeToken, mute, command{Action: "unknown"}, command{Action: protocol.ActionRemove, Identity: removed.Claims.Identity})
		for range 2 {
			checkEqual(t, "the answer", protocol.ErrorLeft, m.postLeave(leave))
			checkEqual(t, "the member count", len(m.guests)-1, len(m.ReadRoster(room).Members))
			checkEqual(t, "the sources", microphone, m.readMember(muted).Publishing)
		}
	})
}

func TestLastCommandsNeedTheRightAndAValidResumeToken(t *testing.T) {
	t.Parallel()
	m := startMeeting(t, 0, 2)
	end, voidToken := command{Action: protocol.ActionEnd}, m.host.ResumeToken
	m.host.Disconnect()
	m.Loop.RunFor(3 * time.Second)
	checkEqual(t, "the answer to a void token", protocol.ErrorStaleAttempt, m.postLeave(newLastLeave(voidToken, end)))
	checkEqual(t, "the answer to a malformed token", protocol.ErrorInvalidToken, m.postLeave(newLastLeave("text", end)))
	checkEqual(t, "the answer without a token", protocol.ErrorBadRequest, m.postLeave(newLastLeave("", end)))
	checkEqual(t, "the answer to a guest", protocol.ErrorLeft, m.postLeave(newLastLeave(m.guests[0].ResumeToken, end)))
	formerToken := m.host.ResumeToken
	m.host = m.reloadClient(m.host)
	m.WaitUntil(time.Second, "the host has joined again", m.host.IsConfirmed)
	checkEqual(t, "the answer to a former member", protocol.ErrorLeft, m.postLeave(newLastLeave(formerToken, end)))
	checkEqual(t, "the member count", 2, len(m.ReadRoster(room).Members))
}

func TestLeaveThatCannotWaitPassesMessagesThatAwaitTheBudget(t *testing.T) {
	t.Parallel()
	m := &meeting{Cluster: controltest.New(t, controltest.Options{DataRates: datalog.Rates{BytesPerSecond: 10_000}}), t: t}
	sender, recipient, text := m.joinAs("ada"), m.joinAs("bob"), strings.Repeat("x", 30_000)
	const messageCount = 8
	for range messageCount {
		sender.SendData(text)
	}
	m.Loop.RunFor(100 * time.Millisecond)
	checkEqual(t, "the answer", protocol.ErrorLeft, m.postLeave(newLastLeave(sender.ResumeToken)))
	checkEqual(t, "the member count", 1, len(m.ReadRoster(room).Members))
	m.WaitUntil(time.Minute, "the accepted messages arrive", func() bool { return countTexts(recipient, text) == messageCount })
}
