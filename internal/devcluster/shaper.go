package devcluster

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// shaperBuffer is the length of a Shaper's drop-tail queue.
const shaperBuffer = 50 * time.Millisecond

// Shaper emulates one direction of a process's network interface, without the process's knowledge.
// The zero value passes everything. It is safe for concurrent use.
type Shaper struct {
	mutex         sync.Mutex
	lossShare     float64
	rateLimit     bwe.Bitrate
	lastDeparture eventloop.Time
}

// SetImpairment replaces the share of packets that is lost, and the rate limit. Zeros remove them.
func (s *Shaper) SetImpairment(lossShare float64, rateLimit bwe.Bitrate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lossShare, s.rateLimit = lossShare, rateLimit
}

// AdmitPacket returns how long a packet of size bytes waits, and whether it is dropped.
func (s *Shaper) AdmitPacket(now eventloop.Time, size int) (delay time.Duration, isDropped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rateLimit > 0 {
		if isDropped = s.lastDeparture.Sub(now) >= shaperBuffer; !isDropped {
			s.lastDeparture = max(now, s.lastDeparture).Add(s.rateLimit.GetDuration(size))
		}
		delay = s.lastDeparture.Sub(now)
	}
	return delay, isDropped || DrawLoss(s.lossShare)
}

// getTransmitTime returns how long size bytes occupy the interface.
func (s *Shaper) getTransmitTime(size int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.rateLimit == 0 {
		return 0
	}
	return s.rateLimit.GetDuration(size)
}

// DrawLoss returns true with the probability lossShare.
func DrawLoss(lossShare float64) bool { return lossShare > 0 && rand.Float64() < lossShare }

// EgressQueue is a drop-tail queue at limit; 0 means no limit. It is safe for concurrent use.
type EgressQueue struct {
	limit         bwe.Bitrate
	mutex         sync.Mutex
	lastDeparture eventloop.Time
}

// AdmitPacket returns how long a packet of size bytes waits, and whether it is dropped.
func (q *EgressQueue) AdmitPacket(now eventloop.Time, size int) (delay time.Duration, isDropped bool) {
	if q.limit == 0 {
		return 0, false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	departure := max(now, q.lastDeparture).Add(q.limit.GetDuration(size))
	if departure.Sub(now) > shaperBuffer {
		return 0, true
	}
	q.lastDeparture = departure
	return departure.Sub(now), false
}
