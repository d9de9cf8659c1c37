package sdk

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// pingInterval is a third of the silence after which a gateway closes the
	// connection. Pings are most of an idle member's cost to a gateway.
	pingInterval  = 5 * time.Second
	checkInterval = time.Second
	// signallingTimeout spans three heartbeats. Lower values replace healthy
	// connections on lossy links; higher ones delay roster events after a gateway hangs.
	signallingTimeout = 3 * time.Second
	// A client whose media is missing pings every probeInterval. During a rejoin or a handshake it doubts a
	// gateway that has not reported a live owner for replyTimeout.
	probeInterval = 300 * time.Millisecond
	replyTimeout  = 700 * time.Millisecond
	// silentReplyTimeout applies while no packet arrives either. After the loss of a region, only a report through
	// another gateway starts the takeover.
	silentReplyTimeout = 500 * time.Millisecond
	// newSessionReplyTimeout applies instead to a new session whose gateway sends nothing at all.
	newSessionReplyTimeout = 200 * time.Millisecond
	// It then dials a further gateway every dialInterval. The earlier connections stay open, so
	// a slow link or a slow lookup loses no progress. A shorter interval adds load during an outage.
	dialInterval = time.Second
	// attachTimeout bounds the wait for Joined, or for its next fragment, on a connection that still has heartbeats.
	attachTimeout = 10 * time.Second
	// After maxSilentDialCount attempts of a join without any message, a first message may take attachTimeout: it
	// follows three round trips, so signallingTimeout would end every attempt on a link with over 1 s.
	maxSilentDialCount = 2
	// The first redial is nearly immediate, because a rejoin may depend on it.
	// maxBackoff bounds both the load of a long outage and the delay after it.
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// signalling keeps the member attached through some gateway.
type signalling struct {
	client *Client
	// connections is in the order of the attempts. The owner prefers the latest attempt that reaches it.
	connections []*gatewayConnection
	attempt     uint32
	// skipAttempt is the attempt to which skipRegion last led, or 0.
	skipAttempt uint32
	// silentDialCount counts those attempts since the latest first message that arrived within signallingTimeout.
	silentDialCount int
	// isAttached means that Joined has arrived on connections[0].
	isAttached bool
	// generation is that of the latest Joined that has attached a connection.
	generation string
	// mayHaveJoined means that a Join was sent whose outcome is unknown.
	mayHaveJoined bool
	backoff       time.Duration
	dialTime      eventloop.Time
	dialTimer     *eventloop.Timer
	// redialTime is the end of the back-off if the latest attempt failed before any message, and otherwise Never.
	// A standby may need this client's report of silence before its grant expires.
	redialTime eventloop.Time
	// unansweredTime is that of the first probe since the owner was last reported alive, or 0.
	unansweredTime eventloop.Time
	// rejoinRequest has had no offer yet. It follows each Resume, since a gateway needs it to have a room claimed.
	rejoinRequest *protocol.ClientMessage
	// attachDuration is how long the latest Joined took from its dial.
	attachDuration time.Duration
	// updateTime is when the Update with updateSequence, which turns a source on, was first sent.
	updateTime     eventloop.Time
	updateSequence uint32
	updateTimer    *eventloop.Timer
	transfer       bulkTransfer
}

// gatewayConnection is one attempt. It implements ConnectionHandler.
type gatewayConnection struct {
	Connection
	signalling                      *signalling
	dialTime, pingTime, messageTime eventloop.Time
	checkTimer                      *eventloop.Timer
	// silenceTimeout limits the time from messageTime, which is dialTime until the first message.
	silenceTimeout time.Duration
	// partialMessage holds the fragments so far of one message.
	partialMessage []byte
	// fragmentTime is when the latest fragment arrived, or 0.
	fragmentTime eventloop.Time
	// precedesEcho means that an earlier connection has delivered an echo since this one's Resume.
	precedesEcho bool
	// expectationTimer is set from expectMessage until any message. isProbed means that it has caused its ping.
	expectationTimer *eventloop.Timer
	isProbed         bool
}

// mayHideLoss reports whether the owner that has sent joined may lack the message of such an echo.
// Only a Resume with that message's index would then tell the room of the gap.
func (c *gatewayConnection) mayHideLoss(joined *protocol.Joined) bool {
	return c.precedesEcho && !c.isAttached() && (joined.IsProvisional || joined.Generation != c.signalling.generation)
}

func (c *gatewayConnection) isAttached() bool {
	return c.signalling.isAttached && c.signalling.connections[0] == c
}

func (c *gatewayConnection) HandleMessage(message *protocol.ServerMessage) {
	s := c.signalling
	index := slices.Index(s.connections, c)
	if index < 0 {
		return
	}
	now := s.client.loop.Now()
	if c.messageTime == c.dialTime && now.Sub(c.dialTime) < signallingTimeout {
		s.silentDialCount = 0
	}
	c.messageTime, c.silenceTimeout = now, signallingTimeout
	c.expectationTimer.Stop()
	switch {
	case message.Error != nil:
		s.client.handleError(c, message.Error)
	case message.Joined != nil && c.mayHideLoss(message.Joined):
		for range index + 1 {
			s.connections[0].replaceAfter(0)
		}
	case message.Joined != nil && !message.Joined.IsConfirmation:
		s.closeConnections(0, index)
		s.generation = message.Joined.Generation
		s.backoff, s.unansweredTime, s.attachDuration = minBackoff, 0, c.messageTime.Sub(c.dialTime)
		s.client.handleMessage(message)
	case message.Fragment != nil:
		c.handleFragment(message.Fragment)
	case c.isAttached():
		if message.Offer != nil {
			s.rejoinRequest = nil
		}
		if message.Data != nil && message.Data.From == s.client.memberID {
			for _, later := range s.connections[1:] {
				later.precedesEcho = true
			}
		}
		if showsLiveOwner(message) {
			s.unansweredTime = 0
		}
		s.client.handleMessage(message)
	}
}

// showsLiveOwner reports whether message is from the room's owner, or says that it answers.
func showsLiveOwner(message *protocol.ServerMessage) bool {
	return message.Heartbeat == nil || message.Heartbeat.IsOwnerAlive || message.Heartbeat.IsOwnerNew
}

func (c *gatewayConnection) handleFragment(fragment *protocol.Fragment) {
	if c.fragmentTime = c.messageTime; c.isAttached() {
		c.signalling.unansweredTime = 0
		c.signalling.transfer.recordProgress(c.messageTime, len(fragment.Text))
	}
	if c.partialMessage = append(c.partialMessage, fragment.Text...); !fragment.IsLast {
		return
	}
	message, err := protocol.DecodeServerMessage(c.partialMessage)
	if c.partialMessage = nil; err != nil {
		c.replaceAfterBackoff(0)
		return
	}
	c.HandleMessage(message)
}

func (c *gatewayConnection) HandleClose() { c.replaceAfterBackoff(0) }

var pingMessage = &protocol.ClientMessage{Ping: &protocol.Ping{}}

func (c *gatewayConnection) checkTimeouts() {
	now := c.signalling.client.loop.Now()
	if now.Sub(c.messageTime) >= c.silenceTimeout || !c.isAttached() && now.Sub(max(c.dialTime, c.fragmentTime)) >= attachTimeout {
		if c.messageTime == c.dialTime && c.signalling.client.memberID == 0 {
			c.signalling.silentDialCount++
		}
		c.replaceAfter(0)
		return
	}
	if now.Sub(c.pingTime) >= pingInterval {
		c.pingTime = now
		c.Send(pingMessage)
	}
	c.checkTimer.SetAfter(checkInterval)
}

// replaceAfterBackoff adds a random delay to minDelay, so that the clients of a dead gateway do not return together.
func (c *gatewayConnection) replaceAfterBackoff(minDelay time.Duration) {
	s := c.signalling
	if slices.Contains(s.connections, c) {
		delay := s.backoff/2 + time.Duration(s.client.environment.Random.Int64N(int64(s.backoff/2)))
		s.backoff = min(2*s.backoff, maxBackoff)
		c.replaceAfter(minDelay + delay)
	}
}

// replaceAfter closes the connection, and dials after delay if no other is open.
func (c *gatewayConnection) replaceAfter(delay time.Duration) {
	s, wasAttached := c.signalling, c.isAttached()
	index := slices.Index(s.connections, c)
	s.closeConnections(index, index+1)
	if len(s.connections) == 0 {
		s.dialTimer.SetAfter(delay)
	} else if index == len(s.connections) && c.messageTime == c.dialTime {
		s.redialTime = s.client.loop.Now().Add(delay)
	}
	if wasAttached {
		s.isAttached = false
		s.client.emit(SignallingChanged{IsConnected: false})
	}
}

func (s *signalling) initialize(client *Client) {
	*s = signalling{client: client, backoff: minBackoff, dialTimer: client.loop.NewTimer(s.dialGateway), updateTimer: client.loop.NewTimer(s.pollUpdate)}
}

func (s *signalling) dialGateway() {
	client, now := s.client, s.client.loop.Now()
	if client.isClosed {
		return
	}
	s.attempt++
	s.dialTime, s.redialTime = now, eventloop.Never
	s.dialTimer.Stop()
	c := &gatewayConnection{signalling: s, dialTime: now, pingTime: now, messageTime: now, silenceTimeout: signallingTimeout}
	if s.silentDialCount >= maxSilentDialCount {
		c.silenceTimeout = attachTimeout
	}
	c.checkTimer, c.expectationTimer = client.loop.RunAfter(checkInterval, c.checkTimeouts), client.loop.NewTimer(c.handleMissingMessage)
	s.connections = append(s.connections, c)
	message := client.buildFirstMessage(s.attempt)
	c.Connection = client.environment.Dialer.Dial(s.attempt, c)
	c.Send(message)
	if s.rejoinRequest != nil {
		c.Send(s.rejoinRequest)
	}
	if message.Join != nil {
		s.mayHaveJoined = true
		client.emit(JoinRequested{RequestID: message.Join.RequestID, Attempt: s.attempt})
	}
}

// skipRegion moves the next attempt half a cycle on, since gateways that are ranked by distance are grouped by region.
// It never does so twice in a row, so that the attempts still reach every gateway.
func (s *signalling) skipRegion() {
	if s.attempt != s.skipAttempt {
		s.skipAttempt = s.attempt + uint32(max(s.client.environment.GatewayCount/2, 1))
		s.attempt = s.skipAttempt - 1
	}
}

// send drops message unless a connection is attached. Every request is repeated after Joined.
func (s *signalling) send(message *protocol.ClientMessage) {
	if s.isAttached {
		s.connections[0].Send(message)
	}
}

// sendRejoin sends request at once, if necessary behind the first message of a new connection.
func (s *signalling) sendRejoin(request *protocol.Rejoin) {
	s.rejoinRequest = &protocol.ClientMessage{Rejoin: request}
	for _, c := range s.connections {
		c.Send(s.rejoinRequest)
	}
	if len(s.connections) == 0 {
		s.dialGateway()
	}
}

// reachesOwner reports whether a connection is attached, and no probe of it is overdue.
func (s *signalling) reachesOwner() bool {
	return s.isAttached && (s.unansweredTime == 0 || s.client.loop.Now().Sub(s.unansweredTime) < replyTimeout)
}

// isBacklogged reports whether a bulk transfer, and not a failure, explains a late reply. A further
// connection would then restart the message in progress, and add a burst to the link's queue.
func (s *signalling) isBacklogged() bool {
	return s.isAttached && s.transfer.isActive(s.client.loop.Now()) && !s.client.supervisor.isSilentFor(replyTimeout)
}

// getDialInterval adds a dialInterval for each gateway that answers, and is still looking for the owner.
func (s *signalling) getDialInterval() time.Duration {
	interval := dialInterval
	for _, c := range s.connections {
		if !c.isAttached() && c.messageTime > c.dialTime {
			interval += dialInterval
		}
	}
	return interval
}

// probeGateway is called while media is missing, since the gateway may have failed together with the owner.
func (s *signalling) probeGateway(isMediaSilent, needsOwner bool) {
	now := s.client.loop.Now()
	isOverdue := !s.reachesOwner() || isMediaSilent && s.unansweredTime != 0 && now.Sub(s.unansweredTime) >= silentReplyTimeout
	if needsOwner && isOverdue && !s.isBacklogged() && s.mayDial() {
		s.dialGateway()
	}
	for _, c := range s.connections {
		if now.Sub(c.pingTime) >= probeInterval {
			c.pingTime = now
			if c.isAttached() {
				s.unansweredTime = cmp.Or(s.unansweredTime, now)
			}
			c.Send(&protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: isMediaSilent}})
		}
	}
}

// dialIfGatewayIsSilent is called while a session that may not know its standbys yet receives nothing.
// Only an offer through another gateway can then lead it to a new owner.
func (s *signalling) dialIfGatewayIsSilent() {
	if s.isAttached && s.connections[0].messageTime < s.unansweredTime &&
		s.client.loop.Now().Sub(s.unansweredTime) >= newSessionReplyTimeout && s.mayDial() {
		s.dialGateway()
	}
}

// watchUpdate probes the gateway after an Update that turns a source on, since the node discards that source until it has the Update.
// A repetition does not restart the timeout, so that a store outage causes no redial loop.
func (s *signalling) watchUpdate(sequence uint32) {
	if sequence != s.updateSequence {
		s.updateTime, s.updateSequence = s.client.loop.Now(), sequence
	}
	s.updateTimer.SetAfter(pollInterval)
}

// pollUpdate waits for a reply for half of the three or more round trips that a connection takes. The Ack itself may wait for the store.
func (s *signalling) pollUpdate() {
	now := s.client.loop.Now()
	if !s.isAttached || s.client.requests.pendingUpdate == nil || now.Sub(s.updateTime) >= signallingTimeout {
		return
	}
	timeout, latest := max(s.attachDuration, probeInterval), s.connections[len(s.connections)-1]
	isOverdue := s.unansweredTime != 0 && now.Sub(s.unansweredTime) >= min(max(s.attachDuration/2, probeInterval), replyTimeout)
	// A load balancer may have chosen the hung gateway again.
	isDialOverdue := !latest.isAttached() && latest.messageTime == latest.dialTime && now.Sub(s.dialTime) >= timeout
	if isOverdue && (isDialOverdue || s.mayDial()) {
		s.dialGateway()
	}
	s.probeUnlessSilent()
	s.updateTimer.SetAfter(pollInterval)
}

// probeUnlessSilent leaves the pings during a silence to the supervisor, whose report they would displace.
func (s *signalling) probeUnlessSilent() {
	if s.client.session == nil || !s.client.supervisor.isSilent() {
		s.probeGateway(false, false)
	}
}

// mayDial is false while the fragments of a Joined arrive, since a later attempt would start it again.
func (s *signalling) mayDial() bool {
	now := s.client.loop.Now()
	isReceivingJoined := func(c *gatewayConnection) bool { return !c.isAttached() && now.Sub(c.fragmentTime) < replyTimeout }
	return !slices.ContainsFunc(s.connections, isReceivingJoined) && now >= min(s.dialTime.Add(s.getDialInterval()), s.redialTime)
}

// redialIfStalled follows the end of an outage. A dial that began during it would wait for TCP's next retransmission.
func (s *signalling) redialIfStalled() {
	if !s.isAttached && s.client.loop.Now().Sub(s.dialTime) >= probeInterval {
		s.dialGateway()
	}
}

// replaceConnections closes every connection, and dials at once if there was any.
func (s *signalling) replaceConnections() {
	for len(s.connections) > 0 {
		s.connections[0].replaceAfter(0)
	}
}

// closeConnections closes and removes connections[start:end].
func (s *signalling) closeConnections(start, end int) {
	for _, c := range s.connections[start:end] {
		c.checkTimer.Stop()
		c.expectationTimer.Stop()
		c.Close()
	}
	s.connections = slices.Delete(s.connections, start, end)
}

func (s *signalling) stop() {
	s.closeConnections(0, len(s.connections))
	s.isAttached = false
	s.dialTimer.Stop()
}
