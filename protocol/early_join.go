package protocol

import (
	"encoding/base64"
	"strings"
)

// The WebSocket subprotocols that carry an early Join inside the upgrade request, which saves one round trip.
const (
	// Subprotocol is the one that a gateway selects. A browser fails a connection on which none of its list is selected.
	Subprotocol = "steadycall"
	// earlyJoinPrefix precedes the message in unpadded base64url.
	earlyJoinPrefix = Subprotocol + ".join."
	// MaxEarlyJoinBytes keeps the header far below the limits of proxies. A larger message is only sent as usual.
	MaxEarlyJoinBytes = 1536
)

// ToEarlyJoin returns the copy of m that may precede it inside the upgrade request, or nil. Only a first attempt
// has one, so that a proxy which removes the subprotocols fails no later one.
func (m *ClientMessage) ToEarlyJoin() *ClientMessage {
	if m.Join == nil || m.Join.Attempt != 1 || m.Join.IsEarly {
		return nil
	}
	early := &ClientMessage{Join: new(*m.Join)}
	if early.Join.IsEarly = true; len(early.Encode()) > MaxEarlyJoinBytes {
		return nil
	}
	return early
}

// EncodeEarlyJoin returns the subprotocols that carry message.ToEarlyJoin(), or nil if that is nil.
func EncodeEarlyJoin(message *ClientMessage) []string {
	early := message.ToEarlyJoin()
	if early == nil {
		return nil
	}
	return []string{Subprotocol, earlyJoinPrefix + base64.RawURLEncoding.EncodeToString(early.Encode())}
}

// DecodeEarlyJoin returns the text of the message in a Sec-WebSocket-Protocol header, or nil if it has none.
func DecodeEarlyJoin(header string) []byte {
	for subprotocol := range strings.SplitSeq(header, ",") {
		if encoded, isJoin := strings.CutPrefix(strings.TrimSpace(subprotocol), earlyJoinPrefix); isJoin {
			if text, err := base64.RawURLEncoding.DecodeString(encoded); err == nil {
				return text
			}
		}
	}
	return nil
}
