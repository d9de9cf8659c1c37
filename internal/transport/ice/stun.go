package ice

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"github.com/pion/stun/v4"
)

// libwebrtc's attributes for renomination, and for the ID and cost of the sender's network.
const (
	attributeNomination  stun.AttrType = 0xC001
	attributeNetworkInfo stun.AttrType = 0xC057
)

// TransactionID matches a STUN response to its request.
type TransactionID [stun.TransactionIDSize]byte

// NewTransactionID returns a random TransactionID.
func NewTransactionID(random *rand.Rand) (id TransactionID) {
	binary.BigEndian.PutUint64(id[:], random.Uint64())
	binary.BigEndian.PutUint32(id[8:], random.Uint32())
	return id
}

// MessageKind is the class of a STUN Binding message.
type MessageKind uint8

// The kinds of Message.
const (
	MessageRequest MessageKind = iota
	MessageResponse
	// MessageOther is an error response or an indication.
	MessageOther
)

// Message is a decoded STUN Binding message. Its slices alias the Codec.
type Message struct {
	Kind          MessageKind
	TransactionID TransactionID
	// LocalUsername and RemoteUsername are the fragments of a request's
	// receiver and sender.
	LocalUsername  []byte
	RemoteUsername []byte
	UseCandidate   bool
	// Nomination is 0 if the attribute is absent.
	Nomination uint32
	// NetworkID tells apart the interfaces and address families of a Chromium client. It is 0 for other clients.
	NetworkID uint16
}

// Request describes an outgoing connectivity check.
type Request struct {
	TransactionID  TransactionID
	LocalUsername  string
	RemoteUsername string
	RemotePassword string
	Priority       uint32
	IsControlling  bool
	// Nomination, unless 0, adds USE-CANDIDATE and NOMINATION.
	Nomination uint32
}

// Codec encodes and decodes STUN messages in reused buffers. The zero value is
// ready. An encoded message is valid until the next encode, a decoded one until the next Decode.
type Codec struct {
	inbound, outbound stun.Message
	scratch           []byte
}

var errUsername = errors.New("STUN request has no USERNAME of the form local:remote")

// Decode parses a Binding message. Call Verify before trusting it.
func (c *Codec) Decode(packet []byte) (Message, error) {
	if err := stun.Decode(packet, &c.inbound); err != nil {
		return Message{}, fmt.Errorf("decode STUN message: %w", err)
	}
	message := Message{Kind: MessageOther, TransactionID: c.inbound.TransactionID}
	switch c.inbound.Type {
	case stun.BindingSuccess:
		message.Kind = MessageResponse
	case stun.BindingRequest:
		message.Kind = MessageRequest
		username, _ := c.inbound.Attributes.Get(stun.AttrUsername)
		var hasSeparator bool
		message.LocalUsername, message.RemoteUsername, hasSeparator = bytes.Cut(username.Value, []byte{':'})
		if !hasSeparator {
			return Message{}, errUsername
		}
		message.UseCandidate = c.inbound.Contains(stun.AttrUseCandidate)
		if nomination, _ := c.inbound.Attributes.Get(attributeNomination); len(nomination.Value) == 4 {
			message.Nomination = binary.BigEndian.Uint32(nomination.Value)
		}
		if network, _ := c.inbound.Attributes.Get(attributeNetworkInfo); len(network.Value) == 4 {
			message.NetworkID = binary.BigEndian.Uint16(network.Value)
		}
	}
	return message, nil
}

// Verify reports whether the last decoded message was signed with password:
// the local password for a request, the remote password for a response.
func (c *Codec) Verify(password string) bool {
	c.scratch = append(c.scratch[:0], password...)
	return stun.MessageIntegrity(c.scratch).Check(&c.inbound) == nil
}

// EncodeRequest returns a signed Binding request.
func (c *Codec) EncodeRequest(request Request) []byte {
	c.startMessage(stun.BindingRequest, request.TransactionID)
	c.scratch = append(append(append(c.scratch[:0], request.RemoteUsername...), ':'), request.LocalUsername...)
	c.outbound.Add(stun.AttrUsername, c.scratch)
	c.outbound.Add(stun.AttrPriority, binary.BigEndian.AppendUint32(c.scratch[:0], request.Priority))
	// The roles are fixed by who offers, so the tie-breaker only has to agree with them.
	role, tieBreaker := stun.AttrICEControlled, uint64(1)
	if request.IsControlling {
		role, tieBreaker = stun.AttrICEControlling, ^uint64(0)
	}
	c.outbound.Add(role, binary.BigEndian.AppendUint64(c.scratch[:0], tieBreaker))
	if request.Nomination != 0 {
		c.outbound.Add(stun.AttrUseCandidate, nil)
		c.outbound.Add(attributeNomination, binary.BigEndian.AppendUint32(c.scratch[:0], request.Nomination))
	}
	return c.finishMessage(request.RemotePassword)
}

// EncodeResponse returns the signed success response to a request from source.
func (c *Codec) EncodeResponse(id TransactionID, source netip.AddrPort, localPassword string) []byte {
	c.startMessage(stun.BindingSuccess, id)
	ip := source.Addr().As16()
	_ = stun.XORMappedAddress{IP: ip[:], Port: int(source.Port())}.AddTo(&c.outbound) // Fails only for other IP lengths.
	return c.finishMessage(localPassword)
}

func (c *Codec) startMessage(messageType stun.MessageType, id TransactionID) {
	c.outbound.Reset()
	c.outbound.Type, c.outbound.TransactionID = messageType, id
	c.outbound.WriteHeader()
}

func (c *Codec) finishMessage(password string) []byte {
	c.scratch = append(c.scratch[:0], password...)
	_ = stun.MessageIntegrity(c.scratch).AddTo(&c.outbound) // Fails only after a FINGERPRINT.
	_ = stun.Fingerprint.AddTo(&c.outbound)                 // Never fails.
	return c.outbound.Raw
}
