package protocol

import "encoding/json"

// Encode returns the text of the WebSocket message.
func (m ServerMessage) Encode() []byte {
	encoded, err := json.Marshal(m)
	if err != nil {
		// Every field is a string, an integer, a boolean or a composite of those.
		panic(err)
	}
	return encoded
}
