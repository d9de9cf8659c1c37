package moderation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

const takeoverDeadline = 5 * time.Second

// startRecordedMeeting returns the recorders of serveRecordings, of which the first records.
func (m *meeting) startRecordedMeeting() *[]*client {
	recorders := m.serveRecordings()
	m.runHostCommands(startRecording)
	m.Loop.RunFor(2 * time.Second)
	return recorders
}

// startWithOnlyRecorder returns a recorder that nothing replaces.
func (m *meeting) startWithOnlyRecorder() *client {
	m.host.SendCommand(startRecording)
	m.Loop.RunFor(time.Second)
	recorder := m.newRecorder().Start()
	m.Loop.RunFor(2 * time.Second)
	m.checkRecording(true)
	return recorder
}

func (m *meeting) waitForRecorder(recorders *[]*client, count int, timeout time.Duration) *client {
	m.t.Helper()
	m.WaitUntil(timeout, fmt.Sprintf("recorder %d has joined", count), func() bool { return len(*recorders) == count && (*recorders)[count-1].IsConfirmed() })
	return (*recorders)[count-1]
}

func (m *meeting) isRecordingOn() bool { return m.ReadRoster(room).RoomState.RecordingVersion != 0 }

func TestRecorderThatFailsWithItsGatewayIsReplaced(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		version, gateway := m.host.RoomState.RecordingVersion, (*recorders)[0].GetGateway()
		(*recorders)[0].IsOffline = true
		gateway.Kill()
		successor := m.waitForRecorder(recorders, 2, takeoverDeadline)
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the recording's version", version, successor.RoomState.RecordingVersion)
		if status := successor.RecorderStatus; status.PredecessorAgeMillis < 2000 || status.PredecessorAgeMillis > 8000 || version == 0 {
			t.Errorf("the status of recording %d is %+v, expected the time since the failure", version, status)
		}
	})
}

func TestRecorderThatIsAloneInItsSectionIsReplaced(t *testing.T) {
	m := startMeeting(t, 2, 3)
	recorders := m.startRecordedMeeting()
	(*recorders)[0].IsOffline = true
	m.waitForRecorder(recorders, 2, takeoverDeadline)
}

func TestRecordingContinuesAfterAPowerLossOfEveryNodeAndGateway(t *testing.T) {
	runInBothLayouts(t, func(_ *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		(*recorders)[0].IsOffline = true
		processes := slices.Concat(m.Nodes, m.Gateways)
		for _, process := range processes {
			process.Kill()
		}
		m.Loop.RunFor(time.Minute)
		for _, process := range processes {
			process.Restart()
		}
		m.WaitUntil(30*time.Second, "the host has resumed", m.host.IsConfirmed)
		m.waitForRecorder(recorders, 2, takeoverDeadline)
	})
}

func TestMembersAreToldWhileNobodyRecords(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		m.startWithOnlyRecorder().IsOffline = true
		m.Loop.RunFor(2 * time.Second)
		m.checkRecording(true)
		m.Loop.RunFor(4 * time.Second)
		checkEqual(t, "the notice", false, slices.ContainsFunc(m.guests[0].Members, protocol.Member.IsRecorder))
		m.Loop.RunFor(time.Hour / 10)
		checkEqual(t, "the recording's state", true, m.guests[0].RoomState.RecordingVersion != 0)
		recorders := m.serveRecordings()
		m.waitForRecorder(recorders, 1, time.Second).IsOffline = true
		m.runHostCommands(stopRecording)
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "the recording's state after the stop", false, m.isRecordingOn())
		checkEqual(t, "the number of recorders", 1, len(*recorders))
	})
}

func TestRecorderWithOnlyMediaKeepsItsEntry(t *testing.T) {
	runInBothLayouts(t, func(_ *testing.T, m *meeting) {
		m.startWithOnlyRecorder().IsSignallingBlocked = true
		m.Loop.RunFor(20 * time.Second)
		m.checkRecording(true)
		m.checkRecorderIsRefused()
	})
}

func TestRecorderWithOnlySignallingKeepsItsEntryUntilAnotherRuns(t *testing.T) {
	runInBothLayouts(t, func(_ *testing.T, m *meeting) {
		recorder := m.startWithOnlyRecorder()
		for _, node := range m.Nodes {
			node.BlockedClients = append(node.BlockedClients, recorder)
		}
		m.Loop.RunFor(takeoverDeadline)
		m.checkRecording(true)
		m.waitForRecorder(m.serveRecordings(), 1, time.Second)
	})
}

func TestRecorderThatLeavesIsReplaced(t *testing.T) {
	runInBothLayouts(t, func(_ *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		m.leaveRoom((*recorders)[0])
		m.waitForRecorder(recorders, 2, time.Second)
	})
}

func TestStartSucceedsOnceARecorderHasJoinedAlthoughItIsNotConnected(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		sequence := m.host.SendCommand(startRecording)
		m.Loop.RunFor(time.Second)
		recorder := m.newRecorder().Start()
		for !slices.ContainsFunc(m.ReadRoster(room).Members, protocol.Member.IsRecorder) {
			m.Loop.RunFor(100 * time.Microsecond)
		}
		recorder.IsOffline = true
		recorder.Disconnect()
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "the start's success", true, m.host.CommandResults[sequence].IsEnforced)
		checkEqual(t, "the recording's state", true, m.isRecordingOn())
	})
}

func TestWaitingGuestKeepsNoRecordingRunning(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		m.startClient(func(c *client) { c.Claims.MustWait = true })
		for _, c := range append(m.guests, m.host) {
			m.leaveRoom(c)
		}
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "the recording's state during a reload", true, m.isRecordingOn())
		m.Loop.RunFor(8 * time.Second)
		checkEqual(t, "the recording's state", false, m.isRecordingOn())
		checkEqual(t, "the recorder's leave", true, (*recorders)[0].HasLeft)
	})
}

func TestRemovalOfTheRecorderStopsTheRecording(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		m.runHostCommands(command{Action: protocol.ActionRemove, Identity: protocol.RecorderIdentity})
		m.Loop.RunFor(5 * time.Second)
		checkEqual(t, "the recording's state", false, m.isRecordingOn())
		checkEqual(t, "the number of recorders", 1, len(*recorders))
	})
}

func TestInterruptedRecordingEndsInAnEmptyRoom(t *testing.T) {
	for absence, expected := range map[time.Duration]bool{5 * time.Second: true, 30 * time.Second: false} {
		m := startMeeting(t, 0, 0)
		m.leaveRoom(m.startWithOnlyRecorder())
		m.leaveRoom(m.host)
		m.Loop.RunFor(absence)
		m.startClient(nil)
		m.Loop.RunFor(time.Second)
		checkEqual(t, fmt.Sprint("the recording's state after ", absence), expected, m.isRecordingOn())
	}
}

func TestRecordingDoesNotPassToTheNextMeeting(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorders := m.startRecordedMeeting()
		m.host.SendCommand(command{Action: protocol.ActionEnd})
		m.Loop.RunFor(2 * time.Second)
		next := m.startClient(nil)
		m.Loop.RunFor(10 * time.Second)
		checkEqual(t, "the next meeting's recording", 0, next.RoomState.RecordingVersion)
		checkEqual(t, "the number of recorders", 1, len(*recorders))
	})
}

func TestRecorderLearnsWhoHasTheNotice(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		absent := m.guests[1]
		absent.IsSignallingBlocked = true
		recorder := (*m.startRecordedMeeting())[0]
		m.startClient(nil)
		m.Loop.RunFor(3 * time.Second)
		checkEqual(t, "the members without the notice", fmt.Sprint([]protocol.MemberID{absent.MemberID}), fmt.Sprint(recorder.RecorderStatus.Unnotified))
		absent.IsSignallingBlocked = false
		m.WaitUntil(15*time.Second, "every member has the notice", func() bool { return len(recorder.RecorderStatus.Unnotified) == 0 })
		checkEqual(t, "the notice", true, slices.ContainsFunc(absent.Members, protocol.Member.IsRecorder))
	})
}

func TestRecorderLearnsAtOnceThatAMemberWhoIsPromotedAgainHasTheNotice(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		speaker := m.startClient(setAudienceToken)
		recorder := (*m.startRecordedMeeting())[0]
		for turn := range 4 {
			m.host.SendCommand(command{Action: protocol.ActionPromote, Identity: speaker.Claims.Identity, Rights: publishRight})
			m.WaitUntil(time.Second, "the speaker may publish", func() bool { return speaker.Rights.CanPublish })
			m.Loop.RunFor(100 * time.Millisecond)
			if status := recorder.RecorderStatus; status.RosterVersion != recorder.RosterVersion || len(status.Unnotified) > 0 {
				t.Errorf("turn %d: the status is %+v, expected version %d and no member without the notice", turn, status, recorder.RosterVersion)
			}
			m.runHostCommands(command{Action: protocol.ActionDemote, Identity: speaker.Claims.Identity, Rights: publishRight})
			m.Loop.RunFor(2200 * time.Millisecond)
		}
	})
}
