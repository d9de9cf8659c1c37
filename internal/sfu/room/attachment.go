package room

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// Attachment is one client connection.
type Attachment struct {
	gatewayAddress string
	request        *wire.Attach
	room           *Room
	// member is nil until the request is accepted.
	member      *Member
	handleClose func()
	isClosed    bool
	// rosterVersion is the latest change that the client has been sent.
	rosterVersion uint64
}

// NewAttachment registers a connection of the gateway at gatewayAddress. The caller then calls Start.
func (r *Room) NewAttachment(gatewayAddress string, request *wire.Attach, handleClose func()) *Attachment {
	a := &Attachment{gatewayAddress: gatewayAddress, request: request, room: r, handleClose: handleClose}
	r.attachments[a] = struct{}{}
	return a
}

// HandleRequest takes a message of the client.
func (a *Attachment) HandleRequest(message *protocol.ClientMessage) {
	if a.member != nil {
		a.member.handleRequest(message)
	}
}

// Close forgets the connection, without a message to the client.
func (a *Attachment) Close() {
	if a.isClosed {
		return
	}
	a.isClosed = true
	a.handleClose()
	delete(a.room.attachments, a)
	if a.member != nil {
		a.member.attachment, a.member.presenceTime = nil, a.room.owner.GetRunningTime()
	}
}

func (a *Attachment) sendMessage(message protocol.ServerMessage, cursor wire.Cursor) {
	a.sendDelivery(&wire.Delivery{Payload: message.Encode(), Cursor: cursor})
}

// sendFinal closes the client's connection after message.
func (a *Attachment) sendFinal(message protocol.ServerMessage) {
	a.sendDelivery(&wire.Delivery{Payload: message.Encode(), IsFinal: true})
	a.Close()
}

func (a *Attachment) sendRefusal(err *protocol.Error) {
	err.IsFatal = true
	a.sendFinal(protocol.ServerMessage{Error: err})
}

func (a *Attachment) sendDelivery(delivery *wire.Delivery) {
	if !a.isClosed {
		delivery.AttachmentIDs = []uint64{a.request.AttachmentID}
		a.room.owner.SendEnvelope(a.gatewayAddress, &wire.Envelope{Delivery: delivery})
	}
}

// BroadcastMessage sends message to every attached member.
func (r *Room) BroadcastMessage(message protocol.ServerMessage) {
	r.sendToMembers(r.members.ListValues(), message, wire.Cursor{})
}

// RedirectClients closes every member's connection, so that the client resumes at another gateway.
func (r *Room) RedirectClients(reason string) {
	for _, member := range r.members.ListValues() {
		if member.attachment != nil {
			member.attachment.sendRefusal(newUnavailableError(reason, redirectDelay))
		}
	}
}

// sendToMembers encodes message once, and sends one Delivery to each gateway of members.
func (r *Room) sendToMembers(members []*Member, message protocol.ServerMessage, cursor wire.Cursor) {
	deliveries := map[string]*wire.Delivery{}
	var addresses []string
	var payload []byte
	for _, member := range members {
		if member.attachment == nil {
			continue
		}
		if payload == nil {
			payload = message.Encode()
		}
		address := member.attachment.gatewayAddress
		delivery := deliveries[address]
		if delivery == nil {
			delivery = &wire.Delivery{Payload: payload, Cursor: cursor}
			deliveries[address] = delivery
			addresses = append(addresses, address)
		}
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, member.attachment.request.AttachmentID)
	}
	for _, address := range addresses {
		r.owner.SendEnvelope(address, &wire.Envelope{Delivery: deliveries[address]})
	}
}
