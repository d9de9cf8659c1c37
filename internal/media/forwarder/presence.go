package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// inputTimeout exceeds the interval of a receiver's feedback, except on the slowest uplinks.
	inputTimeout = 150 * time.Millisecond
	// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
	// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
	offlineTicks = 14
	// returnPeriod is how long after an outage a client's video may still be missing because of it.
	returnPeriod = 10 * time.Second
)

// presence notices that a client's link is out, so that nobody waits for it after a takeover.
type presence struct {
	// silentTicks counts the ticks without a packet, and unacknowledgedTicks those without
	// feedback that is owed. Unlike time, they stop while this node is stalled.
	silentTicks, unacknowledgedTicks int
	// isOffline means that the client sends nothing, and isUnreachable that either direction is out.
	isOffline, isUnreachable bool
	// wasCameraSilent holds the replica's state until the camera is published.
	wasCameraSilent bool
	hasInput        bool
	// returnTime is when the client last stopped being offline, or 0.
	returnTime eventloop.Time
}

// hasJustReturned reports whether the client's latest outage has ended within returnPeriod.
func (p *presence) hasJustReturned(now eventloop.Time) bool {
	return p.returnTime != 0 && now.Sub(p.returnTime) < returnPeriod
}

// recordInput records a packet from the client.
func (p *Participant) recordInput() {
	p.presence.silentTicks, p.engine.inputTime = 0, p.engine.loop.Now()
	p.beacon.recordInput(p.engine.loop.GetArrivalTime())
	// A mirror has no output.
	if !p.presence.hasInput && p.output != nil {
		p.presence.hasInput = true
		p.output.HandleReplicaChange()
	}
}

// hasNoInput reports whether the worker receives nothing. What video it still has is stale, and would delay the clients' watchdogs.
func (e *Engine) hasNoInput(now eventloop.Time) bool { return now.Sub(e.inputTime) > inputTimeout }

func (p *Participant) updatePresence() {
	state, link := &p.presence, &p.downlink
	if !p.isConnected {
		return
	}
	state.silentTicks++
	owesFeedback := link.history.GetBytesInFlight() > 0
	if owesFeedback {
		state.unacknowledgedTicks++
	}
	isOffline := state.silentTicks > offlineTicks && (state.isOffline || owesFeedback || p.uplink.microphone.isPublished)
	isUnreachable := isOffline || state.unacknowledgedTicks > offlineTicks
	if isOffline != state.isOffline || isUnreachable != state.isUnreachable {
		if state.isOffline && !isOffline {
			state.returnTime = p.engine.loop.Now()
		}
		state.isOffline, state.isUnreachable = isOffline, isUnreachable
		p.output.HandleReplicaChange()
		p.uplink.relayState()
	}
}
