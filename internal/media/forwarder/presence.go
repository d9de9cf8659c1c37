package forwarder

// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
const offlineTicks = 14

// presence notices that a client's link is out. Its tiles then pause, and a new owner does not wait for it.
type presence struct {
	// silentTicks counts the ticks without a packet. Unlike time, it stops while this node is stalled.
	silentTicks int
	isOffline   bool
}

func (p *Participant) updatePresence() {
	state := &p.presence
	if !p.isConnected {
		return
	}
	state.silentTicks++
	owesPackets := state.isOffline || p.uplink.microphone.isPublished || p.downlink.history.GetBytesInFlight() > 0
	if isOffline := state.silentTicks > offlineTicks && owesPackets; isOffline != state.isOffline {
		state.isOffline = isOffline
		p.output.HandleReplicaChange()
	}
}
