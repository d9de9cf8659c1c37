package sdk

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// silenceTimeout is the silence after which a session is replaced. A node
	// sends something every 100 ms. The timeout must exceed a takeover on a slow
	// link, and stay under 1 s with the link's delay and queue added.
	silenceTimeout = 700 * time.Millisecond
	// maxSilence applies while the gateway reports that the owner runs, so that only the path is in doubt.
	maxSilence = 6 * time.Second
	// replyTimeout is how long before a deadline the client starts to ping the gateway, every probeInterval.
	replyTimeout  = 400 * time.Millisecond
	probeInterval = silenceTimeout - replyTimeout
	// A gateway may report a failed owner as alive for staleReportPeriod. Such a
	// report extends the silence to staleReportTimeout only.
	staleReportPeriod  = 600 * time.Millisecond
	staleReportTimeout = 900 * time.Millisecond
	// heartbeatTimeout is when the gateway has missed a heartbeat, and may be unable to report a failure.
	heartbeatTimeout = 1300 * time.Millisecond
	// ownerChangePeriod covers the time after a change of owner in which a gateway reports it as neither alive nor down.
	ownerChangePeriod = 3 * time.Second
	// standbyOfferPeriod is how long a standby's offer may take. A cluster of one node sends none.
	standbyOfferPeriod = 5 * time.Second
	// recoveryDelay is how long media may lag signalling after an outage of the client's link.
	recoveryDelay = 300 * time.Millisecond
	// takeoverDelay postpones a request after a takeover, which then restores media sooner than a rejoin would.
	takeoverDelay = 500 * time.Millisecond
	// connectTimeout bounds ICE and DTLS for a new session. It and the wait for a gateway
	// double with each failed attempt, up to maxBackoffShift times, so that a slow link connects in the end.
	connectTimeout      = 5 * time.Second
	maxBackoffShift     = 2
	rejoinRetryInterval = 2 * time.Second
	// pollInterval applies while media is missing.
	pollInterval = 50 * time.Millisecond
)

// rejoinState is the progress of a rejoin.
type rejoinState uint8

const (
	rejoinNone rejoinState = iota
	// rejoinDeferred waits for proof that the client's own link works, or for a takeover that is under way.
	rejoinDeferred
	// rejoinRequested waits for the offer of a new session.
	rejoinRequested
)

// watchdog replaces a media session that has gone silent, or whose media a takeover
// has not restored. It uses only signals that the JavaScript SDK has too.
type watchdog struct {
	client   *Client
	timer    *eventloop.Timer
	recovery recovery

	connectDeadline eventloop.Time
	packetTime      eventloop.Time
	// mediaTime counts only media and transport feedback, which a node that
	// receives nothing cannot send. Its reports and ICE checks go on.
	mediaTime                eventloop.Time
	takeoverTime, joinedTime eventloop.Time
	answerTime, rtpTime      eventloop.Time
	// dataTime counts SRTP and SRTCP, which show a working path also in a silent room.
	dataTime eventloop.Time
	// pollTime is when the timer is due, and silenceTime when it last found the start of a silence.
	pollTime, silenceTime eventloop.Time

	// probeTime is that of the latest ping, and unansweredTime that of the first since replyTime, or 0.
	probeTime, unansweredTime, replyTime eventloop.Time
	// ownerAliveTime and ownerDownTime are those of the gateway's latest report. One of them is 0.
	ownerAliveTime, ownerDownTime eventloop.Time

	isOwnerReportedDown bool

	// connectFailureCount and redialCount are those since media last arrived in a connected session.
	connectFailureCount, redialCount int

	state rejoinState
	cause RejoinCause
	// requestTime is the earliest time of the next rejoin request.
	requestTime eventloop.Time
}

func (w *watchdog) initialize(client *Client) {
	*w = watchdog{client: client, timer: client.loop.NewTimer(w.handleTimer), recovery: recovery{client: client}}
}

func (w *watchdog) handleSessionStart() {
	now := w.client.loop.Now()
	w.connectDeadline, w.packetTime, w.mediaTime = now.Add(connectTimeout<<min(w.connectFailureCount, maxBackoffShift)), now, now
	w.schedulePoll(now.Add(probeInterval))
}

func (w *watchdog) handleSessionEnd() {
	if w.cause == RejoinConnectFailure {
		w.connectFailureCount++
	}
	*w = watchdog{
		client: w.client, timer: w.timer, recovery: w.recovery.newSuccessor(w.cause),
		connectFailureCount: w.connectFailureCount, redialCount: w.redialCount,
	}
	w.timer.Stop()
}

// handlePacket records a packet of the node whose offer is applied.
func (w *watchdog) handlePacket(isMedia bool) {
	now := w.client.loop.Now()
	if w.state == rejoinDeferred && now.Sub(w.packetTime) >= replyTimeout && w.client.session.isConnected() {
		w.recovery.restartDeadlines()
		w.recovery.alertTime = now
		w.client.signalling.redialIfStalled()
	}
	if w.packetTime = now; isMedia {
		w.mediaTime = now
	}
}

// handleData records an SRTP or SRTCP packet of that node.
func (w *watchdog) handleData(isMedia bool) {
	w.handlePacket(isMedia)
	w.dataTime = w.packetTime
}

func (w *watchdog) handleRTP(isMedia bool) {
	if w.handleData(isMedia); isMedia {
		w.rtpTime = w.mediaTime
	}
}

// getAnswerDeadline applies while the latest answer may have been lost with its gateway. The standbys
// could not move this client then, and an owner that has been replaced still sends feedback.
func (w *watchdog) getAnswerDeadline() eventloop.Time {
	if w.replyTime.Sub(w.answerTime) >= probeInterval {
		return eventloop.Never
	}
	return max(w.rtpTime, w.replyTime, w.takeoverTime, w.recovery.connectTime).Add(silenceTimeout)
}

func (w *watchdog) handleTakeover() {
	w.takeoverTime, w.ownerDownTime = w.client.loop.Now(), 0
	if w.state == rejoinRequested && (w.cause == RejoinSilence || w.cause == RejoinRecoveryTimeout) {
		// The request went to the previous owner.
		w.state = rejoinDeferred
	}
	if w.state != rejoinRequested {
		w.requestTime = w.takeoverTime.Add(takeoverDelay)
	}
	if w.client.session.isConnected() {
		w.recovery.handleTakeover(w.mediaTime, w.dataTime)
		w.client.signalling.expectMessage()
		w.schedulePoll(w.takeoverTime)
	}
}

// handleSignalling takes any message as proof that the client's own link works, and a heartbeat as a report on the owner.
func (w *watchdog) handleSignalling(message *protocol.ServerMessage) {
	now, session := w.client.loop.Now(), w.client.session
	if session == nil || message.Error != nil {
		return
	}
	if w.state == rejoinDeferred && now.Sub(w.replyTime) > replyTimeout {
		w.requestTime = max(w.requestTime, now.Add(recoveryDelay))
	}
	w.replyTime, w.unansweredTime = now, 0
	if heartbeat := message.Heartbeat; heartbeat != nil {
		w.isOwnerReportedDown = heartbeat.IsOwnerDown && heartbeat.Epoch >= uint32(session.owner.epoch)
	}
	switch heartbeat := message.Heartbeat; {
	case !session.isConnected():
		// A handshake may be silent for long, and a gateway that runs has it replaced if the owner fails.
		w.ownerAliveTime, w.ownerDownTime = now, 0
	case heartbeat == nil:
	case heartbeat.IsOwnerCutOff && now.Sub(w.packetTime) >= probeInterval:
		w.ownerAliveTime, w.ownerDownTime = 0, now
	case heartbeat.IsOwnerAlive && !heartbeat.IsSilenceReply && now.Sub(w.packetTime) >= staleReportPeriod:
		// It may have been sent before the silence, and delayed by retransmissions.
	case heartbeat.IsOwnerAlive && heartbeat.Epoch >= uint32(session.owner.epoch):
		w.ownerAliveTime, w.ownerDownTime = now, 0
		if heartbeat.IsOwnerUnstable {
			break
		}
		w.recovery.cancelUnconfirmedVideoWait()
		// The client's address may have changed with its connection, and a rejoin would then help.
		if w.dataTime > w.joinedTime {
			w.recovery.handleOwnerAlive()
		}
	case heartbeat.IsOwnerNew && heartbeat.Epoch == uint32(session.owner.epoch):
		// Only the new owner's packets show that the client has moved.
		if !heartbeat.IsOwnerUnstable && w.dataTime > max(w.joinedTime, w.takeoverTime) && now.Sub(w.dataTime) < probeInterval {
			w.recovery.handleOwnerAlive()
		}
	case w.mediaTime > w.takeoverTime || now.Sub(w.takeoverTime) > ownerChangePeriod ||
		heartbeat.IsOwnerDown && heartbeat.Epoch >= uint32(session.owner.epoch):
		w.ownerAliveTime, w.ownerDownTime = 0, now
		if heartbeat.IsOwnerDown || w.getOwnerAge() > ownerChangePeriod {
			w.recovery.handleOwnerDegradation()
			w.pollSoonIfPending()
		}
	}
	if message.Heartbeat != nil && message.Heartbeat.IsOwnerUnstable && message.Heartbeat.Epoch >= uint32(session.owner.epoch) && session.isConnected() {
		w.recovery.handleOwnerInstability()
		w.pollSoonIfPending()
	}
}

func (w *watchdog) handleConnected() {
	w.recovery.handleConnected()
	w.handleData(true)
	w.client.signalling.expectMessage()
}

// getOwnerAge returns how long the connected session has had its present owner.
func (w *watchdog) getOwnerAge() time.Duration {
	return w.client.loop.Now().Sub(max(w.takeoverTime, w.recovery.connectTime))
}

// expectStandbyOffer keeps checking the gateway while no standby could move the session without it.
func (w *watchdog) expectStandbyOffer() {
	if session := w.client.session; session != nil && session.isConnected() && len(session.standbys) == 0 && w.getOwnerAge() < standbyOfferPeriod {
		w.client.signalling.expectMessage()
	}
}

// handleSignallingLoss discards a report that the owner is alive, which may have been delayed by
// the same fault. If it was down, the other members may now move without this one.
func (w *watchdog) handleSignallingLoss() {
	w.ownerAliveTime, w.recovery.alertTime = 0, w.client.loop.Now()
	if session := w.client.session; session != nil && session.isConnected() && w.isOwnerReportedDown {
		w.recovery.expectAudio(w.client.loop.Now(), w.client.loop.Now())
		w.pollSoonIfPending()
	}
}

func (w *watchdog) handleSpeakers(speakers *protocol.Speakers) {
	w.recovery.handleSpeakers(speakers)
	w.pollSoonIfPending()
}

func (w *watchdog) pollSoonIfPending() {
	if at := w.client.loop.Now().Add(pollInterval); w.recovery.isPending() && at < w.pollTime {
		w.schedulePoll(at)
	}
}

func (w *watchdog) handleJoined() {
	w.joinedTime = w.client.loop.Now()
	if w.state == rejoinRequested {
		// A new owner's Takeover follows Joined.
		w.requestTime = w.client.loop.Now().Add(pollInterval / 2)
	}
}

// getSilenceDeadline counts from the last media, unless the gateway keeps reporting that the owner runs. Any packet then extends it.
func (w *watchdog) getSilenceDeadline(now eventloop.Time) eventloop.Time {
	deadline := w.packetTime.Add(silenceTimeout)
	switch probeStart := w.mediaTime.Add(probeInterval); {
	case w.ownerDownTime > probeStart || w.replyTime < probeStart:
		deadline = w.mediaTime.Add(silenceTimeout)
	case w.replyTime < w.mediaTime.Add(staleReportPeriod) && w.ownerAliveTime > probeStart:
		deadline = w.mediaTime.Add(staleReportTimeout)
	case now.Sub(w.replyTime) >= silenceTimeout:
		deadline = now
	default:
		deadline = min(max(deadline, w.ownerAliveTime.Add(silenceTimeout)), w.packetTime.Add(maxSilence), w.replyTime.Add(silenceTimeout))
	}
	// A takeover that is under way is sooner than a rejoin. The recovery deadline bounds that wait.
	return max(deadline, w.takeoverTime.Add(silenceTimeout))
}

func (w *watchdog) getDeadline(now eventloop.Time) (eventloop.Time, RejoinCause) {
	deadline, cause := w.getSilenceDeadline(now), RejoinSilence
	if !w.client.session.isConnected() {
		if w.connectDeadline < deadline {
			return w.connectDeadline, RejoinConnectFailure
		}
		return deadline, cause
	}
	deadline = min(deadline, w.getAnswerDeadline())
	w.checkGateway(now)
	if now.Sub(w.mediaTime) >= probeInterval && w.silenceTime < w.mediaTime {
		w.silenceTime = now
		w.recovery.handleSilence(w.mediaTime)
	}
	if recoveryDeadline := w.recovery.pollDeadline(); recoveryDeadline < deadline {
		return recoveryDeadline, RejoinRecoveryTimeout
	}
	return deadline, cause
}

// checkGateway covers an owner that may have failed together with the gateway.
func (w *watchdog) checkGateway(now eventloop.Time) {
	lateTime := max(w.replyTime, w.recovery.connectTime).Add(heartbeatTimeout)
	if !w.client.signalling.isAttached || now > lateTime {
		w.recovery.startUnconfirmedVideoWait()
	}
	// The other members may have left for a standby that has not got this client's answer.
	mayBeUnprotected := len(w.client.session.standbys) == 0 || w.replyTime.Sub(w.answerTime) < heartbeatTimeout
	if now > lateTime && w.recovery.suspicionTime < lateTime && mayBeUnprotected {
		w.recovery.expectAudio(lateTime.Add(-probeInterval), now)
	}
}

func (w *watchdog) schedulePoll(at eventloop.Time) {
	w.pollTime = at
	w.timer.SetAt(at)
}

func (w *watchdog) handleTimer() {
	now := w.client.loop.Now()
	// After a stall of this process, the input that queued meanwhile comes first.
	hasStalled := now.Sub(w.pollTime) > 2*pollInterval
	deadline, cause := w.getDeadline(now)
	isSuspect := w.state != rejoinNone || deadline.Sub(now) <= replyTimeout || now.Sub(w.mediaTime) >= probeInterval
	if isSuspect {
		w.probeGateway(now)
	} else if w.client.session.isConnected() {
		w.connectFailureCount, w.redialCount = 0, 0
	}
	next := min(w.mediaTime.Add(probeInterval), deadline.Add(-replyTimeout))
	if isSuspect || w.recovery.isPending() {
		next = now.Add(pollInterval)
	}
	if deadline > now {
		next = min(next, deadline)
	}
	w.schedulePoll(next)
	if !hasStalled {
		w.advanceRejoin(now, now >= deadline, cause)
	}
}

func (w *watchdog) probeGateway(now eventloop.Time) {
	signalling := &w.client.signalling
	switch {
	case !signalling.isAttached:
		w.unansweredTime = 0
	case w.state != rejoinNone && w.unansweredTime != 0 && now.Sub(w.unansweredTime) >= silenceTimeout<<min(w.redialCount, maxBackoffShift):
		// The gateway may have failed together with the owner.
		w.redialCount++
		signalling.reconnect(0)
	case now.Sub(w.probeTime) >= probeInterval:
		w.probeTime, w.unansweredTime = now, cmp.Or(w.unansweredTime, now)
		// Media that has been absent for longer is merely idle, as long as other packets arrive.
		silence := now.Sub(w.mediaTime)
		isMediaSilent := now.Sub(w.packetTime) >= probeInterval || silence >= probeInterval && silence < silenceTimeout
		signalling.send(&protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: isMediaSilent && w.client.session.isConnected()}})
	}
}

// advanceRejoin emits its event last, since the handler may end the session.
func (w *watchdog) advanceRejoin(now eventloop.Time, isOverdue bool, cause RejoinCause) {
	canRequest := now.Sub(w.replyTime) <= replyTimeout && now >= w.requestTime
	isOwnerTrusted := w.recovery.canTrustOwner() && w.dataTime > w.joinedTime && w.ownerAliveTime != 0
	isPostponed := now.Sub(w.packetTime) < probeInterval && w.recovery.shouldPostponeRequest()
	if cause == RejoinRecoveryTimeout && (isOwnerTrusted || isPostponed || w.recovery.isOnlyVideoUnconfirmed()) {
		canRequest = false
	}
	switch {
	case w.client.session == nil:
	case w.state == rejoinRequested:
		if now >= w.requestTime {
			w.sendRejoin()
		}
	case isOverdue && canRequest:
		w.requestRejoin(cause, "")
	case isOverdue && w.state == rejoinNone:
		w.state = rejoinDeferred
		w.client.emit(Rejoining{SessionID: w.client.session.id, Cause: cause})
	case !isOverdue && w.state == rejoinDeferred && now.Sub(max(w.mediaTime, w.ownerAliveTime)) < probeInterval:
		w.state = rejoinNone
		if w.client.session.isConnected() {
			w.recovery.restartDeadlines()
		}
		w.client.emit(RejoinCancelled{})
	}
}

// requestRejoin asks for a new session. The current one stays until its offer arrives.
func (w *watchdog) requestRejoin(cause RejoinCause, reason string) {
	previous := w.state
	w.state, w.cause, w.requestTime = rejoinRequested, cause, w.client.loop.Now().Add(rejoinRetryInterval)
	if cause != RejoinServer {
		w.sendRejoin()
	}
	if previous == rejoinNone {
		w.client.emit(Rejoining{SessionID: w.client.session.id, Cause: cause, Reason: reason})
	}
	if handleRequest := w.client.config.HandleRejoinRequest; handleRequest != nil && !w.client.isClosed {
		handleRequest()
	}
}

func (w *watchdog) sendRejoin() {
	w.requestTime = w.client.loop.Now().Add(rejoinRetryInterval)
	w.client.signalling.send(&protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: w.client.session.id, Reason: string(w.cause)}})
}
