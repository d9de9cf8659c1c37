package gatewaylink

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Client is the room's side of a Connection.
type Client interface {
	// HandleClose is called once, when the Connection closes for any cause.
	HandleClose()
	// GetRelayedBytes returns the size of all data messages that the room has released to its clients.
	GetRelayedBytes() int
}

// Connection is one client's signalling connection through a gateway.
type Connection struct {
	// Request has opened the connection at ArrivalTime. Both are constant.
	Request     *wire.Attach
	ArrivalTime eventloop.Time

	link   *Link
	client Client
	// record is nil until Bind.
	record   *roster.Record
	isClosed bool
	data     connectionData
}

// AddConnection opens the connection of request. The link must not be broken.
func (l *Link) AddConnection(request *wire.Attach, client Client) *Connection {
	c := &Connection{Request: request, ArrivalTime: l.links.config.Loop.Now(), link: l, client: client}
	l.connections.Put(request.AttachmentID, c)
	return c
}

// GetClient returns the Client of the open connection with id of the gateway at address, or nil.
func (s *Links) GetClient(address string, id uint64) Client {
	if link := s.Get(address); link != nil {
		if c := link.connections.Get(id); c != nil {
			return c.client
		}
	}
	return nil
}

// Bind makes the connection that of the member with record, which the caller keeps current.
func (c *Connection) Bind(record *roster.Record) { c.record = record }

// GetGatewayAddress returns the cluster address of the connection's gateway.
func (c *Connection) GetGatewayAddress() string { return c.link.address }

// IsClosed reports whether Close has been called.
func (c *Connection) IsClosed() bool { return c.isClosed }

// Close forgets the connection, and tells the gateway nothing.
func (c *Connection) Close() {
	if !c.isClosed {
		c.isClosed = true
		c.link.connections.Delete(c.Request.AttachmentID)
		c.client.HandleClose()
	}
}

// MayReceive reports whether the member's rights allow message. One without any right is told only about itself.
func (c *Connection) MayReceive(message *protocol.ServerMessage) bool {
	return c.record == nil || c.record.Rights.HasAny() || message.Roster == nil && message.Speakers == nil && message.Reactions == nil && message.Audience == nil
}

// Send sends message, if the member may receive it.
func (c *Connection) Send(message protocol.ServerMessage) {
	if c.MayReceive(&message) {
		c.SendDelivery(&wire.Delivery{Payload: message.Encode()})
	}
}

// SendFinal closes the client's connection after message.
func (c *Connection) SendFinal(message protocol.ServerMessage) {
	err := message.Error
	c.SendDelivery(&wire.Delivery{
		Payload: message.Encode(), IsFinal: true,
		AwaitsApplied:     err != nil && err.Code == protocol.ErrorLeft && err.LeaveReason != protocol.LeaveRosterLost,
		IsCapacityRefusal: err != nil && err.Code == protocol.ErrorNoCapacity,
	})
	c.Close()
}

// Refuse makes err fatal, and closes the client's connection with it.
func (c *Connection) Refuse(err *protocol.Error) {
	err.IsFatal = true
	c.SendFinal(protocol.ServerMessage{Error: err})
}

// SendDelivery addresses delivery to this connection. The caller has checked MayReceive.
func (c *Connection) SendDelivery(delivery *wire.Delivery) {
	if !c.isClosed {
		delivery.AttachmentIDs = []uint64{c.Request.AttachmentID}
		c.link.sendEnvelope(&wire.Envelope{Delivery: delivery})
	}
}

// SendAttached addresses attached to this connection. It omits the part of a snapshot that the gateway holds.
func (c *Connection) SendAttached(attached wire.Attached) {
	attached.AttachmentID = c.Request.AttachmentID
	if attached.Snapshot != nil {
		var parts []wire.SnapshotPart
		parts, attached.Snapshot = c.link.encodeSnapshot(attached.Joined.Room, attached.Snapshot).SplitText()
		for index := range parts {
			c.link.sendEnvelope(&wire.Envelope{SnapshotPart: &parts[index]})
		}
	}
	c.link.sendEnvelope(&wire.Envelope{Attached: &attached})
}

// SendReplacement addresses replacement to this connection.
func (c *Connection) SendReplacement(replacement wire.Replacement) {
	replacement.AttachmentID = c.Request.AttachmentID
	c.link.sendEnvelope(&wire.Envelope{Replacement: &replacement})
}

// Broadcast encodes message once, and sends one Delivery to each gateway of recipients, which are open.
func Broadcast(recipients []*Connection, message protocol.ServerMessage, cursor wire.Cursor) {
	deliveries := map[*Link]*wire.Delivery{}
	var links []*Link
	var payload []byte
	for _, c := range recipients {
		if !c.MayReceive(&message) {
			continue
		}
		if payload == nil {
			payload = message.Encode()
		}
		delivery := deliveries[c.link]
		if delivery == nil {
			delivery = &wire.Delivery{Payload: payload, Cursor: cursor}
			deliveries[c.link], links = delivery, append(links, c.link)
		}
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, c.Request.AttachmentID)
	}
	for _, link := range links {
		link.sendEnvelope(&wire.Envelope{Delivery: deliveries[link]})
	}
}
