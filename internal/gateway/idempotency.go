package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// RunWithIdempotencyKey calls start, whose request of the server API then counts as a repetition of any earlier one
// with the same key and parameters, at any gateway. An empty key makes it a new request.
func (g *Gateway) RunWithIdempotencyKey(key string, start func()) {
	g.idempotencyKey = key
	start()
	g.idempotencyKey = ""
}

// allocateCallID returns the ID by which a room recognizes the repetitions of a request with parameters.
func (g *Gateway) allocateCallID(parameters ...string) uint64 {
	if g.idempotencyKey == "" {
		return g.allocateID()
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", g.idempotencyKey, parameters))
	return binary.BigEndian.Uint64(digest[:])
}

// hasIdempotencyKey reports whether user is a request for which an absent room is created, in order to store its key.
func hasIdempotencyKey(user routeUser) bool {
	call, isCall := user.(*adminCall)
	return isCall && call.request.HasIdempotencyKey
}
