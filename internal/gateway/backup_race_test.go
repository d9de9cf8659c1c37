package gateway_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// The store is wiped before each transaction of the backup in turn. The restoration then writes one header, and never the room "late".
func TestBackupThatOverlapsWipeIsCompleteOrFails(t *testing.T) {
	for wipeIndex := range 8 {
		for _, wipeAge := range []time.Duration{0, 300 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				c.StartRoom("call", 1)
				c.StartRoom("late", 1)
				written := store.Operation{Kind: store.Put, Key: schema.GetHeaderKey("call")}
				written.Value = c.Database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: written.Key}}}).Entries[0][0].Value
				var file bytes.Buffer
				transactionIndex, previousTime := 0, time.Now()
				_, err := backup.SaveConfirmed(func(transaction store.Transaction) (store.Result, error) {
					c.Loop.RunFor(time.Since(previousTime))
					previousTime = time.Now()
					if transactionIndex == wipeIndex {
						for _, node := range c.Nodes {
							node.IsStoreBlocked = true
						}
						c.Database.Restore(memstore.New())
						c.Loop.RunFor(wipeAge)
					}
					result := c.Database.Apply(transaction)
					if transactionIndex == wipeIndex {
						c.Database.Apply(store.Transaction{Then: []store.Operation{written, schema.NewPut(schema.WaitingGenerationKey, 1)}})
					}
					transactionIndex++
					return result, nil
				}, &file)
				if errors.Is(err, backup.ErrUnconfirmed) {
					return
				}
				restored := memstore.New()
				_, restoreErr := backup.RestoreWithClock(func(transaction store.Transaction) (store.Result, error) { return restored.Apply(transaction), nil }, &file, c.GetWallTime)
				committed, parseErr := roster.ParseCommitted(restored.Apply(roster.NewReadTransaction("late")))
				if err = errors.Join(err, restoreErr, parseErr); err != nil || len(committed.Members) != 1 {
					t.Errorf("wipe %s before transaction %d: the backup has %d members and error %v, expected 1 member", wipeAge, wipeIndex, len(committed.Members), err)
				}
			})
		}
	}
}

func TestBackupWaitsForRoomThatIsBeingWrittenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := controltest.New(t, controltest.Options{})
		c.StartRoom("call", 1)
		c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetHeaderKey("large"), roster.Header{Room: "large", IsIncomplete: true})}})
		if _, err := readBackupVersion(t, c); !errors.Is(err, backup.ErrUnconfirmed) {
			t.Fatalf("the backup has error %v, expected %v", err, backup.ErrUnconfirmed)
		}
	})
}
