package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// inputTimeout exceeds the interval of a receiver's feedback, except on the slowest uplinks.
	inputTimeout = 150 * time.Millisecond
	// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
	// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
	offlineTicks = 14
	// maxTakeoverDelay covers the grant of a standby that hears no owner, and the nomination of its clients.
	maxTakeoverDelay = 4500 * time.Millisecond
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
	// inputTime is when the latest packet of the client was handled.
	inputTime eventloop.Time
	// returnTime is when the client last stopped being offline, or 0.
	returnTime eventloop.Time
}

// hasJustReturned reports whether the client's latest outage has ended within returnPeriod.
func (p *presence) hasJustReturned(now eventloop.Time) bool {
	return p.returnTime != 0 && now.Sub(p.returnTime) < returnPeriod
}

// recordInput records a packet from the client.
func (p *Participant) recordInput() {
	now := p.engine.loop.Now()
	p.presence.silentTicks, p.presence.inputTime, p.engine.inputTime = 0, now, now
	p.beacon.recordInput(p.engine.loop.GetArrivalTime())
	// A mirror has no output.
	if !p.presence.hasInput && p.output != nil {
		p.presence.hasInput = true
		p.output.HandleReplicaChange()
	}
}

// hasNoInput reports whether the worker receives nothing. What video it still has is stale, and would delay the clients' watchdogs.
func (e *Engine) hasNoInput(now eventloop.Time) bool { return now.Sub(e.inputTime) > inputTimeout }

// mayHaveNewOwner reports whether the client has stopped sending just after a standby or the cluster fell silent.
// At other times its silence is taken for lost feedback, which must not stall its video.
func (p *Participant) mayHaveNewOwner(now eventloop.Time) bool {
	return now.Sub(p.presence.inputTime) > inputTimeout && slices.ContainsFunc(p.room.evidence.proof.Ownership, func(term beacon.Term) bool {
		return term.End < now.Add(-beacon.MaxProofGap) && term.End > now.Add(-maxTakeoverDelay)
	})
}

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
