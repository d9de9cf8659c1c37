package latency

import (
	"slices"
	"sync"
	"time"
)

// recentCount samples in a row must be high before the minimum rises.
const recentCount = 3

// RecentMinimum is the least of the latest few samples. Of round trips, it follows a change of
// the path and ignores a short stall. The zero value is empty. It is safe for concurrent use.
type RecentMinimum struct {
	mutex   sync.Mutex
	samples []time.Duration
}

// AddSample adds one duration.
func (m *RecentMinimum) AddSample(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples[max(0, len(m.samples)+1-recentCount):], duration)
}

// GetMinimum returns 0 before the first sample.
func (m *RecentMinimum) GetMinimum() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) == 0 {
		return 0
	}
	return slices.Min(m.samples)
}
