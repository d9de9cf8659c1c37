package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

// deafTime exceeds the interval of a receiver's feedback, except on the slowest uplinks.
const deafTime = 150 * time.Millisecond

// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
const offlineTicks = 14

// presence notices that a client's link is out. Its tiles then pause, and a new owner does not wait for it.
type presence struct {
	// silentTicks counts the ticks without a packet. Unlike time, it stops while this node is stalled.
	silentTicks int
	isOffline   bool
	// wasCameraSilent holds the replica's state until the camera is published.
	wasCameraSilent bool
}

// noteInput records a packet from the client.
func (p *Participant) noteInput() {
	p.presence.silentTicks, p.engine.inputTime = 0, p.engine.loop.Now()
}

// isDeaf reports whether the worker receives nothing. What video it still has is stale, and would delay the clients' watchdogs.
func (e *Engine) isDeaf(now eventloop.Time) bool { return now.Sub(e.inputTime) > deafTime }

func (p *Participant) updatePresence() {
	state := &p.presence
	if !p.isConnected {
		return
	}
	state.silentTicks++
	owesPackets := state.isOffline || p.uplink.microphone.isPublished || p.downlink.history.GetBytesInFlight() > 0
	if isOffline := state.silentTicks > offlineTicks && owesPackets; isOffline != state.isOffline {
		state.isOffline = isOffline
		p.uplink.relayState()
		p.output.HandleReplicaChange()
	}
}
