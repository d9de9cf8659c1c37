package audio

import (
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// DelayHoldTime is how long a lower audio delay must last to be reported. A lower value costs more Slots messages near transmit.MinRepairedLoss.
const DelayHoldTime = 2 * time.Second

// Delays holds the jitter buffer delay that keeps each audio slot in sync with the video. A browser finds it itself,
// but only slowly and for a paired slot, and it keeps the last one once that video has stopped.
type Delays struct {
	reported [profile.AudioSlotCount]time.Duration
	// matchTime is when the reported delays were last the current ones.
	matchTime eventloop.Time
}

// PollChange takes the current delays, and reports whether the client must be told.
// A rise is told at once, before the browser adds a delay of its own.
func (d *Delays) PollChange(now eventloop.Time, current [profile.AudioSlotCount]time.Duration) bool {
	isDue := now.Sub(d.matchTime) >= DelayHoldTime
	for index, delay := range current {
		isDue = isDue || delay > d.reported[index]
	}
	isChanged := isDue && current != d.reported
	if isChanged || current == d.reported {
		d.reported, d.matchTime = current, now
	}
	return isChanged
}

// ListMillis returns the reported delays, or nil if all are 0.
func (d *Delays) ListMillis() (millis []int64) {
	if d.reported == [profile.AudioSlotCount]time.Duration{} {
		return nil
	}
	for _, delay := range d.reported {
		millis = append(millis, delay.Milliseconds())
	}
	return millis
}
