package gateway

import (
	"fmt"

	"github.com/curvato/steadycall/protocol"
)

const (
	// DefaultMaxConnections is the default of Config.MaxConnections.
	DefaultMaxConnections = 50_000
	// Up to a quarter of Config.MaxConnections, and at least minUnauthenticatedLimit, may be waiting for their
	// first message. A lower limit closes some of the connections that arrive together from a failed gateway.
	minUnauthenticatedLimit = 1024
	fullRetryMillis         = 1000
)

func getUnauthenticatedLimit(maxConnections int) int {
	return max(minUnauthenticatedLimit, maxConnections/4)
}

// admitJoin returns nil if the gateway has capacity for a new member. A resume needs no admission:
// a member has one connection at a time, and would lose its call without it.
func (g *Gateway) admitJoin() *protocol.Error {
	if g.authenticatedCount < g.config.MaxConnections {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorNoCapacity, IsFatal: true, RetryAfterMillis: fullRetryMillis,
		Message: fmt.Sprintf("the gateway is at its limit of %d connections", g.config.MaxConnections),
	}
}
