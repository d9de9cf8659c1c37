package etcdstore

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestLocalReadsGoToTheNearestMemberThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, near := newModelLeader(1e9, 100*time.Millisecond), newModelLeader(1e9, time.Millisecond)
		config := Config{Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler)}
		client := newClient(config, &selector{endpoints: []*endpoint{{kv: far}, {kv: near}}, logger: config.Logger, found: make(chan struct{})})
		defer client.cancel()
		checkRead := func(expectedDuration time.Duration, isFailureExpected bool) {
			t.Helper()
			result, startTime := make(chan error), time.Now()
			read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: "key"}}, IsLocalRead: true}
			client.Execute(read, func(_ store.Result, err error) { result <- err })
			if err := <-result; (err != nil) != isFailureExpected || time.Since(startTime) != expectedDuration {
				t.Errorf("the read ended with %v after %s, expected failure %t after %s", err, time.Since(startTime), isFailureExpected, expectedDuration)
			}
		}
		checkRead(near.roundTrip, false)
		near.isSilent.Store(true)
		checkRead(localReadTimeout, true)
		checkRead(far.roundTrip, false)
		near.isSilent.Store(false)
		checkRead(far.roundTrip, false)
		time.Sleep(nearestLifetime + time.Second)
		checkRead(near.roundTrip, false)
	})
}
