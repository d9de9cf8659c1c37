package generation

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A gateway reads the registry of a waiting generation each minPollInterval, plus pollIntervalPerNode for each record.
	// A node does so only to name the missing nodes, and so nodePollFactor times less often.
	minPollInterval     = 50 * time.Millisecond
	pollIntervalPerNode = time.Millisecond
	nodePollFactor      = 20
	// firstLogDelay exceeds a wait for which no node is missing. logInterval spaces the later messages.
	firstLogDelay = 2 * time.Second
	logInterval   = 30 * time.Second
)

// wait is one process's part in a waiting generation. The process first writes the tombstones and node records that it knows.
// A node also writes its copies, and then its own record, which is its report. So a gateway
// that finds every record reported or retired has also awaited every node that a reporter knew.
type wait struct {
	guard *Guard
	id    string
	// target writes only while this generation waits.
	target                               roster.ReportTarget
	startTime, logTime                   eventloop.Time
	hasWrittenRegistry, hasWrittenCopies bool
	hasWrittenTombstones, hasReported    bool
	// records is from the latest read of the registry.
	records []*registry.Node
}

func (g *Guard) startWait(record Record) {
	loop := g.config.Loop
	w := &wait{guard: g, id: record.ID, startTime: loop.Now(), logTime: loop.Now().Add(firstLogDelay)}
	w.target = roster.ReportTarget{
		Store: reportStore{g.GetUnguarded(), record.newWaitingCondition()}, StartRevision: record.StartRevision,
	}
	g.wait = w
	g.config.Logger.Error("the store may have lost committed data; joins and leaves wait until every node has reported its rooms",
		"generation", w.id)
	w.writeTombstones(func() {
		w.hasWrittenTombstones = true
		w.repeatUntilSuccess(w.writeRegistry, func() {
			w.hasWrittenRegistry = true
			w.reportIfWritten()
			w.pollRegistry()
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
	return g.IsRecovering() && (g.wait == nil || !g.wait.hasReported || !g.tracker.IsCurrent())
}

// HandleRetirement lets a waiting generation know of a retirement that Config.ListRecords now shows.
func (g *Guard) HandleRetirement() {
	if w := g.wait; w != nil && w.hasWrittenTombstones {
		w.repeatUntilSuccess(w.writeRegistry, func() {})
	}
}

// repeatUntilSuccess abandons attempt, and does not call done, once the wait has ended.
func (w *wait) repeatUntilSuccess(attempt func(done func(error)), done func()) {
	if w.guard.wait != w {
		return
	}
	attempt(func(err error) {
		if err != nil {
			w.guard.config.Loop.RunAfter(roster.RetryInterval, func() { w.repeatUntilSuccess(attempt, done) })
		} else if w.guard.wait == w {
			done()
		}
	})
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

func (w *wait) pollRegistry() {
	g := w.guard
	// The registry is complete only from the write of HasRegistry on.
	hasRegistry := g.tracker.GetRecord().HasRegistry
	if g.wait != w {
		return
	}
	registry.ReadRecords(w.target, func(records []*registry.Node, err error) {
		if g.wait != w {
			return
		}
		if err == nil {
			w.records = records
		}
		w.logIfDue()
		interval := minPollInterval + time.Duration(len(w.records))*pollIntervalPerNode
		switch {
		case g.config.Reporter != nil:
			g.config.Loop.RunAfter(nodePollFactor*interval, w.pollRegistry)
		case err == nil && hasRegistry && len(w.listMissingNodes()) == 0:
			w.openGeneration(func(error) { g.config.Loop.RunAfter(interval, w.pollRegistry) })
		default:
			g.config.Loop.RunAfter(interval, w.pollRegistry)
		}
	})
}

func (w *wait) listMissingNodes() []*registry.Node { return ListMissingNodes(w.records, w.id) }

// ListMissingNodes returns the records that the generation id awaits.
func ListMissingNodes(records []*registry.Node, id string) []*registry.Node {
	return slices.DeleteFunc(slices.Clone(records), func(node *registry.Node) bool {
		return node.State == registry.StateRetired || node.Generation == id
	})
}

func (w *wait) logIfDue() {
	if g := w.guard; g.config.Loop.Now() >= w.logTime {
		w.logTime = g.config.Loop.Now().Add(logInterval)
		g.config.Logger.Error(g.DescribeWait())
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
		roster.EndUnprovenRooms(w.target, tombstones, g.floor, g.config.Loop.GetWallTime().ToStandard(), done)
	})
}

// openGeneration ends the wait. Several gateways may run it at once.
func (w *wait) openGeneration(done func(error)) {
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
		}, done)
	})
}

// updateRecord applies change to the stored record of the generation id. The Guard has read the result when done is called.
func (g *Guard) updateRecord(id string, change func(*Record), done func(error)) {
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
	g.GetUnguarded().Execute(write, func(written store.Result, err error) {
		if err != nil {
			done(err)
			return
		}
		g.executeRead(store.Transaction{}, func(_ store.Result, _ Observation, err error) {
			if err != nil || written.HasSucceeded {
				done(err)
				return
			}
			g.updateRecord(id, change, done)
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
