package sdk

import (
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// This file models the time that a browser spends on offers, for Config.GetApplyDelay.
// The JavaScript SDK applies only the m-lines that the room can fill; see web/sdk/section-filter.js.

// spareVideoCount is the number of further videos that each addition of slots covers.
const spareVideoCount = 2

// partialSectionCount is the m-lines that take as long as the step before the first ICE check. In Chromium that step
// took 35 ms, and a whole offer of 19 m-lines 110 ms.
const partialSectionCount = 5

// countSections returns the number of m-lines that cover the other members' videos, one that may
// start at any time, and spareCount more.
func (c *Client) countSections(spareCount int) int {
	videoCount := 1 + spareCount
	for index := range c.roster.members {
		member := &c.roster.members[index]
		for _, isPublished := range [...]bool{member.Publishing.Camera, member.Publishing.Screen} {
			if isPublished && member.ID != c.memberID {
				videoCount++
			}
		}
	}
	layout := profile.Layout{VideoSlots: c.config.VideoSlots, IsExtended: true}
	unusedSharpCount := max(layout.VideoSlots-videoCount-profile.AudioSlotCount, 0)
	unusedFallbackCount := max(layout.CountFallbackSlots()-videoCount-2, 0)
	return layout.CountSections() - unusedSharpCount - unusedFallbackCount
}

// addMissingSlots spends the time of another offer if the room has outgrown the session's m-lines.
func (c *Client) addMissingSlots() {
	if c.config.GetApplyDelay != nil && c.sectionCount > 0 && c.countSections(0) > c.sectionCount {
		c.sectionCount = c.countSections(spareVideoCount)
		c.startNegotiation()
	}
}

// schedulePartialAnswer lets ICE and DTLS run while a session's first offer is applied; see #startTransport in
// web/sdk/session.js. Handling that offer again then sends the whole answer.
func (c *Client) schedulePartialAnswer(offer *protocol.Offer) {
	if c.config.GetApplyDelay == nil || !offer.AllowsPartial || !offer.AllowsPassive {
		return
	}
	sendFirstSection := func(whole *protocol.Answer) {
		partial := *whole
		partial.SDP, _, _ = strings.Cut(whole.SDP, "m=video")
		c.sendAnswer(&partial)
	}
	c.applyEndTime = max(c.applyEndTime, c.loop.Now()).Add(c.config.GetApplyDelay(partialSectionCount))
	c.loop.NewTimer(func() {
		if !c.isClosed {
			c.handleOffer(offer, sendFirstSection)
		}
	}).SetAt(c.applyEndTime)
}

// startNegotiation delays the following media messages by the time of one offer.
func (c *Client) startNegotiation() {
	c.applyEndTime = max(c.applyEndTime, c.loop.Now()).Add(c.drawApplyDelay())
}

func (c *Client) drawApplyDelay() time.Duration {
	if c.config.GetApplyDelay == nil {
		return 0
	}
	return c.config.GetApplyDelay(c.sectionCount)
}
