package protocol

import "github.com/goccy/go-json"

// Encode returns the text of the WebSocket message.
func (m ServerMessage) Encode() []byte { return encodeMessage(&m) }

// Encode returns the text of the WebSocket message.
func (m ClientMessage) Encode() []byte { return encodeMessage(&m) }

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
