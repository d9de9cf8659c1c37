package gateway

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// reactionUnits is the cost of a reaction in Connection.reactionLimiter.
const reactionUnits = int(wire.UnitsPerSecond * protocol.ReactionInterval / time.Second)

// relayReaction passes message on, or returns a refusal that leaves the connection open.
func (c *Connection) relayReaction(message protocol.ClientMessage, units int) *protocol.Error {
	if c.reactionLimiter.ChargeUnits(c.gateway.loop.Now(), reactionUnits, protocol.MaxReactionBurst*reactionUnits) != nil {
		text := fmt.Sprintf("reactions exceed one each %s with bursts of %d", protocol.ReactionInterval, protocol.MaxReactionBurst)
		return &protocol.Error{Code: protocol.ErrorRateLimited, Message: text}
	}
	c.relayMessage(message, units)
	return nil
}
