package generation

import (
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// This file keeps each roster.Tombstone through a loss of the store. The processes that
// know a node's record also know its tombstones: the gateways, and the nodes of its cell.

const (
	// tombstoneSweepInterval spaces the checks of which tombstones are still needed.
	tombstoneSweepInterval = time.Minute
	// tombstonesPerRead take about 2 ms to decode.
	tombstonesPerRead = 2000
	// tombstonesPerWrite leaves an operation for the Guard.
	tombstonesPerWrite = store.MaxOperations - 1
)

// tombstoneView is a process's copy of the tombstones of a cell.
type tombstoneView struct {
	// needTimes holds, by key, the latest time at which a tombstone was not known to be unneeded.
	needTimes   map[string]eventloop.Time
	prefix      string
	cancelWatch func()
}

// WatchTombstones follows those of the cell with depth around address. Depth 0 is the whole cluster.
func (g *Guard) WatchTombstones(address string, depth int) {
	view, prefix := &g.tombstones, schema.GetTombstoneCellPrefix(address, depth)
	if prefix == view.prefix {
		return
	}
	if view.cancelWatch != nil {
		view.cancelWatch()
	}
	view.prefix = prefix
	view.cancelWatch = g.config.Store.Watch(prefix, func(event store.WatchEvent) {
		if prefix == view.prefix {
			g.handleTombstoneEvent(event)
		}
	})
}

func (g *Guard) handleTombstoneEvent(event store.WatchEvent) {
	previous := g.tombstones.needTimes
	if event.IsSnapshot {
		g.tombstones.needTimes = make(map[string]eventloop.Time, len(event.Updated))
	}
	for _, entry := range event.Updated {
		needTime, isKnown := previous[entry.Key]
		if !isKnown || !event.IsSnapshot {
			needTime = g.config.Loop.Now()
		}
		g.tombstones.needTimes[entry.Key] = needTime
	}
	for _, key := range event.Deleted {
		delete(g.tombstones.needTimes, key)
	}
	if event.IsSnapshot {
		for key := range previous {
			if _, isStored := g.tombstones.needTimes[key]; !isStored {
				g.earlier.tombstoneKeys[key] = true
				g.earlier.timer.SetAfter(earlierRegistryRetention)
			}
		}
	}
}

// sweepTombstones deletes those that have been unneeded for roster.Retention. By then a copy
// that was in flight has arrived, and one that was sent to a node without a grant has expired.
// A node judges its own, and a gateway those of retired nodes.
func (g *Guard) sweepTombstones() {
	now, needTimes := g.config.Loop.Now(), g.tombstones.needTimes
	expiredKeys := map[string][]string{}
	isNeeded := g.newTombstoneFilter()
	for key, needTime := range needTimes {
		switch tombstone, err := roster.ParseTombstone(key); {
		case err != nil || !g.IsOpen() || isNeeded(tombstone):
			needTimes[key] = now
		case now.Sub(needTime) > roster.Retention+tombstoneSweepInterval:
			expiredKeys[tombstone.Address] = append(expiredKeys[tombstone.Address], key)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(expiredKeys)) {
		keys := slices.Sorted(slices.Values(expiredKeys[address]))
		if g.config.Reporter != nil {
			g.deleteKeys(keys)
			continue
		}
		// The process's copy of the registry can lag.
		registry.ReadNode(g, address, func(record *registry.Node, err error) {
			if err == nil && (record == nil || record.State == registry.StateRetired) {
				g.deleteKeys(keys)
			}
		})
	}
}

func (g *Guard) newTombstoneFilter() (isNeeded func(roster.Tombstone) bool) {
	if g.config.Reporter != nil {
		return g.config.Reporter.NeedsTombstone
	}
	records, _ := g.config.ListRecords()
	mayRun := map[string]bool{}
	for _, record := range records {
		mayRun[record.Address] = record.State != registry.StateRetired
	}
	return func(tombstone roster.Tombstone) bool { return mayRun[tombstone.Address] }
}

// deleteKeys leaves the rest to the next sweep after a failure.
func (g *Guard) deleteKeys(keys []string) {
	var write store.Transaction
	for _, key := range keys[:min(len(keys), tombstonesPerWrite)] {
		write.Then = append(write.Then, store.Operation{Kind: store.Delete, Key: key})
	}
	g.Execute(write, func(_ store.Result, err error) {
		if err == nil && len(keys) > len(write.Then) {
			g.deleteKeys(keys[len(write.Then):])
		}
	})
}

// writeTombstones writes back every tombstone that the process knows, and then calls done.
func (w *wait) writeTombstones(done func()) {
	g := w.guard
	keys := slices.AppendSeq(slices.Collect(maps.Keys(g.earlier.tombstoneKeys)), maps.Keys(g.tombstones.needTimes))
	slices.Sort(keys)
	pages := slices.Collect(slices.Chunk(slices.Compact(keys), tombstonesPerWrite))
	if len(pages) > 1 {
		// Processes that start at different pages share the writes.
		firstIndex := g.random.IntN(len(pages))
		pages = slices.Concat(pages[firstIndex:], pages[:firstIndex])
	}
	w.writeTombstonePages(pages, done)
}

func (w *wait) writeTombstonePages(pages [][]string, done func()) {
	if len(pages) == 0 {
		done()
		return
	}
	w.repeatUntilSuccess(
		func(done func(error)) { writeMissingTombstones(w.target, pages[0], done) },
		func() { w.writeTombstonePages(pages[1:], done) })
}

// writeMissingTombstones reads keys first, because a write goes to every process of a cell.
func writeMissingTombstones(target store.Store, keys []string, done func(error)) {
	var read store.Transaction
	for _, key := range keys {
		read.Then = append(read.Then, store.Operation{Kind: store.Get, Key: key})
	}
	target.Execute(read, func(result store.Result, err error) {
		var write store.Transaction
		for index := 0; err == nil && index < len(keys); index++ {
			if len(result.Entries[index]) == 0 {
				write.Then = append(write.Then, roster.NewTombstonePut(keys[index]))
			}
		}
		if len(write.Then) == 0 {
			done(err)
			return
		}
		target.Execute(write, func(result store.Result, err error) {
			if err == nil && !result.HasSucceeded {
				err = ErrPending
			}
			done(err)
		})
	})
}

// readTombstones reads every stored one, by room. The process's own copy only sizes the pages.
func (w *wait) readTombstones(done func(map[string][]roster.Tombstone, error)) {
	depth := min(bits.Len(uint(len(w.guard.tombstones.needTimes)/tombstonesPerRead)), schema.MaxCellDepth)
	byRoom := map[string][]roster.Tombstone{}
	var readPage func(cell string)
	readPage = func(cell string) {
		read := schema.NewPrefixOperation(store.Get, schema.TombstonePrefix+cell)
		w.target.Execute(store.Transaction{Then: []store.Operation{read}}, func(result store.Result, err error) {
			for index := 0; err == nil && index < len(result.Entries[0]); index++ {
				var tombstone roster.Tombstone
				tombstone, err = roster.ParseTombstone(result.Entries[0][index].Key)
				byRoom[tombstone.Room] = append(byRoom[tombstone.Room], tombstone)
			}
			if lastZero := strings.LastIndex(cell, "0"); err == nil && lastZero >= 0 {
				readPage(cell[:lastZero] + "1" + strings.Repeat("0", depth-lastZero-1))
				return
			}
			done(byRoom, err)
		})
	}
	readPage(strings.Repeat("0", depth))
}
