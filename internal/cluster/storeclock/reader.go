package storeclock

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// readInterval is how far a Reader's lower bound lags.
	readInterval = 5 * time.Second
	// firstReadInterval spaces the attempts until one has succeeded.
	firstReadInterval = 50 * time.Millisecond
)

// Reader bounds the clock's present time by periodic reads.
type Reader struct {
	loop  *eventloop.Loop
	store store.Store
	// storedTime is the value that the store had at some instant after requestTime. Before the first read, the clock is
	// known only to be below the time since the Unix epoch, which the zero values express.
	storedTime  Time
	requestTime eventloop.Time
	lowerBound  Time
	lossCount   int
	reading     Reading
}

// NewReader returns a Reader that has not started.
func NewReader(loop *eventloop.Loop, source store.Store) *Reader {
	return &Reader{loop: loop, store: source}
}

// Start begins the reads.
func (r *Reader) Start() { r.readClock() }

func (r *Reader) readClock() {
	requestTime, lossCount := r.loop.Now(), r.lossCount
	ReadTime(r.store, func(storedTime Time, err error) {
		if err == nil && lossCount == r.lossCount {
			r.storedTime, r.requestTime, r.lowerBound = storedTime, requestTime, storedTime
			r.reading = NewReading(storedTime)
		}
		interval := readInterval
		if r.requestTime == 0 {
			interval = firstReadInterval
		}
		r.loop.RunAfter(interval, r.readClock)
	})
}

// HandleLoss takes a loss of the store's data, which sets the clock back.
func (r *Reader) HandleLoss() { r.lowerBound, r.reading, r.lossCount = 0, 0, r.lossCount+1 }

// GetReading returns the result of the latest read.
func (r *Reader) GetReading() Reading { return r.reading }

// GetExcessLag returns by how much more than usual GetReading may lag, as it does while the store is unreachable.
func (r *Reader) GetExcessLag() time.Duration {
	if r.reading == 0 {
		return 0
	}
	return max(r.loop.Now().Sub(r.requestTime)-readInterval, 0)
}

// GetLowerBound returns a time that the clock has reached. A record has expired if its expiry is not above it.
func (r *Reader) GetLowerBound() Time { return r.lowerBound }

// GetUpperBound returns the time from which a new record's lifetime counts.
// In any duration from now, the clock cannot pass this time plus that duration.
func (r *Reader) GetUpperBound() Time {
	// Add rounds down.
	return r.storedTime.Add(r.loop.Now().Sub(r.requestTime) + MaxStep + time.Millisecond)
}
