package truth

import (
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
)

// RateStep sets a link's rate from Time until the next step.
type RateStep struct {
	Time eventloop.Time
	Rate bwe.Bitrate
}

// Rates is the rate of one link direction, counting whole IP packets. It has
// at least one step, in time order. The first also holds before its Time.
type Rates []RateStep

func (r Rates) findIndex(instant eventloop.Time) int {
	return max(0, sort.Search(len(r), func(i int) bool { return r[i].Time > instant })-1)
}

func (r Rates) getStepEnd(index int) eventloop.Time {
	if index+1 < len(r) {
		return r[index+1].Time
	}
	return eventloop.Never
}

// GetRate returns the rate at instant.
func (r Rates) GetRate(instant eventloop.Time) bwe.Bitrate { return r[r.findIndex(instant)].Rate }

// GetMinimum returns the lowest rate in the closed interval [start, end].
func (r Rates) GetMinimum(start, end eventloop.Time) bwe.Bitrate {
	first := r.findIndex(start)
	minimum := r[first].Rate
	for index := first + 1; index < len(r) && r[index].Time <= end; index++ {
		minimum = min(minimum, r[index].Rate)
	}
	return minimum
}

// GetMean returns the time-weighted mean rate over a non-empty span.
func (r Rates) GetMean(span Span) bwe.Bitrate {
	var bits float64
	for index, start := r.findIndex(span.Start), span.Start; start < span.End; index++ {
		end := min(span.End, r.getStepEnd(index))
		bits += float64(r[index].Rate) * end.Sub(start).Seconds()
		start = end
	}
	return bwe.Bitrate(bits / span.GetDuration().Seconds())
}

// FindBelow returns when the rate is under threshold.
func (r Rates) FindBelow(threshold bwe.Bitrate) Spans {
	var spans Spans
	for index, step := range r {
		if step.Rate >= threshold {
			continue
		}
		if index == 0 {
			step.Time = 0
		}
		spans.Add(Span{step.Time, r.getStepEnd(index)})
	}
	return spans
}

// FindHalvings returns the duration that follows each step down to half of the previous rate or less.
func (r Rates) FindHalvings(duration time.Duration) Spans {
	var spans Spans
	for index := 1; index < len(r); index++ {
		if step := r[index]; 2*step.Rate <= r[index-1].Rate {
			spans.Add(Span{step.Time, step.Time.Add(duration)})
		}
	}
	return spans
}
