package storeclock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// delayedStore delays each request and each reply by getDelay.
type delayedStore struct {
	store.Store
	loop     *eventloop.Loop
	database *memstore.Database
	getDelay func() time.Duration
}

func (s *delayedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.loop.RunAfter(s.getDelay(), func() {
		result := s.database.Apply(transaction)
		s.loop.RunAfter(s.getDelay(), func() { done(result, nil) })
	})
}

func startClock(gatewayCount int, getDelay func() time.Duration) (*delayedStore, *Reader) {
	s := &delayedStore{loop: eventloop.New(eventloop.Time(1000 * time.Hour)), database: memstore.New(), getDelay: getDelay}
	for range gatewayCount {
		StartAdvancing(s.loop, s, func() bool { return true })
		s.loop.RunFor(137 * time.Millisecond)
	}
	reader := NewReader(s.loop, s)
	reader.Start()
	return s, reader
}

func TestClockFollowsTrueTimeWithAnyNumberOfGateways(t *testing.T) {
	for _, gatewayCount := range []int{1, 2, 50} {
		s, reader := startClock(gatewayCount, func() time.Duration { return time.Millisecond })
		s.loop.RunFor(time.Hour)
		if actual := reader.GetLowerBound(); actual > Time(0).Add(time.Hour) || actual < Time(0).Add(time.Hour-30*time.Second) {
			t.Errorf("with %d gateways the clock is at %d ms, expected just under an hour", gatewayCount, actual)
		}
	}
}

func TestNoRecordExpiresEarlyUnderRandomDelays(t *testing.T) {
	const lifetime = time.Minute
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, reader := startClock(1+int(seed%4), func() time.Duration {
			return time.Duration(random.Int64N(int64([]time.Duration{time.Millisecond, time.Second, 2 * time.Minute}[random.IntN(3)])))
		})
		s.loop.RunEvery(time.Second, func() {
			expiry := reader.GetUpperBound().Add(lifetime)
			s.loop.RunAfter(lifetime, func() {
				storedTime, _ := parseTime(s.database.Apply(store.Transaction{Then: []store.Operation{getClock}}).Entries[0])
				if storedTime >= expiry {
					t.Fatalf("seed %d: the clock is at %d within the lifetime, expected less than the expiry %d", seed, storedTime, expiry)
				}
			})
		})
		if s.loop.RunFor(time.Hour); reader.GetLowerBound() == 0 {
			t.Fatalf("seed %d: the clock has not advanced", seed)
		}
	}
}
