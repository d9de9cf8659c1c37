package connection

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// InputTimeout exceeds the interval of a receiver's feedback, except on the slowest uplinks.
	InputTimeout = 150 * time.Millisecond
	// offlineTicks (700 ms) exceeds the 400 ms between packets of a silent microphone.
	// It also exceeds a takeover, so that an owner that receives nothing is replaced before it reports its clients.
	offlineTicks = 14
	// overdueTicks (400 ms) exceeds the 250 ms between Chromium's feedback packets at a low bitrate.
	overdueTicks = 8
	// returnPeriod is how long after an outage a client's video may still be missing because of it.
	returnPeriod = 10 * time.Second
)

// Presence notices that a client's link is out, so that nobody waits for it after a takeover.
type Presence struct {
	// SilentTicks counts the ticks without a packet, and UnacknowledgedTicks those without
	// feedback that is owed. Unlike time, they stop while this node is stalled.
	SilentTicks, UnacknowledgedTicks int
	// IsOffline means that the client sends nothing, and IsUnreachable that either direction is out.
	IsOffline, IsUnreachable bool
	// WasCameraSilent holds the replica's state until the camera is published.
	WasCameraSilent bool
	HasInput        bool
	// InputTime is when the latest packet of the client was handled.
	InputTime eventloop.Time
	// ReturnTime is when the client last stopped being offline, or 0.
	ReturnTime eventloop.Time
}

// HasJustReturned reports whether the client's latest outage has ended within returnPeriod.
func (p *Presence) HasJustReturned(now eventloop.Time) bool {
	return p.ReturnTime != 0 && now.Sub(p.ReturnTime) < returnPeriod
}

// IsFeedbackOverdue reports whether the client has left packets unacknowledged for longer than any healthy one.
func (p *Presence) IsFeedbackOverdue() bool { return p.UnacknowledgedTicks > overdueTicks }

// RecordInput records a packet from the client, and reports whether it is the first.
func (s *State) RecordInput() (isFirst bool) {
	now, arrivalTime := s.Worker.Loop.Now(), s.Worker.Loop.GetArrivalTime()
	s.Presence.SilentTicks, s.Presence.InputTime, s.Worker.InputTime = 0, now, now
	s.FirstArrivalTime, s.ArrivalTime = cmp.Or(s.FirstArrivalTime, arrivalTime), arrivalTime
	isFirst, s.Presence.HasInput = !s.Presence.HasInput, true
	return isFirst
}

// UpdatePresence counts a tick of a connected client, and reports whether IsOffline or IsUnreachable has changed.
func (p *Presence) UpdatePresence(now eventloop.Time, owesFeedback, hasMicrophone bool) (hasChanged bool) {
	p.SilentTicks++
	if owesFeedback {
		p.UnacknowledgedTicks++
	}
	isOffline := p.SilentTicks > offlineTicks && (p.IsOffline || owesFeedback || hasMicrophone)
	isUnreachable := isOffline || p.UnacknowledgedTicks > offlineTicks
	if p.IsOffline && !isOffline {
		p.ReturnTime = now
	}
	hasChanged = isOffline != p.IsOffline || isUnreachable != p.IsUnreachable
	p.IsOffline, p.IsUnreachable = isOffline, isUnreachable
	return hasChanged
}
