// Package latency counts short durations in fixed buckets, without allocating.
package latency

import "time"

const (
	// linearCount buckets of 1 ms resolve the range of a healthy node. Each later bucket doubles the bound.
	linearCount = 16
	// BoundCount is the number of buckets with an upper bound; the last bound is 1,024 ms.
	BoundCount = linearCount + 6
)

// Histogram is a distribution of durations. The zero value is empty.
type Histogram struct {
	// Counts[i] counts the durations above GetBound(i-1) and up to GetBound(i). The last entry has no upper bound.
	Counts [BoundCount + 1]uint64
	Sum    time.Duration
}

// GetBound returns the inclusive upper bound of the bucket with the given index.
func GetBound(index int) time.Duration {
	if index < linearCount {
		return time.Duration(index+1) * time.Millisecond
	}
	return linearCount * time.Millisecond << (index + 1 - linearCount)
}

// AddSample counts one duration.
func (h *Histogram) AddSample(duration time.Duration) {
	index := int(min(max(duration-1, 0)/time.Millisecond, linearCount))
	for index < BoundCount && duration > GetBound(index) {
		index++
	}
	h.Counts[index]++
	h.Sum += duration
}

// AddInterval adds the samples that a cumulative Histogram gained between two readings.
func (h *Histogram) AddInterval(before, after *Histogram) {
	for index := range h.Counts {
		h.Counts[index] += after.Counts[index] - before.Counts[index]
	}
	h.Sum += after.Sum - before.Sum
}

// GetCount returns the number of samples.
func (h *Histogram) GetCount() (count uint64) {
	for _, bucketCount := range h.Counts {
		count += bucketCount
	}
	return count
}

// GetQuantile interpolates the duration that share of the samples do not
// exceed, up to the last bound. ok is false if there are no samples.
func (h *Histogram) GetQuantile(share float64) (duration time.Duration, ok bool) {
	rank := share * float64(h.GetCount())
	for index, count := range h.Counts[:BoundCount] {
		if count > 0 && rank <= float64(count) {
			lower := GetBound(index - 1)
			return lower + time.Duration(rank/float64(count)*float64(GetBound(index)-lower)), true
		}
		rank -= float64(count)
	}
	return GetBound(BoundCount - 1), h.Counts[BoundCount] > 0
}
