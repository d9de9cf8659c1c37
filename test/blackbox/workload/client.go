package workload

import (
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// maxPendingCount keeps the repeats after a resume within the documented burst.
const maxPendingCount = 20

// session identifies one join in the record.
type session struct {
	*Workload
	room, identity, requestID string
}

func (w *Workload) createSession(room, identity string) session {
	return session{w, room, identity, rand.Text()[:10]}
}

func (s session) addEvent(event record.Event) {
	event.Room, event.Identity, event.Session = s.room, s.identity, s.requestID
	s.recorder.AddEvent(event)
}

// accessToken is a token with its time of issue.
type accessToken struct {
	text      string
	issueTime time.Duration
}

func (s session) issueToken() accessToken {
	return accessToken{issueTime: s.recorder.ReadClock(), text: s.cluster.SignAccessToken(s.room, s.identity)}
}

// clientState is what a client has learned, and what its user has asked for.
type clientState struct {
	token                    accessToken
	attempt                  int
	memberID                 uint32
	resumeToken              string
	rosterVersion, dataIndex uint64
	ownPublishing            record.Publishing
	update                   record.Update
	acknowledgedSequence     int
	// acknowledgedVersion is the roster version that includes the update with acknowledgedSequence.
	acknowledgedVersion uint64
	// dataSequence is that of the last message. pendingData are the last ones, which have no echo.
	dataSequence    int
	pendingData     []record.Data
	commandSequence int
	// pendingCommand is nil unless the last command awaits its result.
	pendingCommand *record.Command

	isAttached, isConfirmed, isWaiting bool
	isOffline, isLeaving, hasEnded     bool
}

// signallingClient is a client without media, written from docs/protocol.md.
type signallingClient struct {
	session
	// keepsToken makes "token-expired" final. Otherwise the client gets a new token, as an application would.
	keepsToken bool
	// omitsApplied imitates the SDKs that predate that message.
	omitsApplied bool

	mutex      sync.Mutex
	state      clientState
	memberIDs  map[uint32]bool
	connection *connection
}

func (w *Workload) createClient(room, identity string) *signallingClient {
	c := &signallingClient{session: w.createSession(room, identity), omitsApplied: drawChance(4)}
	c.state.token = c.issueToken()
	return c
}

func (c *signallingClient) runLocked(action func(*clientState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action(&c.state)
}

func (c *signallingClient) getState() (state clientState) {
	c.runLocked(func(current *clientState) { state = *current })
	return state
}

// waitUntil reports whether condition has become true before the session's end. A timeout is a failure.
func (c *signallingClient) waitUntil(description string, condition func(clientState) bool) bool {
	var state clientState
	if !c.waitOrFail(description, func() bool { state = c.getState(); return condition(state) || state.hasEnded }) {
		c.abandonSession()
	}
	return condition(state)
}

func (c *signallingClient) joinRoom() bool {
	go c.runConnections()
	return c.waitUntil("the join", func(state clientState) bool { return state.memberID != 0 })
}

func (c *signallingClient) waitForEchoes() {
	c.waitUntil("the echoes", func(state clientState) bool { return len(state.pendingData) == 0 })
}

func (c *signallingClient) waitForEnd() {
	c.waitUntil("the end of the session", func(state clientState) bool { return state.hasEnded })
}

func (c *signallingClient) leaveRoom() {
	c.waitForEchoes()
	c.runLocked(func(state *clientState) {
		state.isLeaving = true
		c.sendIfAttached(record.ClientMessage{Leave: &record.Leave{}})
	})
	c.waitForEnd()
}

func (c *signallingClient) abandonSession() {
	c.addEvent(record.Event{IsAbandoned: true})
	c.runLocked(func(state *clientState) { state.hasEnded = true })
	c.setOffline(true)
}

func (c *signallingClient) setOffline(isOffline bool) {
	c.runLocked(func(state *clientState) {
		if state.isOffline = isOffline; isOffline && c.connection != nil {
			state.isAttached, state.isConfirmed = false, false
			c.connection.closeSocket()
		}
	})
}

// setPublishing starts an update. A source that it turns on counts as asked for at the current roster version.
func (c *signallingClient) setPublishing(publishing record.Publishing) {
	c.runLocked(func(state *clientState) {
		if publishing.Microphone && !state.update.Publishing.Microphone {
			state.update.RequestVersions.Microphone = state.rosterVersion
		}
		state.update.RequestVersions.Camera = state.rosterVersion
		state.update.Sequence++
		state.update.Publishing = publishing
		c.sendIfAttached(record.ClientMessage{Update: new(state.update)})
	})
}

func (c *signallingClient) waitForUpdate() bool {
	return c.waitUntil("the update", func(state clientState) bool {
		return state.acknowledgedSequence == state.update.Sequence
	})
}

// sendChat sends a reliable message, a quarter of them to one member, and sometimes an unreliable one.
func (c *signallingClient) sendChat() {
	c.runLocked(func(state *clientState) {
		if drawChance(3) {
			c.sendUnreliable()
		}
		if len(state.pendingData) >= maxPendingCount {
			return
		}
		state.dataSequence++
		message := record.Data{Sequence: state.dataSequence, Text: c.createText()}
		if drawChance(4) && len(c.memberIDs) > 0 {
			message.To = []uint32{drawItem(slices.Collect(maps.Keys(c.memberIDs)))}
		}
		state.pendingData = append(state.pendingData, message)
		c.sendData(message)
	})
}

func (c *signallingClient) sendUnreliable() {
	c.sendIfAttached(record.ClientMessage{Data: &record.Data{Text: c.createText(), Reliable: new(false)}})
}

func (c *signallingClient) sendData(message record.Data) {
	message.FirstPending = c.state.pendingData[0].Sequence
	c.sendIfAttached(record.ClientMessage{Data: &message})
}

func (c *signallingClient) sendIfAttached(message record.ClientMessage) {
	if c.state.isAttached {
		c.connection.sendMessage(message)
	}
}

func (c *signallingClient) runConnections() {
	for state := c.getState(); !state.hasEnded; state = c.getState() {
		var retryDelay time.Duration
		if !state.isOffline {
			retryDelay = c.runConnection()
		}
		time.Sleep(retryDelay + drawDuration(100*time.Millisecond))
	}
}

func (c *signallingClient) runConnection() (retryDelay time.Duration) {
	connection, err := c.dialGateway(drawItem(c.cluster.Gateways))
	if err != nil {
		return 0
	}
	defer connection.closeAfterWrites()
	defer c.runLocked(func(state *clientState) { c.connection, state.isAttached, state.isConfirmed = nil, false, false })
	c.runLocked(func(state *clientState) {
		if c.connection = connection; state.isOffline {
			connection.closeSocket()
			return
		}
		state.attempt++
		connection.tokenTime = state.token.issueTime
		connection.sendMessage(c.createFirstMessage(*state))
	})
	for {
		message, err := connection.readMessage()
		if err != nil {
			return 0
		}
		c.runLocked(func(*clientState) { c.handleMessage(message) })
		if message.Error != nil && message.Error.IsFatal || c.getState().hasEnded {
			return getRetryDelay(message)
		}
	}
}

func getRetryDelay(message *record.ServerMessage) time.Duration {
	if message.Error == nil {
		return 0
	}
	return time.Duration(message.Error.RetryAfterMs) * time.Millisecond
}

func (s session) createJoin(token accessToken, attempt int) record.ClientMessage {
	return record.ClientMessage{Join: &record.Join{
		Token: token.text, RequestID: s.requestID, Attempt: attempt, IsSignallingOnly: true,
	}}
}

func (s session) createFirstMessage(state clientState) record.ClientMessage {
	if state.memberID == 0 {
		return s.createJoin(state.token, state.attempt)
	}
	return record.ClientMessage{Resume: &record.Resume{
		ResumeToken: state.resumeToken, Attempt: state.attempt,
		RosterVersion: state.rosterVersion, DataIndex: state.dataIndex,
	}}
}

func (c *signallingClient) handleMessage(message *record.ServerMessage) {
	state := &c.state
	switch {
	case message.Joined != nil:
		c.handleJoined(message.Joined)
	case message.Roster != nil:
		c.handleChanges(message.Roster)
	case message.Heartbeat != nil && message.Heartbeat.RosterVersion > state.rosterVersion:
		c.sendSync()
	case message.Ack != nil && message.Ack.HasLeft:
		c.handleLeave()
	case message.Ack != nil && message.Ack.UpdateSequence > state.acknowledgedSequence:
		state.acknowledgedSequence, state.acknowledgedVersion = message.Ack.UpdateSequence, message.Ack.RosterVersion
		c.obeyMute()
	case message.Data != nil && message.Data.IsReliable():
		if message.Data.Index != 0 {
			state.dataIndex = message.Data.Index
		}
		if message.Data.From == state.memberID {
			state.pendingData = slices.DeleteFunc(state.pendingData, func(pending record.Data) bool {
				return pending.Sequence <= message.Data.Sequence
			})
		}
	case message.CommandResult != nil:
		c.handleCommandResult(message.CommandResult)
	case message.DataGap != nil:
		state.dataIndex = message.DataGap.Index
	case message.Error != nil:
		c.handleError(message.Error)
	}
}

func (c *signallingClient) handleJoined(joined *record.Joined) {
	state := &c.state
	state.memberID, state.isAttached, state.isConfirmed = joined.MemberID, !state.isOffline, !joined.IsProvisional
	if joined.Members != nil {
		state.rosterVersion, c.memberIDs = joined.RosterVersion, map[uint32]bool{}
		for _, member := range joined.Members {
			c.applyEntry(member)
		}
		c.obeyMute()
	}
	if !joined.IsProvisional {
		state.resumeToken = joined.ResumeToken
		c.sendApplied(false)
		c.sendPendingCommand()
	}
	if joined.IsConfirmation {
		return
	}
	if state.update.Sequence > 0 {
		c.sendIfAttached(record.ClientMessage{Update: new(state.update)})
	}
	for _, message := range state.pendingData {
		c.sendData(message)
	}
	if state.isLeaving {
		c.sendIfAttached(record.ClientMessage{Leave: &record.Leave{}})
	}
}

func (c *signallingClient) sendSync() {
	c.sendIfAttached(record.ClientMessage{Sync: &record.Sync{RosterVersion: c.state.rosterVersion, AcceptsRange: true}})
}

func (c *signallingClient) handleChanges(roster *record.Roster) {
	state, isCovered := &c.state, roster.Range.Covers(c.state.rosterVersion)
	for _, change := range roster.Changes {
		if change.Version <= state.rosterVersion {
			continue
		}
		if change.Version > state.rosterVersion+1 && !isCovered {
			c.sendSync()
			return
		}
		state.rosterVersion = change.Version
		if change.Kind == "leave" {
			delete(c.memberIDs, change.Member.ID)
			continue
		}
		if c.applyEntry(change.Member); change.Member.ID == state.memberID {
			c.obeyMute()
			c.sendApplied(false)
		}
	}
	if isCovered {
		state.rosterVersion = roster.Range.Through
	}
}

func (c *signallingClient) applyEntry(member record.Member) {
	if c.memberIDs[member.ID] = true; member.ID == c.state.memberID {
		c.state.ownPublishing, c.state.isWaiting = member.Publishing, member.IsWaiting
	}
}

func (c *signallingClient) obeyMute() {
	state := &c.state
	includesUpdate := state.acknowledgedSequence == state.update.Sequence &&
		state.rosterVersion >= state.acknowledgedVersion
	if includesUpdate && !state.ownPublishing.Microphone {
		state.update.Publishing.Microphone = false
	}
}

func (c *signallingClient) sendApplied(hasLeft bool) {
	if !c.omitsApplied {
		c.connection.sendMessage(record.ClientMessage{Applied: &record.Applied{
			RosterVersion: c.state.rosterVersion, IsConfirmed: c.state.isConfirmed, HasLeft: hasLeft,
		}})
	}
}

func (c *signallingClient) handleLeave() {
	c.sendApplied(true)
	c.state.hasEnded, c.state.isAttached = true, false
}

func (c *signallingClient) handleError(refusal *record.Error) {
	switch {
	case refusal.Code == "left":
		c.handleLeave()
	case refusal.Code == "token-expired" && c.state.memberID == 0 && !c.keepsToken:
		c.state.token = c.issueToken()
	case refusal.IsFatal && refusal.RetryAfterMs == 0 && refusal.Code != "stale-attempt":
		c.state.hasEnded = true
	}
}
