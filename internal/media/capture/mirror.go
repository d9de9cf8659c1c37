package capture

import (
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
)

// Code encodes or decodes the clock, whose offset then relates the sender to the decoder's node.
func (c *SenderClock) Code(coder *coding.Coder) {
	if coder.CodeFlags(&c.IsOffset); c.IsOffset {
		coder.CodeOffset(&c.Offset)
	}
	coding.CodeInteger(coder, &c.Correction)
}

// Follow takes a copy of the original's state from another node. A new owner of the sender starts with a later
// offset, under which an old keyframe would seem new, so the offset only creeps upwards.
func (c *SenderClock) Follow(original SenderClock) {
	const maxCreep = time.Millisecond
	switch {
	case !original.IsOffset:
	case c.IsOffset && c.Correction == original.Correction && original.Offset-c.Offset <= maxOffsetRise:
		c.Offset = min(original.Offset, c.Offset+maxCreep)
	default:
		*c = original
	}
}

// Code encodes or decodes the clock, without Sender and Rate.
func (c *Clock) Code(coder *coding.Coder) {
	const maxTimestamp = 1 << 48
	if coder.CodeFlags(&c.HasReport, &c.IsInherited); c.HasReport {
		coding.CodeInteger(coder, &c.AnchorTime)
	} else {
		coder.CodeTime(&c.AnchorTime)
	}
	coder.CodeTime(&c.timestampTime)
	highest := c.Timestamps.GetHighest()
	for _, timestamp := range [...]*int64{&highest, &c.AnchorTimestamp, &c.FirstReportedTimestamp} {
		coding.CodeBounded(coder, timestamp, maxTimestamp)
	}
	if coder.IsDecoding() {
		c.Timestamps.Advance(highest)
	}
}

// Follow takes a copy of the original's state. It keeps its own count of the timestamps' wraps, and a report that the
// original lacks, since the original starts anew at each takeover.
func (c *Clock) Follow(original Clock) {
	const period = 1 << 32
	highest := original.Timestamps.GetHighest()
	if c.HasReport && !original.HasReport || highest == 0 && c.Timestamps.GetHighest() != 0 {
		return
	}
	if own := c.Timestamps.GetHighest(); own != 0 {
		shift := (own - highest + period/2) &^ (period - 1)
		original.Timestamps.Advance(shift)
		original.AnchorTimestamp += shift
		if original.FirstReportedTimestamp += shift; c.HasReport {
			original.FirstReportedTimestamp = c.FirstReportedTimestamp
		}
	}
	original.Sender, original.Rate = c.Sender, c.Rate
	*c = original
}
