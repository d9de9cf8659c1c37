package gateway

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	clientHeartbeatInterval = time.Second
	clientTimeout           = 15 * time.Second
	// ownerTimeout is how long a connection waits for its room's owner. The client
	// is then sent to another gateway, in case only this one is cut off.
	ownerTimeout = 4 * time.Second
	// answerTimeout replaces it for a client whose session waits for its answer to arrive.
	answerTimeout = time.Second
	// commitTimeout applies while the owner answers. Another gateway would not
	// help then, and each reconnection adds to an overload.
	commitTimeout = 8 * time.Second
	// isolationTimeout replaces ownerTimeout while no node at all answers this gateway.
	isolationTimeout = time.Second
	// silenceLifetime exceeds the interval at which a client without media repeats its Ping.
	silenceLifetime = 500 * time.Millisecond
	// After stalledRejoinTimeout of an owner's silence, a client that still waits for a rejoin counts as having no media.
	// With less, clients would still be leaving a gateway beyond a partition. With more, the standbys' grants expire.
	stalledRejoinTimeout = 2400 * time.Millisecond
	// answerRetention outlasts a takeover. An answer is about 30 KB.
	answerRetention = time.Second
	// unavailableRetryMillis is short because ownerTimeout has already spaced the attempts.
	unavailableRetryMillis = 250
)

// Socket is the driver's side of one client connection. Its methods must not
// block or call back into the Gateway.
type Socket interface {
	// Send queues one text message, which is immutable and may be shared with
	// other sockets. The driver closes a connection whose backlog grows too large.
	Send(message []byte)
	// Close ends the connection after the queued messages.
	Close()
}

// Connection is the gateway's side of one client connection.
type Connection struct {
	gateway *Gateway
	socket  Socket
	id      uint64
	// The embedded attachment is to the room's owner.
	// media is to the owner of the member's section, and may be the same.
	attachment
	media *attachment
	// subscription and rejoin are repeated to each owner of another section, for which the client gets no Joined.
	// rejoin lasts until the next answer. Media may still flow meanwhile.
	subscription *protocol.Subscription
	rejoin       *protocol.Rejoin
	// removeUnauthenticated takes the connection out of Gateway.unauthenticated.
	removeUnauthenticated func()
	// isMediaSilent is from a Resume, or a request for a new session.
	// A new owner is not told: it may continue the session, and else the client asks again.
	isMediaSilent bool
	// silenceTime is that of the latest Ping that reported silence.
	silenceTime eventloop.Time
	// lastAnswer is repeated to the next owner, in case the last one died before it could use it.
	lastAnswer *protocol.Answer
	answerTime eventloop.Time
	isClosed   bool
	limiter    *rate.Limiter
	timer      *eventloop.Timer
	// inputTime is on the monitor's running clock.
	inputTime     eventloop.Time
	heartbeatTime eventloop.Time
}

// Accept registers a new client connection.
func (g *Gateway) Accept(socket Socket) *Connection {
	runningTime := g.monitor.GetRunningTime()
	c := &Connection{gateway: g, socket: socket, id: g.allocateID(), inputTime: runningTime}
	c.attachment, c.media = attachment{connection: c, servedTime: runningTime}, &c.attachment
	c.timer = g.loop.RunEvery(clientHeartbeatInterval, c.runTick)
	c.limiter = rate.NewLimiter(unitsPerSecond, burstUnits)
	c.removeUnauthenticated = g.unauthenticated.AddConnection(c.closeSocket)
	g.connectionCount++
	return c
}

// HandleMessage takes one message, which it does not retain. For a message over
// protocol.MaxMessageBytes, the driver passes the first MaxMessageBytes+1 bytes.
func (c *Connection) HandleMessage(text []byte) {
	if c.isClosed {
		return
	}
	c.inputTime = c.gateway.monitor.GetRunningTime()
	message, err := parseMessage(text)
	if limitErr := c.chargeMessage(&message, len(text)); limitErr != nil {
		err = limitErr
	}
	switch {
	case err != nil:
		err.IsFatal = err.IsFatal || c.route == nil
	case message.Ping != nil:
		c.handlePing(message.Ping)
	case c.route == nil:
		err = c.handleFirstMessage(&message)
	case message.Join != nil || message.Resume != nil:
		err = newBadRequest("join or resume is valid only as a connection's first message")
	default:
		c.relayMessage(message)
	}
	if err != nil {
		c.refuse(err)
	}
}

func (c *Connection) handlePing(ping *protocol.Ping) {
	if ping.IsMediaSilent {
		c.silenceTime = c.gateway.loop.Now()
	}
	if c.route != nil && (ping.IsMediaSilent || c.rejoin != nil) {
		c.media.route.reportIfSilent()
	}
	c.sendHeartbeat()
}

// HandleClose reports that the connection has ended. It may follow Socket.Close.
func (c *Connection) HandleClose() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.timer.Stop()
	c.gateway.connectionCount--
	c.removeUnauthenticated()
	if c.route != nil {
		c.gateway.authenticatedCount--
		for _, a := range c.listAttachments() {
			a.detach()
			a.route.removeUser(c.id)
		}
	}
}

func (c *Connection) handleFirstMessage(message *protocol.ClientMessage) *protocol.Error {
	g, sizeHint, section := c.gateway, 0, 0
	switch join, resume := message.Join, message.Resume; {
	case join != nil:
		claims, period, err := g.config.Keyring.VerifyAccessTokenPeriod(join.Token, g.loop.GetWallTime().ToStandard())
		if err != nil {
			return err
		}
		if refusal := g.admitJoin(); refusal != nil {
			return refusal
		}
		sizeHint = claims.SizeHint
		c.state = wire.Attach{Room: claims.Room, Attempt: join.Attempt, Member: newRecord(join, claims, period)}
	case resume != nil:
		claims, err := g.config.Keyring.VerifyResumeToken(resume.ResumeToken)
		if err != nil {
			return err
		}
		c.isMediaSilent, section = resume.IsMediaSilent, claims.Section
		c.state = wire.Attach{
			Room: claims.Room, Attempt: resume.Attempt, SessionID: resume.SessionID,
			Member: roster.Record{Member: protocol.Member{ID: claims.MemberID}, RequestID: claims.RequestID},
			Cursor: wire.Cursor{RosterVersion: resume.RosterVersion, DataIndex: resume.DataIndex},
		}
	default:
		err := newBadRequest("the first message must be join or resume")
		err.IsFatal = true
		return err
	}
	c.servedTime = g.monitor.GetRunningTime()
	c.removeUnauthenticated()
	g.authenticatedCount++
	c.route = g.openRoute(c.state.Room)
	c.route.sizeHint = max(c.route.sizeHint, sizeHint)
	c.route.minVersion = max(c.route.minVersion, uint64(c.state.Member.ID))
	c.route.addUser(c.id, &c.attachment)
	// If both owners are lost, two lookups in succession would take longer than a rejoin may.
	c.locateSection(section)
	return nil
}

func newRecord(join *protocol.Join, claims protocol.AccessClaims, period protocol.TokenPeriod) roster.Record {
	record := roster.Record{
		Member:    protocol.Member{Identity: claims.Identity, Name: cmp.Or(claims.Name, join.Name)},
		RequestID: join.RequestID, Rights: claims.Rights, IsSignallingOnly: join.IsSignallingOnly,
		VideoSlots:      cmp.Or(join.VideoSlots, protocol.DefaultVideoSlots),
		ProtocolVersion: min(join.ProtocolVersion, protocol.Version),
	}
	record.Publishing, record.Token = join.Publishing, period
	return record
}

// relayMessage drops a message while no owner is attached; the client repeats it after Joined.
func (c *Connection) relayMessage(message protocol.ClientMessage) {
	target, state := c.media, &c.media.state
	switch {
	case message.Answer != nil:
		c.lastAnswer, c.answerTime, c.isMediaSilent, c.rejoin = message.Answer, c.gateway.loop.Now(), false, nil
		if message.Answer.SessionID > state.SessionID {
			state.SessionID, state.IsSessionLost = message.Answer.SessionID, false
		}
	case message.Rejoin != nil:
		c.rejoin = message.Rejoin
		if message.Rejoin.SessionID >= state.SessionID {
			state.SessionID, c.isMediaSilent = message.Rejoin.SessionID, c.isMediaSilent || !message.Rejoin.KeepsSession
		}
	case message.Subscribe != nil:
		c.subscription = message.Subscribe
	case message.Quality == nil:
		target = &c.attachment
	}
	target.sendRequest(message)
}

// handleJoined takes the acceptance by the room's owner.
func (c *Connection) handleJoined(joined protocol.Joined, section int) {
	c.state.Member = roster.Record{Member: protocol.Member{ID: joined.MemberID}, RequestID: c.state.Member.RequestID}
	if joined.Members != nil {
		c.state.Cursor.RosterVersion = joined.RosterVersion
	}
	joined.ResumeToken = c.gateway.config.Keyring.SignResumeToken(protocol.ResumeClaims{
		Room: joined.Room, MemberID: joined.MemberID, RequestID: c.state.Member.RequestID, Rights: joined.Rights,
		Section: section,
	})
	c.socket.Send(protocol.ServerMessage{Joined: &joined}.Encode())
	c.locateSection(section)
	if !c.isClosed && c.media.route.isUsable() {
		c.media.attach()
	}
}

// locateSection adds the attachment to the owner of the member's section, unless that is section 0.
func (c *Connection) locateSection(section int) {
	if section != 0 && c.media == &c.attachment && !c.isClosed {
		name := schema.FormatSectionName(c.state.Room, section)
		c.media = &attachment{
			connection: c, route: c.gateway.openRoute(name), servedTime: c.servedTime,
			state: wire.Attach{
				Room: name, Attempt: c.state.Attempt, Member: c.state.Member, SessionID: c.state.SessionID,
			},
		}
		c.media.route.addUser(c.id, c.media)
	}
}

func (c *Connection) listAttachments() []*attachment {
	return slices.Compact([]*attachment{&c.attachment, c.media})
}

func (c *Connection) handleDelivery(delivery *wire.Delivery) {
	cursor := &c.state.Cursor
	cursor.RosterVersion = max(cursor.RosterVersion, delivery.Cursor.RosterVersion)
	cursor.DataIndex = max(cursor.DataIndex, delivery.Cursor.DataIndex)
	c.socket.Send(delivery.Payload)
	if delivery.IsFinal {
		c.closeSocket()
	}
}

func (c *Connection) refuse(err *protocol.Error) {
	c.gateway.errorCounts[err.Code]++
	c.socket.Send(protocol.ServerMessage{Error: err}.Encode())
	if err.IsFatal {
		c.closeSocket()
	}
}

func (c *Connection) closeSocket() {
	c.socket.Close()
	c.HandleClose()
}

func (c *Connection) sendHeartbeat() {
	c.heartbeatTime = c.gateway.loop.Now()
	heartbeat := &protocol.Heartbeat{
		RosterVersion: c.state.Cursor.RosterVersion,
		IsOwnerAlive:  c.media.isAttached && c.media.route.isOwnerAnswering(), Epoch: uint32(c.media.servedEpoch),
	}
	c.socket.Send(protocol.ServerMessage{Heartbeat: heartbeat}.Encode())
}

func (c *Connection) runTick() {
	runningTime := c.gateway.monitor.GetRunningTime()
	if runningTime.Sub(c.inputTime) >= clientTimeout ||
		c.route == nil && runningTime.Sub(c.servedTime) >= clientTimeout {
		c.closeSocket()
		return
	}
	for _, a := range c.listAttachments() {
		if err := a.checkOwner(runningTime); err != nil {
			c.refuse(err)
			return
		}
	}
	if c.gateway.loop.Now().Sub(c.heartbeatTime) >= clientHeartbeatInterval {
		c.sendHeartbeat()
	}
}

func newUnavailable(message string) *protocol.Error {
	return &protocol.Error{
		Code: protocol.ErrorUnavailable, Message: message, IsFatal: true, RetryAfterMillis: unavailableRetryMillis,
	}
}
