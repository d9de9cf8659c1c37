package protocol

import (
	"bytes"
	"encoding/json"
)

// Encode returns the text of the WebSocket message.
func (m ServerMessage) Encode() []byte { return encodeMessage(m) }

// Encode returns the text of the WebSocket message.
func (m ClientMessage) Encode() []byte { return encodeMessage(m) }

// encodeMessage leaves <, > and & as they are. Escaped, each takes six bytes, and
// markup within MaxDataBytes would exceed MaxMessageBytes.
func encodeMessage(message any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(message); err != nil {
		// Every field is a string, an integer, a boolean or a composite of those.
		panic(err)
	}
	return bytes.TrimSuffix(text.Bytes(), []byte("\n"))
}
