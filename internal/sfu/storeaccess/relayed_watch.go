package storeaccess

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// watchPollInterval is how outdated the watches of an isolated node can be. Each poll reads the whole prefix through a peer.
const watchPollInterval = time.Second

// relayedWatch adds snapshots to a watch while the node is isolated.
type relayedWatch struct {
	relay  *storeRelay
	prefix string
	handle func(store.WatchEvent)
	// eventCount counts the events of the direct watch.
	eventCount uint64
	// snapshot is the latest relayed one, or nil if a direct event has followed it.
	snapshot               *store.WatchEvent
	isPolling, isCancelled bool
}

// Watch implements store.Store.
func (r *storeRelay) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	w := &relayedWatch{relay: r, prefix: prefix, handle: handle}
	r.watches = append(r.watches, w)
	cancelDirect := r.storePath.Watch(prefix, func(event store.WatchEvent) {
		w.eventCount, w.snapshot = w.eventCount+1, nil
		handle(event)
	})
	return func() {
		w.isCancelled = true
		r.watches = slices.DeleteFunc(r.watches, func(other *relayedWatch) bool { return other == w })
		cancelDirect()
	}
}

func (r *storeRelay) pollWatchesIfDue() {
	if now := r.config.Loop.Now(); r.isIsolated && now >= r.pollTime {
		r.pollTime = now.Add(watchPollInterval)
		for _, w := range r.watches {
			w.pollPrefix()
		}
	}
}

// pollPrefix discards its result after a direct event, which may be later and would not be repeated.
func (w *relayedWatch) pollPrefix() {
	if w.isPolling {
		return
	}
	w.isPolling = true
	eventCount := w.eventCount
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, w.prefix)}}
	w.relay.Execute(read, func(result store.Result, err error) {
		if w.isPolling = false; err != nil || w.isCancelled || eventCount != w.eventCount {
			return
		}
		if w.snapshot == nil || !slices.EqualFunc(w.snapshot.Updated, result.Entries[0], isSameEntry) {
			w.snapshot = &store.WatchEvent{IsSnapshot: true, Updated: result.Entries[0]}
			w.handle(*w.snapshot)
		}
	})
}

func isSameEntry(left, right store.Entry) bool {
	return left.Key == right.Key && left.Revision == right.Revision && slices.Equal(left.Value, right.Value)
}
