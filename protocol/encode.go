package protocol

import (
	"bytes"
	"slices"

	"github.com/goccy/go-json"
)

// Encode returns the text of the WebSocket message.
func (m ServerMessage) Encode() []byte { return encodeMessage(&m) }

// Encode returns the text of the WebSocket message.
func (m ClientMessage) Encode() []byte { return encodeMessage(&m) }

// EncodeMembers returns a roster for Joined.EncodeWithMembers, so that any number of messages can share it.
func EncodeMembers(members []Member) []byte { return encodeMessage(members) }

// AppendMember returns a copy of members, which is from EncodeMembers, with member as its last element.
func AppendMember(members []byte, member *Member) []byte {
	separator := []byte(",")
	if len(members) == len("[]") {
		separator = nil
	}
	return slices.Concat(members[:len(members)-1], separator, encodeMessage(member), []byte("]"))
}

// EncodeWithMembers returns the text of the WebSocket message. members replaces j.Members, unless it is nil.
func (j Joined) EncodeWithMembers(members []byte) []byte {
	if members == nil {
		return ServerMessage{Joined: &j}.Encode()
	}
	j.Members = nil
	text, end := ServerMessage{Joined: &j}.Encode(), []byte("}}")
	return slices.Concat(bytes.TrimSuffix(text, end), []byte(`,"members":`), members, end)
}

// Encode returns an element for EncodeRosterMessage.
func (c RosterChange) Encode() []byte { return encodeMessage(&c) }

// EncodeRosterMessage returns the text of the WebSocket message that has the encoded changes.
func EncodeRosterMessage(changes [][]byte) []byte {
	return slices.Concat([]byte(`{"roster":{"changes":[`), bytes.Join(changes, []byte(",")), []byte("]}}"))
}

// encodeMessage leaves <, > and & as they are. Escaped, each takes six bytes, and
// markup within MaxDataBytes would exceed MaxMessageBytes. The library encodes
// an offer in a quarter of the time of encoding/json.
func encodeMessage(message any) []byte {
	text, err := json.MarshalWithOption(message, json.DisableHTMLEscape())
	if err != nil {
		// Every field is a string, an integer, a boolean or a composite of those.
		panic(err)
	}
	return text
}

// DecodeServerMessage is the inverse of ServerMessage.Encode. It ignores unknown fields.
func DecodeServerMessage(text []byte) (*ServerMessage, error) {
	message := &ServerMessage{}
	return message, json.Unmarshal(text, message)
}
