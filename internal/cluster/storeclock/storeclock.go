// Package storeclock is a counter in the store by which stored records expire. Gateways advance it by their monotonic
// clocks, so no host's wall clock affects it. It lags while no gateway reaches the store, and never runs fast.
package storeclock

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// stepInterval spaces each gateway's transactions. A longer one keeps expired records for longer.
	stepInterval = 10 * time.Second
	// MaxStep bounds one advance. A step may count time from before a record was dated, so each lifetime is longer by this much.
	MaxStep = stepInterval + 2*time.Second
)

// Time is a value of the clock, in milliseconds. A store that has none, as one of an earlier release, is at 0.
type Time int64

// Add returns t shifted by duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Milliseconds()) }

var getClock = store.Operation{Kind: store.Get, Key: schema.ClockKey}

func parseTime(entries []store.Entry) (Time, error) {
	if len(entries) == 0 {
		return 0, nil
	}
	return schema.Decode[Time](entries[0])
}

// ReadTime passes the clock's value in source to done.
func ReadTime(source store.Store, done func(Time, error)) {
	source.Execute(store.Transaction{Then: []store.Operation{getClock}}, func(result store.Result, err error) {
		if err != nil {
			done(0, err)
		} else {
			done(parseTime(result.Entries[0]))
		}
	})
}

// advancer is one gateway's part in advancing the clock.
type advancer struct {
	loop  *eventloop.Loop
	store store.Store
	// storedTime is the value that the store had at some instant before replyTime. Both are valid if hasRead.
	storedTime Time
	replyTime  eventloop.Time
	hasRead    bool
	// encoded is the key's value then, or empty if it was absent.
	encoded string
}

// StartAdvancing advances the clock of target while isEnabled. Each write compares the value
// from which it has counted, so further callers do not make the clock faster.
func StartAdvancing(loop *eventloop.Loop, target store.Store, isEnabled func() bool) {
	a := &advancer{loop: loop, store: target}
	loop.RunEvery(stepInterval, func() {
		if isEnabled() {
			a.executeStep()
		}
	})
}

func (a *advancer) executeStep() {
	transaction := store.Transaction{Then: []store.Operation{getClock}}
	if a.hasRead {
		step := min(a.loop.Now().Sub(a.replyTime), MaxStep)
		transaction = store.Transaction{
			If:   []store.Condition{{Key: schema.ClockKey, Value: a.encoded}},
			Then: []store.Operation{schema.NewPut(schema.ClockKey, a.storedTime.Add(step)), getClock},
			Else: []store.Operation{getClock},
		}
	}
	// After a failure the next step only reads. A write could hide that the store has lost data.
	a.hasRead = false
	a.store.Execute(transaction, func(result store.Result, err error) {
		if err == nil {
			entries := result.Entries[len(result.Entries)-1]
			a.storedTime, err = parseTime(entries)
			if a.encoded = ""; len(entries) > 0 {
				a.encoded = string(entries[0].Value)
			}
		}
		a.replyTime, a.hasRead = a.loop.Now(), err == nil
	})
}
