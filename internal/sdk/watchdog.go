package sdk

import (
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
	// pingDelay is the silence after which the client asks the gateway about the owner. The reply
	// has replyTimeout to arrive, which is also the time between questions.
	pingDelay    = 300 * time.Millisecond
	replyTimeout = silenceTimeout - pingDelay
	// ownerChangePeriod covers the time after a takeover in which a gateway
	// reports no owner as alive. A session that has had no media since is then merely idle.
	ownerChangePeriod = 3 * time.Second
	// recoveryDelay is how long media may lag signalling after an outage of the client's link.
	recoveryDelay = 300 * time.Millisecond
	// connectTimeout bounds ICE and DTLS for a new session.
	connectTimeout      = 5 * time.Second
	rejoinRetryInterval = 2 * time.Second
)

// rejoinState is the progress of a rejoin.
type rejoinState uint8

const (
	rejoinNone rejoinState = iota
	// rejoinDeferred waits for proof that the client's own link works.
	rejoinDeferred
	// rejoinRequested waits for the offer of a new session.
	rejoinRequested
)

// watchdog replaces a media session that has gone silent. It uses only signals
// that the JavaScript SDK has too: packet arrivals and signalling messages.
type watchdog struct {
	client         *Client
	timer          *eventloop.Timer
	lastPacketTime eventloop.Time
	// lastMediaTime counts only media and transport feedback, which a node that
	// receives nothing cannot send. Its reports and ICE checks go on.
	lastMediaTime   eventloop.Time
	takeoverTime    eventloop.Time
	connectDeadline eventloop.Time
	// The next four fields describe the time since lastMediaTime.
	hasPinged      bool
	replyTime      eventloop.Time
	ownerAliveTime eventloop.Time
	isOwnerDown    bool
	state          rejoinState
	cause          RejoinCause
}

func (w *watchdog) initialize(client *Client) {
	*w = watchdog{client: client, timer: client.loop.NewTimer(w.handleTimer)}
}

func (w *watchdog) handleSessionStart() {
	w.connectDeadline = w.client.loop.Now().Add(connectTimeout)
	w.handlePacket(true)
	w.timer.SetAfter(pingDelay)
}

func (w *watchdog) handleSessionEnd() {
	*w = watchdog{client: w.client, timer: w.timer}
	w.timer.Stop()
}

// handlePacket records a packet of the node whose offer is applied.
func (w *watchdog) handlePacket(isMedia bool) {
	w.lastPacketTime = w.client.loop.Now()
	if isMedia {
		w.lastMediaTime = w.lastPacketTime
	}
	if !w.hasPinged || w.state == rejoinRequested {
		return
	}
	if isMedia {
		w.hasPinged, w.replyTime, w.ownerAliveTime, w.isOwnerDown = false, 0, 0, false
	}
	if w.state == rejoinDeferred && w.lastPacketTime < w.getDeadline() {
		w.timer.SetAfter(pingDelay)
		w.cancelRejoin()
	}
}

func (w *watchdog) handleTakeover() { w.takeoverTime, w.isOwnerDown = w.client.loop.Now(), false }

func (w *watchdog) cancelRejoin() {
	if w.state == rejoinDeferred {
		w.state = rejoinNone
		w.client.recovery.handleRejoinCancelled()
		w.client.emit(RejoinCancelled{})
	}
}

func (w *watchdog) handleSignalling(message *protocol.ServerMessage) {
	if !w.hasPinged || w.state == rejoinRequested || message.Error != nil {
		return
	}
	now := w.client.loop.Now()
	wasUnanswered := now.Sub(w.replyTime) > replyTimeout
	w.replyTime = now
	if session, heartbeat := w.client.session, message.Heartbeat; !session.isConnected() {
		// A handshake may be silent for long, and a gateway that runs has it replaced if the owner fails.
		w.ownerAliveTime = now
	} else if heartbeat != nil {
		w.ownerAliveTime, w.isOwnerDown = now, false
		if !heartbeat.IsOwnerAlive || heartbeat.Epoch < uint32(session.owner.epoch) {
			w.ownerAliveTime, w.isOwnerDown = 0, w.lastMediaTime > w.takeoverTime || now.Sub(w.takeoverTime) > ownerChangePeriod
		}
	}
	if w.state == rejoinDeferred && wasUnanswered {
		w.timer.SetAfter(recoveryDelay)
	}
	w.timer.SetNoLaterThan(max(w.getDeadline(), now.Add(recoveryDelay)))
	if now < w.getDeadline() {
		w.cancelRejoin()
	}
}

func (w *watchdog) handleJoined() {
	if w.state == rejoinRequested {
		w.sendRejoin()
	}
}

func (w *watchdog) getDeadline() eventloop.Time {
	deadline := min(max(w.lastPacketTime, w.ownerAliveTime).Add(silenceTimeout), w.lastPacketTime.Add(maxSilence))
	if w.isOwnerDown || w.client.loop.Now().Sub(w.replyTime) >= silenceTimeout {
		deadline = w.lastMediaTime.Add(silenceTimeout)
	}
	// A takeover that is under way is sooner than a rejoin. The recovery monitor bounds the wait if somebody speaks.
	return max(deadline, w.takeoverTime.Add(replyTimeout))
}

func (w *watchdog) handleTimer() {
	now := w.client.loop.Now()
	switch {
	case w.state == rejoinDeferred && now.Sub(w.replyTime) > replyTimeout:
		// The gateway may have failed together with the owner.
		if w.client.signalling.isAttached {
			w.client.signalling.reconnect(0)
		}
	case w.state != rejoinNone:
		w.state = rejoinRequested
		w.sendRejoin()
	case !w.client.session.isConnected() && now >= w.connectDeadline:
		w.requestRejoin(RejoinConnectFailure, "")
	case now.Sub(w.lastMediaTime) < pingDelay:
		w.timer.SetAt(w.lastMediaTime.Add(pingDelay))
	case !w.hasPinged:
		w.hasPinged = true
		w.client.signalling.send(pingMessage)
		// If this timer was late, the process was stalled: wait for the input that queued meanwhile.
		w.timer.SetAfter(replyTimeout)
	case now < w.getDeadline():
		w.client.signalling.send(pingMessage)
		w.timer.SetAt(min(w.getDeadline(), now.Add(replyTimeout)))
	default:
		w.abandonSilentSession(RejoinSilence)
	}
}

func (w *watchdog) handleRecoveryTimeout() {
	if w.client.loop.Now().Sub(w.lastPacketTime) < pingDelay {
		w.requestRejoin(RejoinRecoveryTimeout, "")
		return
	}
	w.hasPinged = true
	w.client.signalling.send(pingMessage)
	w.abandonSilentSession(RejoinRecoveryTimeout)
}

// abandonSilentSession defers the request if the gateway is silent too.
func (w *watchdog) abandonSilentSession(cause RejoinCause) {
	if w.client.loop.Now().Sub(w.replyTime) <= replyTimeout {
		w.requestRejoin(cause, "")
		return
	}
	w.state, w.cause = rejoinDeferred, cause
	w.timer.SetAfter(pingDelay)
	w.client.emit(Rejoining{SessionID: w.client.session.id, Cause: cause})
}

// requestRejoin asks for a new session. The current one stays until its offer arrives.
func (w *watchdog) requestRejoin(cause RejoinCause, reason string) {
	previous := w.state
	w.state, w.cause = rejoinRequested, cause
	w.timer.SetAfter(rejoinRetryInterval)
	if cause != RejoinServer {
		w.sendRejoin()
	}
	if previous == rejoinNone {
		w.client.emit(Rejoining{SessionID: w.client.session.id, Cause: cause, Reason: reason})
	}
}

func (w *watchdog) sendRejoin() {
	w.timer.SetAfter(rejoinRetryInterval)
	w.client.signalling.send(&protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: w.client.session.id, Reason: string(w.cause)}})
}
