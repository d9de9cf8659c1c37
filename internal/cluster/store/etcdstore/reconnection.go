package etcdstore

import (
	"context"
	"errors"
	"math"
	"net"

	"github.com/curvato/steadycall/internal/platform/nameserver"
)

// anyConnection is a maxConnectionNumber that accepts every connection.
const anyConnection = math.MaxUint64

var errReconnected = errors.New("the connection is new, and the store may have lost data meanwhile")

// dialMember numbers the connections to all members in the order of their opening.
func (s *selector) dialMember(ctx context.Context, member *endpoint) (net.Conn, error) {
	connection, err := nameserver.Dial(ctx, new(net.Dialer), member.address)
	if err == nil {
		member.connectionNumber.Store(s.connectionCount.Add(1))
	}
	return connection, err
}

// connectionCheck fails a request in place of sending it over a connection after maxConnectionNumber.
// gRPC reconnects silently, and a credential is its only hook between the choice of a connection and the sending.
type connectionCheck struct {
	member              *endpoint
	maxConnectionNumber uint64
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (c connectionCheck) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if c.member.connectionNumber.Load() > c.maxConnectionNumber {
		return nil, errReconnected
	}
	return nil, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (connectionCheck) RequireTransportSecurity() bool { return false }

// allowOpenConnections lets later writes use the connections that exist now. It
// runs on the caller's loop, just before the caller learns of an interruption.
func (c *Client) allowOpenConnections() {
	count := c.selector.connectionCount.Load()
	if c.maxConnectionNumber.Swap(count) != count {
		// The writes that are already queued keep the previous limit.
		c.writes.Store(c.newWriteBatcher(count))
	}
}
