package report

import (
	"math"
	"slices"
	"time"
)

// ratio is a figure with its denominator, so that ratios can be pooled.
type ratio struct{ part, whole float64 }

func (r *ratio) add(other ratio) { r.part, r.whole = r.part+other.part, r.whole+other.whole }

func (r ratio) getValue() *float64 {
	if r.whole <= 0 {
		return nil
	}
	return new(r.part / r.whole)
}

// samples are the observations of one figure. Each statistic is nil if there are none.
type samples []float64

func (s *samples) addRatio(sample ratio) {
	if value := sample.getValue(); value != nil {
		*s = append(*s, *value)
	}
}

// addMillis adds a duration in milliseconds, unless it is negative.
func (s *samples) addMillis(duration time.Duration) {
	if duration >= 0 {
		*s = append(*s, convertToMillis(duration))
	}
}

func (s samples) getMean() *float64 {
	total := ratio{whole: float64(len(s))}
	for _, value := range s {
		total.part += value
	}
	return total.getValue()
}

// getQuantile sorts s and returns the sample of nearest rank.
func (s samples) getQuantile(quantile float64) *float64 {
	if len(s) == 0 {
		return nil
	}
	slices.Sort(s)
	return new(s[max(0, int(math.Ceil(quantile*float64(len(s))))-1)])
}

// getWorstMean sorts s and returns the mean of its highest hundredth, rounded down to at least one sample.
func (s samples) getWorstMean() *float64 {
	slices.Sort(s)
	return s[len(s)-getWorstCount(len(s)):].getMean()
}

func getWorstCount(sampleCount int) int { return min(sampleCount, max(1, sampleCount/100)) }

func convertToMillis(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
