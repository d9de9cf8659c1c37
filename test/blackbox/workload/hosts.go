package workload

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
	"github.com/curvato/steadycall/test/blackbox/record"
)

const (
	// hostedStepCount makes a meeting last for about three faults.
	hostedStepCount = 50
	// commandInterval is within the documented rate.
	commandInterval = 250 * time.Millisecond
)

// hostedMeeting is a room whose host sends one command at a time, as docs/hosts.md describes them.
type hostedMeeting struct {
	host   *signallingClient
	guests []*signallingClient
}

// runHostedMeeting keeps a talker and a chat running, so that a waiting guest has something to miss.
func (w *Workload) runHostedMeeting(room string) {
	m := &hostedMeeting{host: w.createClient(room, record.HostIdentity)}
	earlyGuest := w.createClient(room, record.GuestPrefix+w.createIdentity())
	hasEarlyGuest := drawChance(2) && earlyGuest.joinRoom()
	if !m.host.joinRoom() {
		earlyGuest.abandonSession()
		return
	}
	if hasEarlyGuest {
		m.admitGuest(earlyGuest)
	}
	talker := w.joinWithMedia(room, "talker-0")
	steps := []func(){
		m.changeRoom, m.changeRoom, m.changeRoom, m.changeGuest, m.changeGuest, m.changeGuest, m.changeGuest,
		m.addGuest, m.addGuest, m.rejoinGuest, m.changeRecording, m.runMediaGuest,
	}
	for count := 0; count < hostedStepCount && !w.isStopping() && !m.host.getState().hasEnded; count++ {
		drawItem(steps)()
		m.sendContent()
		w.callAPI("members", room, "")
	}
	for _, c := range append(m.guests, m.host) {
		c.leaveRoom()
	}
	if talker != nil {
		talker.leaveRoom()
	}
}

func (m *hostedMeeting) sendContent() {
	m.host.sendChat()
	m.host.sendServerData(m.host.room)
	m.host.runLocked(func(*clientState) {
		m.host.sendIfAttached(record.ClientMessage{Reaction: &record.Reaction{Kind: "👏"}})
	})
	time.Sleep(commandInterval)
}

// runCommand sends command as the host, or repeats it through the server API until it is stored.
func (m *hostedMeeting) runCommand(command record.Command) {
	if !drawChance(4) {
		m.host.runCommand(command)
		return
	}
	query := url.Values{"room": {m.host.room}}
	for name, value := range map[string]string{"identity": command.Identity, "rights": command.Rights.FormatList()} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if command.Sources.Microphone {
		query.Set("sources", "microphone")
	}
	if command.Attributes != (record.Attributes{}) {
		text, _ := json.Marshal(command.Attributes) // A struct of strings has no error.
		query.Set("attributes", string(text))
	}
	m.host.waitOrFail(command.Action, func() bool {
		call := m.host.recordCall(&record.Call{Operation: command.Action, Command: &command}, http.MethodPost, query)
		time.Sleep(commandInterval)
		return call.Status != 0 && call.Status != http.StatusServiceUnavailable
	})
}

func (m *hostedMeeting) changeRoom() {
	command := record.Command{Action: drawItem([]string{
		"lock", "unlock", "unlock", "enable-waiting-room", "enable-waiting-room", "disable-waiting-room", "set-room-attributes",
	})}
	if command.Action == "set-room-attributes" {
		command.Attributes = m.createAttributes()
	}
	m.runCommand(command)
}

func (m *hostedMeeting) changeRecording() {
	m.runCommand(record.Command{Action: drawItem([]string{"start-recording", "start-recording", "stop-recording"})})
}

func (m *hostedMeeting) createAttributes() record.Attributes {
	return record.Attributes{Status: fmt.Sprint("é\"", m.host.serial.Add(1))}
}

func (m *hostedMeeting) changeGuest() {
	if len(m.guests) == 0 {
		return
	}
	guest := drawItem(m.guests)
	command := record.Command{Action: drawItem([]string{
		"raise-hand", "lower-hand", "set-attributes", "block", "unblock", "promote", "demote",
	})}
	isOwn := drawChance(2)
	switch command.Action {
	case "set-attributes":
		command.Attributes = m.createAttributes()
	case "block", "unblock":
		command.Sources.Microphone, isOwn = true, false
	case "promote", "demote":
		command.Rights, isOwn = drawItem([]record.Rights{{CanPublish: true}, {IsHost: true}}), false
	}
	if isOwn {
		guest.runCommand(command)
		return
	}
	command.Identity = guest.identity
	m.runCommand(command)
}

func (m *hostedMeeting) addGuest() {
	prefix := drawItem([]string{"", record.GuestPrefix, record.ViewerPrefix, record.ViewerPrefix})
	if guest := m.host.createClient(m.host.room, prefix+m.host.createIdentity()); guest.joinRoom() {
		m.admitGuest(guest)
	}
}

// admitGuest lets a guest that must wait send a message, resume, and stay for a while before its admission.
func (m *hostedMeeting) admitGuest(guest *signallingClient) {
	if guest.getState().isWaiting {
		for range 4 {
			guest.runLocked(func(*clientState) { guest.sendUnreliable() })
			guest.setOffline(drawChance(4))
			m.sendContent()
			guest.setOffline(false)
		}
		m.runCommand(record.Command{Action: "admit", Identity: guest.identity})
		// The end of the host's session may have cancelled the command.
		guest.waitUntil("the admission", func(state clientState) bool { return !state.isWaiting || m.host.getState().hasEnded })
		if guest.getState().isWaiting {
			guest.leaveRoom()
			return
		}
	}
	guest.sendChat()
	m.guests = append(m.guests, guest)
}

// rejoinGuest has an identity leave, and return with a new token.
func (m *hostedMeeting) rejoinGuest() {
	if len(m.guests) == 0 {
		return
	}
	guest := m.guests[0]
	guest.leaveRoom()
	m.guests = slices.Delete(m.guests, 0, 1)
	if successor := guest.createClient(guest.room, guest.identity); successor.joinRoom() {
		m.guests = append(m.guests, successor)
	}
}

// runMediaGuest admits a talker, and then blocks or demotes it while its signalling is blocked.
func (m *hostedMeeting) runMediaGuest() {
	guest := m.host.joinWithMedia(m.host.room, m.host.createIdentity())
	if guest == nil {
		return
	}
	for range 4 {
		m.sendContent()
	}
	m.runCommand(record.Command{Action: "admit", Identity: guest.identity})
	time.Sleep(commandInterval)
	_ = guest.call.SetPublishing(protocol.Publishing{Microphone: true}) // It fails while the guest waits.
	time.Sleep(time.Second)
	guest.setOffline(true)
	m.runCommand(drawItem([]record.Command{
		{Action: "block", Identity: guest.identity, Sources: record.Publishing{Microphone: true}},
		{Action: "demote", Identity: guest.identity, Rights: record.Rights{CanPublish: true}},
	}))
	time.Sleep(time.Second)
	guest.setOffline(false)
	guest.leaveRoom()
}

// runCommand returns once the command has a result other than "unavailable", or the session has ended.
func (c *signallingClient) runCommand(command record.Command) {
	c.runLocked(func(state *clientState) {
		state.commandSequence++
		command.Sequence, state.pendingCommand = state.commandSequence, &command
		c.sendPendingCommand()
	})
	c.waitUntil("the result of "+command.Action, func(state clientState) bool { return state.pendingCommand == nil })
}

func (c *signallingClient) sendPendingCommand() {
	if c.state.pendingCommand != nil && c.state.isConfirmed {
		c.sendIfAttached(record.ClientMessage{Command: c.state.pendingCommand})
	}
}

func (c *signallingClient) handleCommandResult(result *record.CommandResult) {
	switch pending := c.state.pendingCommand; {
	case pending == nil || pending.Sequence != result.Sequence:
	case result.Error != nil && result.Error.Code == "unavailable":
		time.AfterFunc(2*commandInterval, func() { c.runLocked(func(*clientState) { c.sendPendingCommand() }) })
	default:
		c.state.pendingCommand = nil
	}
}
