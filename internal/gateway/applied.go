package gateway

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// appliedTimeout is how long a connection stays open after ErrorLeft, for the client's Applied.
const appliedTimeout = 3 * time.Second

// awaitApplied ends the connection's part in the room, and closes it after the client's Applied or appliedTimeout.
func (c *Connection) awaitApplied() {
	c.leaveLink = c.route.link
	c.leaveRoute()
	c.timer.Stop()
	c.timer = c.gateway.loop.RunAfter(appliedTimeout, c.closeSocket)
}

// relayApplied drops applied while the room has no known owner. A member sends another after the next Joined.
func (c *Connection) relayApplied(applied *protocol.Applied) {
	link := c.leaveLink
	if c.route != nil {
		link = c.route.link
	}
	isOptional := c.optionalAppliedVersion != 0 && applied.RosterVersion <= c.optionalAppliedVersion && !applied.HasLeft
	if link == nil || !c.isAdmitted() || isOptional {
		return
	}
	relayed := &wire.Applied{Applied: *applied, Room: c.state.Room, MemberID: c.state.Member.ID, RequestID: c.state.Member.RequestID}
	if applied.IsConfirmed && c.state.WasConfirmed {
		relayed.TokenAttempt = c.state.TokenAttempt
	}
	link.send(&wire.Envelope{Applied: relayed})
	c.hasAppliedLeave = c.hasAppliedLeave || applied.HasLeft
	if c.hasAppliedLeave && c.leaveLink != nil {
		c.closeSocket()
	}
}
