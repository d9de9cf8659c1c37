package protocol

import "encoding/base64"

// The WebSocket subprotocols of an early join, which is a Join inside the upgrade request. It saves one round trip.
const (
	// SubprotocolPlain comes first, for a proxy that selects the first subprotocol without passing the list on.
	SubprotocolPlain = "steadycall"
	// SubprotocolEarlyJoin is selected by a gateway that has taken the Join. Otherwise the client sends it as a message.
	SubprotocolEarlyJoin = "steadycall.early-join"
)

// EncodeEarlyJoin returns the subprotocols that carry text, an encoded Join.
func EncodeEarlyJoin(text []byte) []string {
	return []string{SubprotocolPlain, SubprotocolEarlyJoin, base64.RawURLEncoding.EncodeToString(text)}
}

// DecodeEarlyJoin is the inverse of EncodeEarlyJoin. It returns nil for any other subprotocols.
func DecodeEarlyJoin(subprotocols []string) []byte {
	if len(subprotocols) != 3 || subprotocols[1] != SubprotocolEarlyJoin {
		return nil
	}
	text, err := base64.RawURLEncoding.DecodeString(subprotocols[2])
	if err != nil {
		return nil
	}
	return text
}
