package gateway

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// An early join has left its client before the connection opened, so the client may since have given that connection
// up. Until the client repeats the join on it, the join may add a member, and displaces no member and no connection.

// mustAwaitRepetition reports whether an early join with claims is ignored. Such a member gets this gateway's
// region, and its client may be about to choose a nearer gateway.
func (g *Gateway) mustAwaitRepetition(claims *protocol.AccessClaims) bool {
	return len(g.regions.names) > 1 && !slices.Contains(g.regions.names, claims.Region)
}

func (c *Connection) isJoinRepetition(join *protocol.Join) bool {
	return c.earlyRequestID != "" && join != nil && !join.IsEarly && join.RequestID == c.earlyRequestID
}

func (c *Connection) handleJoinRepetition() {
	replacement := c.heldReplacement
	c.earlyRequestID, c.heldReplacement = "", nil
	if replacement != nil && replacement.AttachmentID == c.attachmentID {
		c.route.link.send(&wire.Envelope{Replacement: replacement})
	}
}
