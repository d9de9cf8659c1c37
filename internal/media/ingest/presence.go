package ingest

const (
	// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
	// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
	offlineTicks = 14
	// unreachableTicks (350 ms) exceeds the longest interval of feedback. An owner that is cut off from
	// its standby needs this long to notice a takeover, and a client that was left behind waits for that.
	unreachableTicks = 7
)

// presence notices that a client's link is out, so that nobody waits for it after a takeover.
type presence struct {
	// silentTicks counts the ticks without a packet, and unacknowledgedTicks those without
	// feedback that is owed. Unlike time, they stop while this node is stalled.
	silentTicks, unacknowledgedTicks int
	// isOffline means that the client sends nothing, and IsUnreachable that either direction is out.
	isOffline, IsUnreachable bool
	// wasCameraSilent holds the replica's state until the camera is published.
	wasCameraSilent bool
}

// HandleInput records a packet from the client.
func (p *presence) HandleInput() { p.silentTicks = 0 }

// HandleFeedback records that the client has acknowledged packets.
func (p *presence) HandleFeedback() { p.unacknowledgedTicks = 0 }

// UpdatePresence counts one tick of a connected session. owesFeedback means that packets are in flight to the client.
func (u *Uplink) UpdatePresence(owesFeedback bool) (hasChanged bool) {
	state := &u.Presence
	state.silentTicks++
	if owesFeedback {
		state.unacknowledgedTicks++
	}
	isOffline := state.silentTicks > offlineTicks && (state.isOffline || owesFeedback || u.Microphone.isPublished)
	isUnreachable := isOffline || state.unacknowledgedTicks > unreachableTicks
	hasChanged = isOffline != state.isOffline || isUnreachable != state.IsUnreachable
	state.isOffline, state.IsUnreachable = isOffline, isUnreachable
	return hasChanged
}
