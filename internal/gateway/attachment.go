package gateway

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// attachment binds a Connection to the owner of its room, or to that of its member's section. It implements routeUser.
type attachment struct {
	connection *Connection
	// route is nil before the first message.
	route *route
	// state is what the next Attach says. Its AttachmentID is 0 while none is outstanding or accepted.
	state      wire.Attach
	isAttached bool
	// servedEpoch is that of the owner that last accepted the attachment.
	servedEpoch profile.Epoch
	// servedTime is on the monitor's running clock.
	servedTime eventloop.Time
}

func (a *attachment) hasMedia() bool { return a == a.connection.media }

func (a *attachment) hasLostMedia() bool {
	c := a.connection
	return c.isMediaSilent || c.gateway.loop.Now().Sub(c.silenceTime) < silenceLifetime || a.isRejoinStalled()
}

// isRejoinStalled relies on the pings that a client repeats for as long as its rejoin lasts.
func (a *attachment) isRejoinStalled() bool {
	c := a.connection
	return c.rejoin != nil && a.route.link != nil && a.route.link.peer.GetDelay() >= stalledRejoinTimeout &&
		c.gateway.monitor.GetRunningTime().Sub(c.inputTime) < silenceLifetime
}

func (a *attachment) isAdmitted() bool { return a.state.Member.ID != 0 }

func (a *attachment) refuse(err *protocol.Error) { a.connection.refuse(err) }

func (a *attachment) attach() {
	g, state, owner := a.connection.gateway, &a.state, a.route.owner
	// The client must get Joined from the room's owner before any message of its section.
	if a != &a.connection.attachment {
		if a.connection.servedEpoch == 0 {
			return
		}
		a.route.sendRoomOwner(a.connection.route)
	}
	if state.AttachmentID != 0 {
		return
	}
	state.IsSessionLost = state.IsSessionLost || owner.Epoch < a.servedEpoch
	state.SupportsSections = a.isAdmitted() || !slices.ContainsFunc(g.linkList, (*nodeLink).lacksSections)
	state.AttachmentID, state.LinkID, state.Epoch = g.allocateID(), a.route.link.peer.LinkID, owner.Epoch
	g.attachments[state.AttachmentID] = a
	a.route.link.send(&wire.Envelope{Attach: new(*state)})
}

func (a *attachment) detach() {
	if a.state.AttachmentID == 0 {
		return
	}
	// A node drops the attachments of a replaced link by itself.
	if link := a.route.link; link.peer.LinkID == a.state.LinkID {
		detach := &wire.Detach{AttachmentID: a.state.AttachmentID, IsRerouted: !a.connection.isClosed}
		link.send(&wire.Envelope{Detach: detach})
	}
	delete(a.connection.gateway.attachments, a.state.AttachmentID)
	a.state.AttachmentID, a.isAttached = 0, false
}

func (a *attachment) sendRequest(message protocol.ClientMessage) {
	if a.isAttached && message != (protocol.ClientMessage{}) {
		a.route.link.send(&wire.Envelope{Request: &wire.Request{AttachmentID: a.state.AttachmentID, Message: message}})
	}
}

func (a *attachment) handleAttached(attached *wire.Attached) {
	c := a.connection
	a.isAttached, a.servedEpoch, a.servedTime = true, a.state.Epoch, c.gateway.monitor.GetRunningTime()
	if a == &c.attachment {
		c.handleJoined(attached.Joined, attached.Section)
	}
	if !a.hasMedia() {
		return
	}
	c.isMediaSilent, c.answerTime = false, c.gateway.loop.Now()
	a.sendRequest(protocol.ClientMessage{Answer: c.lastAnswer})
	if a != &c.attachment {
		a.sendRequest(protocol.ClientMessage{Subscribe: c.subscription})
		a.sendRequest(protocol.ClientMessage{Rejoin: c.rejoin})
	}
}

// checkOwner runs at each tick, and returns the reason for which the client should try another gateway, or nil.
func (a *attachment) checkOwner(runningTime eventloop.Time) *protocol.Error {
	c, g := a.connection, a.connection.gateway
	if a.isAttached && a.route.isUsable() {
		a.servedTime = runningTime
		if a.hasMedia() && g.loop.Now().Sub(c.answerTime) > answerRetention {
			c.lastAnswer = nil
		}
	}
	// A lookup and a commit take longer between distant zones, and another gateway would be no faster.
	waitTime := runningTime.Sub(a.servedTime) - 2*locateRoundTrips*g.monitor.GetMaxRoundTrip()
	// A client without media waits half as long, since its rejoin has 5 s in all.
	ownerWaitTime := waitTime
	if a.hasLostMedia() || c.rejoin != nil {
		ownerWaitTime += runningTime.Sub(a.servedTime)
	}
	switch {
	case a.route == nil:
	case runningTime.Sub(max(a.servedTime, g.replyTime)) >= isolationTimeout:
		return newUnavailable("this gateway reaches no forwarding node")
	case a.isAttached && a.hasMedia() && c.lastAnswer != nil && a.route.link.peer.GetDelay() >= answerTimeout:
		return newUnavailable(fmt.Sprintf("the answer did not reach the room's owner within %s", answerTimeout))
	case !a.route.isUsable() && ownerWaitTime >= ownerTimeout:
		return newUnavailable("no owner of the room was reached in time; a node or the store is unreachable")
	case waitTime >= commitTimeout:
		return newUnavailable(fmt.Sprintf(
			"the room's owner could not commit for %s; the store is unreachable or overloaded", commitTimeout))
	}
	return nil
}
