package sdk

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/sdk/downlink"
	"github.com/curvato/steadycall/protocol"
)

// redialCooldown follows each further connection. In it an expected message causes no dial, so that a
// gateway that is slow from a burst of resumes gets no more of them.
const redialCooldown = 30 * time.Second

// expectMessage is called when a tile depends on the gateway's next message, and cannot wait for signallingTimeout.
// A gateway that sends nothing for probeInterval is pinged. If it remains silent, the client dials one other.
func (s *signalling) expectMessage() {
	if !s.isAttached || s.connections[0].expectationTimer.IsSet() {
		return
	}
	c, loop := s.connections[0], s.client.loop
	c.isProbed = false
	if s.attempt == 1 || loop.Now().Sub(s.dialTime) >= redialCooldown {
		c.expectationTimer.SetAfter(probeInterval)
	}
}

// handleMissingMessage runs while expectMessage has had no message.
func (c *gatewayConnection) handleMissingMessage() {
	s := c.signalling
	switch {
	case len(s.connections) > 1:
	case !c.isProbed:
		c.isProbed = true
		c.expectationTimer.SetAfter(max(replyTimeout, s.attachDuration))
		s.probeUnlessSilent()
	case !s.isBacklogged():
		s.dialGateway()
	}
}

// checkTileListing expects a Slots message if the latest one does not list the tile of keyframe as playing in its slot.
func (c *Client) checkTileListing(keyframe *downlink.VideoFrame) {
	if !slices.ContainsFunc(c.supervisor.tiles, func(tile protocol.TileState) bool {
		hasSlot := tile.Slot == keyframe.Slot || tile.FallbackSlot != 0 && tile.FallbackSlot == keyframe.Slot
		return hasSlot && tile.MemberID == keyframe.MemberID && tile.Paused == ""
	}) {
		c.signalling.expectMessage()
	}
}
