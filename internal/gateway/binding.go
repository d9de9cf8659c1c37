package gateway

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// binding attaches a connection to the successive owners of one route.
type binding struct {
	route *route
	// attachmentID is 0 while no Attach is outstanding or accepted. linkID and epoch are those of the latest.
	attachmentID, linkID uint64
	epoch                profile.Epoch
	isAttached           bool
	// servedEpoch is that of the owner that last accepted the connection.
	servedEpoch profile.Epoch
	// servedTime is on the monitor's running clock.
	servedTime eventloop.RunningTime
}

func (c *Connection) sendAttach(b *binding) {
	if b == c.getMediaBinding() {
		c.state.IsSessionLost = c.state.IsSessionLost || b.route.owner.Epoch < b.servedEpoch
	}
	isRedirected := b.epoch != 0 && b.epoch != b.route.owner.Epoch
	b.attachmentID, b.linkID, b.epoch = c.gateway.allocateID(), b.route.link.peer.LinkID, b.route.owner.Epoch
	c.gateway.attachments[b.attachmentID] = c
	attach := c.state
	attach.Room, attach.AttachmentID, attach.LinkID, attach.Epoch = b.route.room, b.attachmentID, b.linkID, b.epoch
	attach.SizeHint, attach.IsRedirected = b.route.sizeHint, isRedirected
	attach.IsMediaSilent, attach.AcceptsBeacon, attach.AcceptsFallback = c.isMediaSilent, c.acceptsBeacon, c.acceptsFallback
	attach.IsReattachment, attach.IsEarly = c.hasSentJoined, c.earlyRequestID != "" && !c.isAdmitted()
	b.route.link.send(&wire.Envelope{Attach: &attach})
}

func (c *Connection) sendDetach(b *binding) {
	if b.attachmentID == 0 {
		return
	}
	// A node drops the attachments of a replaced link by itself.
	if link := b.route.link; link.peer.LinkID == b.linkID {
		link.send(&wire.Envelope{Detach: &wire.Detach{AttachmentID: b.attachmentID}})
	}
	delete(c.gateway.attachments, b.attachmentID)
	b.attachmentID, b.isAttached = 0, false
}

func (b *binding) markServed(g *Gateway) {
	b.isAttached, b.servedEpoch, b.servedTime = true, b.epoch, g.monitor.GetRunningTime()
}

func (b *binding) isServed() bool { return b.isAttached && b.route.isUsable() }

// sendRequest drops message while no owner is attached.
func (b *binding) sendRequest(message protocol.ClientMessage, units int) {
	if b.isAttached {
		b.route.link.send(&wire.Envelope{Request: &wire.Request{AttachmentID: b.attachmentID, Message: message, Units: units}})
	}
}
