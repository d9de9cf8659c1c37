package sdk

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// busyTimeout is the silence after which a busy session is replaced. It must
	// exceed a takeover on a slow link, and stay under 1 s with the link's delay added.
	busyTimeout = 800 * time.Millisecond
	// idleTimeout spans two of the ICE checks that are all an idle session receives.
	idleTimeout = 6 * time.Second
	// A session is busy if busyPacketCount packets arrived in the second before
	// the silence. At lower rates a burst of loss could last busyTimeout.
	busyPacketCount = 20
	// pingDelay is the silence after which the client asks the gateway about the owner.
	pingDelay = 400 * time.Millisecond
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
// that the JavaScript SDK has too: packet counts and signalling messages.
type watchdog struct {
	client *Client
	timer  *eventloop.Timer
	// arrivalTimes is a ring of the latest arrivals; arrivalIndex is the oldest.
	arrivalTimes   [busyPacketCount]eventloop.Time
	arrivalIndex   int
	lastPacketTime eventloop.Time
	// The next three fields describe the current silence.
	hasPinged    bool
	hasReply     bool
	isOwnerAlive bool
	state        rejoinState
	cause        RejoinCause
}

func (w *watchdog) initialize(client *Client) {
	*w = watchdog{client: client, timer: client.loop.NewTimer(w.handleTimer)}
}

func (w *watchdog) handleSessionStart() { w.timer.SetAfter(connectTimeout) }

func (w *watchdog) handleSessionEnd() {
	*w = watchdog{client: w.client, timer: w.timer}
	w.timer.Stop()
}

func (w *watchdog) handleSessionConnected() {
	w.handlePacket()
	if w.state == rejoinNone {
		w.timer.SetAfter(pingDelay)
	}
}

// handlePacket records a packet of the node whose offer is applied.
func (w *watchdog) handlePacket() {
	w.lastPacketTime = w.client.loop.Now()
	w.arrivalTimes[w.arrivalIndex] = w.lastPacketTime
	w.arrivalIndex = (w.arrivalIndex + 1) % busyPacketCount
	if w.hasPinged && w.state != rejoinRequested {
		w.hasPinged, w.hasReply, w.isOwnerAlive = false, false, false
		w.timer.SetAfter(pingDelay)
		w.cancelRejoin()
	}
}

func (w *watchdog) cancelRejoin() {
	if w.state == rejoinDeferred {
		w.state = rejoinNone
		w.client.emit(RejoinCancelled{})
	}
}

func (w *watchdog) handleSignalling(message *protocol.ServerMessage) {
	if !w.hasPinged || w.state == rejoinRequested {
		return
	}
	w.hasReply = true
	if message.Heartbeat != nil {
		w.isOwnerAlive = message.Heartbeat.IsOwnerAlive
	}
	now := w.client.loop.Now()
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

func (w *watchdog) isBusy() bool {
	return w.lastPacketTime.Sub(w.arrivalTimes[w.arrivalIndex]) <= time.Second
}

func (w *watchdog) getDeadline() eventloop.Time {
	if w.isBusy() && !w.isOwnerAlive {
		return w.lastPacketTime.Add(busyTimeout)
	}
	return w.lastPacketTime.Add(idleTimeout)
}

func (w *watchdog) handleTimer() {
	now := w.client.loop.Now()
	pingTime := w.getDeadline().Add(pingDelay - busyTimeout)
	switch {
	case w.state != rejoinNone:
		w.state = rejoinRequested
		w.sendRejoin()
	case !w.client.session.isConnected():
		w.requestRejoin(RejoinConnectFailure, "")
	case !w.hasPinged && now < pingTime:
		// An idle session can become busy and then silent before pingTime.
		w.timer.SetAt(min(pingTime, now.Add(pingDelay)))
	case !w.hasPinged:
		w.hasPinged = true
		w.client.signalling.send(pingMessage)
		// If this timer was late, the process was stalled: wait for the input that queued meanwhile.
		w.timer.SetAfter(busyTimeout - pingDelay)
	case now < w.getDeadline():
		w.timer.SetAt(w.getDeadline())
	case w.hasReply:
		w.requestRejoin(RejoinSilence, "")
	default:
		w.state, w.cause = rejoinDeferred, RejoinSilence
		w.client.emit(Rejoining{SessionID: w.client.session.id, Cause: RejoinSilence})
	}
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
