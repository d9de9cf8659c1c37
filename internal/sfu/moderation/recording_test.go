package moderation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

var (
	startRecording = command{Action: protocol.ActionStartRecording}
	stopRecording  = command{Action: protocol.ActionStopRecording}
)

func (m *meeting) newRecorder() *client {
	c := m.NewClient(room)
	c.Claims.Identity, c.Claims.IsRecorder, c.Claims.Rights = protocol.RecorderIdentity, true, protocol.Rights{CanSubscribe: true}
	return c
}

func isForbidden(c *client) bool {
	return slices.ContainsFunc(c.Errors, func(err protocol.Error) bool { return err.Code == protocol.ErrorForbidden })
}

// serveRecordings polls like 'steadycall record' until the test ends, and returns the recorders that it has started.
func (m *meeting) serveRecordings() *[]*client {
	var recorders []*client
	var pollCount int
	var poll func()
	handleRequests := func(requests []protocol.RecordingRequest, _ *protocol.Error) {
		for _, c := range recorders {
			c.HasLeft = c.HasLeft || isForbidden(c)
		}
		if len(requests) > 0 && !slices.ContainsFunc(recorders, func(c *client) bool { return !c.HasLeft && !c.IsOffline }) {
			recorders = append(recorders, m.newRecorder().Start())
		}
	}
	poll = func() {
		pollCount++
		gateway := m.Gateways[pollCount%len(m.Gateways)]
		gateway.Run(func() { gateway.Gateway.ListRecordingRequests(handleRequests) })
		m.Loop.RunAfter(250*time.Millisecond, poll)
	}
	poll()
	return &recorders
}

func (m *meeting) checkRecording(expected bool, clients ...*client) {
	m.t.Helper()
	checkEqual(m.t, "the presence of a stored recorder", expected, slices.ContainsFunc(m.ReadRoster(room).Members, protocol.Member.IsRecorder))
	for _, c := range slices.Concat(clients, m.guests, []*client{m.host}) {
		m.WaitUntil(5*time.Second, fmt.Sprintf("the presence of a recorder is %t for %s", expected, c.Claims.Identity), func() bool {
			return slices.ContainsFunc(c.Members, protocol.Member.IsRecorder) == expected
		})
	}
}

func (m *meeting) checkRecorderIsRefused() {
	m.t.Helper()
	recorder := m.newRecorder().Start()
	m.WaitUntil(5*time.Second, "the recorder is refused", func() bool { return isForbidden(recorder) })
	recorder.HasLeft = true
}

func TestRecordingIsShownToEveryoneThroughACrashAndAReload(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		recorders := m.serveRecordings()
		viewer := m.startClient(func(c *client) { c.Claims.IsAudience, c.Claims.Rights = true, protocol.Rights{CanSubscribe: true} })
		m.runHostCommands(command{Action: protocol.ActionLock}, command{Action: protocol.ActionEnableWaitingRoom}, startRecording, startRecording)
		m.checkRecording(true, viewer)
		m.checkRecorderIsRefused()
		m.killOwner()
		m.guests[0] = m.reloadClient(m.guests[0])
		m.checkRecording(true, viewer)
		checkEqual(t, "the number of recorders", 1, len(*recorders))
		recorder := (*recorders)[0]
		m.WaitUntil(5*time.Second, "the recorder has media", func() bool { return recorder.GetMediaNode() != nil })
		node := recorder.GetMediaNode()

		m.runHostCommands(stopRecording)
		checkEqual(t, "the presence of the recorder's session", false, node.Workers.HasSession(recorder))
		m.Loop.RunFor(5 * time.Second)
		m.checkRecording(false, viewer)
		m.runHostCommands(stopRecording, startRecording)
		m.checkRecording(true, viewer)
	})
}

func TestRefusedRecordingChangesNothing(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		version := m.ReadHeader(room).Version
		m.checkRecorderIsRefused()
		m.checkCommand(m.host, startRecording, protocol.ErrorNoRecorder)
		m.checkRecorderIsRefused()
		m.serveRecordings()
		m.checkCommand(m.guests[0], startRecording, protocol.ErrorForbidden)
		m.Loop.RunFor(5 * time.Second)
		checkEqual(t, "the version", version, m.ReadHeader(room).Version)

		m.runHostCommands(startRecording)
		m.checkCommand(m.guests[0], stopRecording, protocol.ErrorForbidden)
		m.checkRecording(true)
	})
}

func TestStopRefusesAStartThatWaits(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		sequence := m.host.SendCommand(startRecording)
		m.Loop.RunFor(time.Second)
		m.runHostCommands(stopRecording)
		checkEqual(t, "the start's error", protocol.ErrorNoRecorder, m.host.CommandResults[sequence].Error.Code)
		m.checkRecorderIsRefused()
	})
}

func TestDelayedRepetitionNeitherStartsNorStopsARecording(t *testing.T) {
	runInBothLayouts(t, func(_ *testing.T, m *meeting) {
		m.serveRecordings()
		m.runHostCommands(startRecording, stopRecording)
		m.killOwner()
		m.host.RepeatCommand(1, startRecording)
		m.Loop.RunFor(5 * time.Second)
		m.checkRecording(false)
		m.runHostCommands(startRecording)
		m.host.RepeatCommand(2, stopRecording)
		m.Loop.RunFor(5 * time.Second)
		m.checkRecording(true)
	})
}

func TestRecordingStartsAndStopsIfAProcessIsKilled(t *testing.T) {
	t.Parallel()
	for _, sectionSize := range []int{0, 2} {
		for _, delayMillis := range []int{0, 3, 6, 100, 250, 256, 262, 500} {
			for _, killsGateway := range []bool{false, true} {
				m := startMeeting(t, sectionSize, 2)
				m.serveRecordings()
				for _, sent := range []command{startRecording, stopRecording} {
					victim, _ := m.GetRoles(room)
					if killsGateway {
						victim = m.host.GetGateway()
					}
					m.Loop.RunAfter(time.Duration(delayMillis)*time.Millisecond, victim.Kill)
					if result := m.runCommand(m.host, sent); result.Error != nil {
						t.Fatalf("%s with sectionSize %d, killsGateway %t after %d ms: %v", sent.Action, sectionSize, killsGateway, delayMillis, result.Error)
					}
					m.Loop.RunFor(time.Second)
					victim.Restart()
					m.Loop.RunFor(5 * time.Second)
					m.checkRecording(sent == startRecording)
				}
			}
		}
	}
}

func TestCrashedRecorderIsReplacedOrTimesOut(t *testing.T) {
	runInBothLayouts(t, func(t *testing.T, m *meeting) {
		crash := func(recorder *client) {
			recorder.IsOffline = true
			recorder.Disconnect()
		}
		sequence := m.host.SendCommand(startRecording)
		m.Loop.RunFor(time.Second)
		first := m.newRecorder().Start()
		m.Loop.RunFor(time.Second)
		checkEqual(t, "the start's success", true, m.host.CommandResults[sequence].IsEnforced)
		crash(first)
		m.Loop.RunFor(time.Second)
		m.checkCommand(m.host, startRecording, protocol.ErrorNoRecorder)
		m.Loop.RunFor(35 * time.Second)
		m.checkRecording(false)

		recorders := m.serveRecordings()
		m.runHostCommands(startRecording)
		m.Loop.RunFor(time.Second)
		crash((*recorders)[0])
		m.WaitUntil(10*time.Second, "a second recorder has joined", func() bool { return len(*recorders) == 2 && (*recorders)[1].IsConfirmed() })
		m.checkRecording(true)

		// A machine that loses power closes no connection.
		m.Loop.RunFor(time.Second)
		(*recorders)[1].IsOffline = true
		m.WaitUntil(25*time.Second, "a third recorder has joined", func() bool { return len(*recorders) == 3 && (*recorders)[2].IsConfirmed() })
		m.checkRecording(true)
	})
}
