package cleanup_test

import (
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
)

// countingStore counts the entries that range reads return.
type countingStore struct {
	memstore.Client
	entryCount, maxEntryCount int
}

func (s *countingStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.Client.Execute(transaction, func(result store.Result, err error) {
		count := 0
		for _, entries := range result.Entries {
			count += len(entries)
		}
		s.entryCount, s.maxEntryCount = s.entryCount+count, max(s.maxEntryCount, count)
		done(result, err)
	})
}

// A room with a revocation keeps its header for 30 days.
func TestScanOfManyRevokedRoomsReadsBoundedPages(t *testing.T) {
	const roomCount = 60_000
	loop, n := eventloop.New(eventloop.Time(time.Hour)), &testNode{}
	source := &countingStore{Client: memstore.Client{Database: memstore.New(), Loop: loop}}
	for index := range roomCount {
		header := roster.Header{Room: fmt.Sprint("room-", index), RemovalExpiry: math.MaxInt64}
		source.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetHeaderKey(header.Room), header)}})
	}
	cleanup.Start(cleanup.Config{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Store: source, Network: n, Registry: n,
		ListPeers:    func() []*liveness.Peer { return nil },
		GetStoreTime: func() storeclock.Time { return 0 },
	})
	loop.RunFor(time.Minute + time.Second)
	if source.entryCount != roomCount || source.maxEntryCount > 1000 {
		t.Errorf("%d entries in pages of up to %d, expected %d and at most 1000", source.entryCount, source.maxEntryCount, roomCount)
	}
}
