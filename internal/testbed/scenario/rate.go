package scenario

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

// Forever follows every time of a run.
const Forever = time.Duration(math.MaxInt64 / 4)

// Interval is the half-open span [Start, End).
type Interval struct{ Start, End time.Duration }

// Contains reports whether at lies in the interval.
func (i Interval) Contains(at time.Duration) bool { return i.Start <= at && at < i.End }

// RateStep is a rate that holds from At until the next step. Rate 0 is an outage.
type RateStep struct {
	At   time.Duration
	Rate bwe.Bitrate
}

// RateSchedule is the true rate of one link direction, counting whole IP
// packets. The first step is at 0, times rise strictly, and the last step holds forever.
type RateSchedule []RateStep

// FindStep returns the index of the step in force at the given time.
func (s RateSchedule) FindStep(at time.Duration) int {
	return max(0, sort.Search(len(s), func(index int) bool { return s[index].At > at })-1)
}

// GetStepEnd returns when the step with the given index ends, or Forever.
func (s RateSchedule) GetStepEnd(index int) time.Duration {
	if index+1 < len(s) {
		return s[index+1].At
	}
	return Forever
}

// GetRate returns the rate at the given time.
func (s RateSchedule) GetRate(at time.Duration) bwe.Bitrate { return s[s.FindStep(at)].Rate }

// GetMinRate returns the lowest rate in [from, to].
func (s RateSchedule) GetMinRate(from, to time.Duration) bwe.Bitrate {
	index := s.FindStep(from)
	lowest := s[index].Rate
	for index++; index < len(s) && s[index].At <= to; index++ {
		lowest = min(lowest, s[index].Rate)
	}
	return lowest
}

// GetMeanRate returns the mean rate in [from, to), which must not be empty.
func (s RateSchedule) GetMeanRate(from, to time.Duration) bwe.Bitrate {
	bits := 0.0
	for index := s.FindStep(from); index < len(s) && s[index].At < to; index++ {
		bits += float64(s[index].Rate) * (min(to, s.GetStepEnd(index)) - max(from, s[index].At)).Seconds()
	}
	return bwe.Bitrate(math.Round(bits / (to - from).Seconds()))
}

// insertOutage returns a copy of s whose rate is 0 during outage.
func (s RateSchedule) insertOutage(outage Interval) RateSchedule {
	var result RateSchedule
	for _, step := range s {
		if step.At < outage.Start {
			result = append(result, step)
		}
	}
	result = append(result, RateStep{At: outage.Start})
	if outage.End == Forever {
		return result
	}
	index := s.FindStep(outage.End)
	return append(append(result, RateStep{outage.End, s[index].Rate}), s[index+1:]...)
}

// drawSchedule returns one link's rates up to horizon.
func (d *Direction) drawSchedule(random *rand.Rand, horizon time.Duration, isSynchronized bool) RateSchedule {
	switch {
	case d.Swing != nil:
		var schedule RateSchedule
		ratio := float64(d.Swing.Max) / float64(d.Swing.Min)
		for at := time.Duration(0); at < horizon; at += d.Swing.Every.draw(random) {
			schedule = append(schedule, RateStep{at, d.Swing.Min.Scale(math.Pow(ratio, random.Float64()))})
		}
		return schedule
	case len(d.Steps) == 0:
		return RateSchedule{{Rate: d.Rate.draw(random)}}
	case d.Repeat == 0:
		return d.Steps
	case d.IsTrace && !isSynchronized:
		return d.repeatSteps(time.Duration(random.Int64N(int64(d.Repeat))), horizon)
	default:
		return d.repeatSteps(0, horizon)
	}
}

// repeatSteps loops d.Steps up to horizon, starting offset into the first period.
func (d *Direction) repeatSteps(offset, horizon time.Duration) RateSchedule {
	schedule := RateSchedule{{Rate: RateSchedule(d.Steps).GetRate(offset)}}
	for periodStart := -offset; periodStart < horizon; periodStart += d.Repeat {
		for _, step := range d.Steps {
			if at := periodStart + step.At; at > 0 && at < horizon {
				schedule = append(schedule, RateStep{at, step.Rate})
			}
		}
	}
	return schedule
}
