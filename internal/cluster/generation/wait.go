package generation

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Incomplete headers end their rooms once none of them has changed for abandonedRoomTimeout and restorationQuietPeriod.
	// A holder needs up to ReportRepeatInterval to read them, and then waits 2 to 3.5 s for each maxWriteCount of them.
	abandonedRoomTimeout = 4 * time.Second
	// restorationQuietPeriod follows the last incomplete header, so that a later copy can replace the one that has completed it.
	restorationQuietPeriod = 2 * time.Second
)

// wait is one process's part in a waiting generation. The process first writes the tombstones and node records that it knows.
// A node also writes its copies, and then its own record, which is its report. So a gateway
// that finds every record reported or retired has also awaited every node that a reporter knew.
type wait struct {
	registryPoll
	// target writes only while this generation waits.
	target                               roster.ReportTarget
	hasWrittenRegistry, hasWrittenCopies bool
	hasWrittenTombstones, hasReported    bool
	// incomplete has the incomplete headers of a gateway's latest scan, which are unchanged since incompleteTime.
	incomplete     []roster.Header
	incompleteTime eventloop.Time
	// quietEndTime is 0 unless it has read one.
	quietEndTime eventloop.Time
}

func (g *Guard) startWait(record Record) {
	w := &wait{}
	w.registryPoll = g.newRegistryPoll(record.ID, func() bool { return g.wait == w })
	w.target = roster.ReportTarget{
		Store: reportStore{g.GetUnguarded(), record.newWaitingCondition()}, StartRevision: record.StartRevision,
		IncompletePuts: []store.Operation{schema.NewPut(schema.WaitingGenerationKey, record.ID)},
	}
	g.wait = w
	g.config.Logger.Error("the store may have lost committed data; joins and leaves wait until every node has reported its rooms",
		"generation", w.id)
	w.writeTombstones(func() {
		w.hasWrittenTombstones = true
		w.repeatUntilSuccess(w.writeRegistry, func() {
			w.hasWrittenRegistry = true
			w.reportIfWritten()
			// The registry is complete only from the write of HasRegistry on.
			w.pollRegistry(func() bool { return g.tracker.GetRecord().HasRegistry }, w.openGeneration)
		})
	})
	if g.config.Reporter != nil {
		g.config.Reporter.WriteCopies(w.target, func() {
			w.hasWrittenCopies = true
			w.reportIfWritten()
		})
	}
}

func (g *Guard) finishWait(record Record) {
	w, isFirst := g.wait, g.openRecord.ID == ""
	g.wait, g.openRecord, g.openTime = nil, record, g.config.Loop.Now()
	if w == nil && isFirst {
		return
	}
	g.config.Logger.Info("the store's generation is open", "generation", record.ID)
	if g.config.Reporter != nil {
		g.config.Reporter.HandleOpen(!isFirst && (w == nil || w.id != record.ID || !w.hasWrittenCopies))
	}
}

// NeedsReport reports whether a node's copies may be the only ones, because it has yet to report them after a loss.
func (g *Guard) NeedsReport() bool {
	return g.tracker.IsRecovering() && (g.wait == nil || !g.wait.hasReported || !g.tracker.IsCurrent())
}

// HandleRetirement lets a waiting generation know of a retirement that Config.ListRecords now shows.
func (g *Guard) HandleRetirement() {
	if w := g.wait; w != nil && w.hasWrittenTombstones {
		w.repeatUntilSuccess(w.writeRegistry, func() {})
	}
}

func (w *wait) writeRegistry(done func(error)) {
	g := w.guard
	g.saveEarlierRegistry()
	registry.RestoreRecords(w.target, g.earlier.records.ListValues(), w.id, func(err error) {
		record, wholeID := g.tracker.GetRecord(), g.earlier.wholeID
		knowsEveryNode := wholeID != "" && (record.RegistryID == "" || record.RegistryID == wholeID)
		if err != nil || !knowsEveryNode {
			done(err)
			return
		}
		w.markRegistryWhole(done)
	})
}

func (w *wait) markRegistryWhole(done func(error)) {
	w.guard.updateRecord(w.id, func(record *Record) { record.HasRegistry = true }, done)
}

func (w *wait) reportIfWritten() {
	if w.hasWrittenRegistry && w.hasWrittenCopies {
		w.repeatUntilSuccess(
			func(done func(error)) { w.guard.config.Reporter.WriteReport(w.target, w.id, done) },
			func() { w.hasReported = true })
	}
}

// endUnprovenRooms must follow every report.
func (w *wait) endUnprovenRooms(done func(error)) {
	g := w.guard
	w.readTombstones(func(tombstones map[string][]roster.Tombstone, err error) {
		if err != nil {
			done(err)
			return
		}
		roster.EndUnprovenRooms(w.target, tombstones, g.floor, g.config.Loop.GetWallTime().ToStandard(), w.mayBeRestoring, done)
	})
}

// mayBeRestoring takes the result of a scan. Nothing else awaits a repeated report.
func (w *wait) mayBeRestoring(incomplete []roster.Header) bool {
	now := w.guard.config.Loop.Now()
	if !slices.EqualFunc(incomplete, w.incomplete, func(a, b roster.Header) bool { return a.Encoded == b.Encoded }) {
		w.incomplete, w.incompleteTime = incomplete, now
	}
	if len(incomplete) > 0 && now.Sub(w.incompleteTime) < abandonedRoomTimeout {
		w.quietEndTime = eventloop.Never
		return true
	}
	w.quietEndTime = min(w.quietEndTime, now.Add(restorationQuietPeriod))
	return now < w.quietEndTime
}

// openGeneration ends the wait. Several gateways may run it at once.
func (w *wait) openGeneration(done func(error)) {
	read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.WaitingGenerationKey}}}
	w.target.Execute(read, func(result store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		// Each write of an incomplete header raises this revision, so none can commit between the scan and the opening.
		isUnchanged := store.Condition{Key: schema.WaitingGenerationKey}
		if entries := result.Entries[0]; len(entries) > 0 {
			isUnchanged.Revision = entries[0].Revision
		}
		w.openGenerationIf(isUnchanged, done)
	})
}

func (w *wait) openGenerationIf(condition store.Condition, done func(error)) {
	g := w.guard
	w.endUnprovenRooms(func(err error) {
		if err != nil {
			done(err)
			return
		}
		g.updateRecord(w.id, func(record *Record) {
			// Every lost revocation precedes startTime. A later limit would refuse the tokens that were minted during the wait.
			startTime := g.config.Loop.GetWallTime().Add(-g.config.Loop.Now().Sub(w.startTime))
			if record.IsWaiting {
				record.IsWaiting, record.MinIssueMillis = false, startTime.ToStandard().UnixMilli()
			}
		}, done, condition)
	})
}

// updateRecord applies change to the stored record of the generation id. The Guard has read the result when done is called.
// With conditions, a conflict is not retried, and done gets ErrPending.
func (g *Guard) updateRecord(id string, change func(*Record), done func(error), conditions ...store.Condition) {
	stored := g.tracker.GetRecord()
	if stored.ID != id {
		done(ErrPending)
		return
	}
	next := stored
	change(&next)
	write := stored.NewReplacement(next)
	if string(write.Then[0].Value) == write.If[0].Value {
		done(nil)
		return
	}
	write.If = append(write.If, conditions...)
	g.GetUnguarded().Execute(write, func(written store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		g.executeRead(store.Transaction{}, func(_ store.Result, _ Observation, err error) {
			switch {
			case err != nil || written.HasSucceeded:
				done(err)
			case len(conditions) > 0:
				done(ErrPending)
			default:
				g.updateRecord(id, change, done)
			}
		})
	})
}

// reportStore adds a condition to each write, so that none commits after the generation has opened or was replaced.
type reportStore struct {
	store.Store
	isWaiting store.Condition
}

func (s reportStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	if !isRead(transaction) {
		transaction.If = append(slices.Clip(transaction.If), s.isWaiting)
	}
	s.Store.Execute(transaction, done)
}
