package activity

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// periodLifetime is how long a period that has ended is reported. A recorder whose link is out for longer lists it as a gap.
	periodLifetime = 1500 * time.Millisecond
	// minPause between two audio frames is the jitter of their capture times.
	minPause = 5 * time.Millisecond
	// MaxInputGap exceeds the 400 ms between the packets of a silent microphone. A sender that is not heard for
	// longer may have discarded media without numbering it.
	MaxInputGap = 500 * time.Millisecond
	// maxFrameInterval is the longest between two pictures that never needs a proof.
	maxFrameInterval = 200 * time.Millisecond
)

// Tracker collects the periods of one source. Its zero value has none.
type Tracker struct {
	ended []endedPeriod
	// open is the period that can still grow. Its Start is 0 if there is none.
	open Period
	// frameEnd is the end of the latest frame, or 0.
	frameEnd eventloop.Time
	// provenTime is the latest that ExtendPeriod has taken.
	provenTime eventloop.Time
	// isInterrupted means that Interrupt has been called since that frame.
	isInterrupted bool
}

type endedPeriod struct {
	Period
	// expiryTime is 0 until the period's first report.
	expiryTime eventloop.Time
}

// GetFrameEnd returns the end of the latest frame, or 0.
func (t *Tracker) GetFrameEnd() eventloop.Time { return t.frameEnd }

// AddPeriod reports period, unless it is empty.
func (t *Tracker) AddPeriod(period Period) {
	if period.Start == 0 || period.End.Sub(period.Start) <= minPause {
		return
	}
	// The layers of a video have the same pauses.
	if last := len(t.ended) - 1; last >= 0 && !period.IsLost && !t.ended[last].IsLost &&
		period.Start.Sub(t.ended[last].Start).Abs() <= minPause && period.End.Sub(t.ended[last].End).Abs() <= minPause {
		return
	}
	if len(t.ended) == maxPeriodCount-1 {
		t.ended = slices.Delete(t.ended, 0, 1)
	}
	t.ended = append(t.ended, endedPeriod{Period: period})
}

// ExtendPeriod takes evidence that the sender has sent no further frame that was captured before provenTime. A new
// period starts at inputTime, the arrival of that evidence, since an earlier frame may have been sent in the interruption.
func (t *Tracker) ExtendPeriod(inputTime, provenTime eventloop.Time) {
	if t.open.Start == 0 {
		t.open = Period{Start: max(inputTime, t.frameEnd)}
	}
	t.open.End, t.provenTime = max(t.open.End, provenTime), max(t.provenTime, provenTime)
}

// revokeProofs takes a time in which the source has turned out to have sent something. Reports may have covered it.
func (t *Tracker) revokeProofs(start, end eventloop.Time) {
	if start >= t.provenTime || start >= end {
		return
	}
	if last := len(t.ended) - 1; last >= 0 && t.ended[last].IsLost && start.Sub(t.ended[last].End).Abs() <= minPause {
		start, t.ended = t.ended[last].Start, t.ended[:last]
	}
	t.AddPeriod(Period{Start: start, End: end, IsLost: true})
}

// Interrupt ends the open period, because the lack of frames proves nothing until the next call of ExtendPeriod.
func (t *Tracker) Interrupt() {
	t.AddPeriod(t.open)
	t.open, t.isInterrupted = Period{}, true
}

// Frame is one audio frame or picture, in the sender's order.
type Frame struct {
	Start, End eventloop.Time
	// FollowsLoss means that packets since the previous frame are missing for good.
	FollowsLoss bool
	// LostDuration estimates the audio in those packets.
	LostDuration time.Duration
	// IsQuiet means that a recording may lack the frame.
	IsQuiet bool
	// IsRegular means that the time since the previous frame needs no proof.
	IsRegular bool
	// Checksum is 0 for a picture.
	Checksum uint32
}

// AddFrame takes the next frame.
func (t *Tracker) AddFrame(frame Frame) {
	switch {
	case frame.FollowsLoss:
		// The packets may be from any time since the previous frame. After an interruption, they are from that, or have
		// continued the previous frame.
		if t.isInterrupted {
			t.revokeProofs(t.frameEnd, min(t.frameEnd.Add(frame.LostDuration), frame.Start))
		} else {
			t.revokeProofs(max(t.frameEnd, t.open.Start), frame.Start)
		}
		t.open.End = min(t.open.End, frame.Start)
		t.Interrupt()
	case t.open.Start != 0:
		t.open.End = frame.Start
	}
	if t.frameEnd, t.isInterrupted = frame.End, false; frame.IsQuiet {
		if t.open.Start == 0 || t.open.Start > frame.Start {
			t.open.Start = frame.Start
		}
		t.open.End = frame.End
		return
	}
	t.revokeProofs(frame.Start, frame.End)
	if t.open.NextChecksum = frame.Checksum; !frame.IsRegular {
		t.AddPeriod(t.open)
	}
	t.open = Period{Start: frame.End, End: frame.End, FollowsFrame: true, PreviousChecksum: frame.Checksum}
}

// ListPeriods returns the periods of a Report at now.
func (t *Tracker) ListPeriods(now eventloop.Time) (periods []Period) {
	t.ended = slices.DeleteFunc(t.ended, func(period endedPeriod) bool { return period.expiryTime != 0 && now > period.expiryTime })
	for index := range t.ended {
		period := &t.ended[index]
		if periods = append(periods, period.Period); period.expiryTime == 0 {
			period.expiryTime = now.Add(periodLifetime)
		}
	}
	if t.open.Start != 0 && t.open.End.Sub(t.open.Start) > minPause {
		periods = append(periods, t.open)
	}
	return periods
}

// Cadence follows the intervals between the pictures of one stream. An interval that continues them needs no proof.
type Cadence struct {
	// Time is the capture time of the latest picture, or 0.
	Time      eventloop.Time
	intervals [2]time.Duration
}

// The tolerances of Cadence.AddPicture. A recorder's is below 2, so that it notices one missing picture. A node's is
// lower still, so that it proves each interval which the recorder doubts.
const (
	NodeTolerance     = 1.3
	RecorderTolerance = 1.7
)

// AddPicture reports whether the interval since the previous picture is at most tolerance times each of the two before it.
func (c *Cadence) AddPicture(captureTime eventloop.Time, tolerance float64) (isRegular bool) {
	interval, isFirst := captureTime.Sub(c.Time), c.Time == 0
	if c.Time = captureTime; isFirst {
		c.intervals = [2]time.Duration{maxFrameInterval, maxFrameInterval}
		return false
	}
	limit := min(c.intervals[0], c.intervals[1], maxFrameInterval/2)
	// Pictures from a cache come in a burst.
	if interval > minPause {
		c.intervals = [2]time.Duration{c.intervals[1], interval}
	}
	return float64(interval) <= tolerance*float64(limit)
}
