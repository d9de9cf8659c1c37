// Package restoration keeps the cluster from using a store that has lost committed data.
//
// Processes tell each other the highest revision that they have seen. A reply with a lower one
// proves a loss. From then on the store counts as unavailable, until every node has written its
// copies of rooms back or has failed. A gateway decides when that is, since it heartbeats every node.
package restoration

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// missingNodeTimeout bounds the wait of CheckMissingCopies for a node, like that of a gateway for an awaited room.
	missingNodeTimeout = 10 * time.Minute
	// writeBackTimeout lets a node that has registered write its copies back, which takes up to 3 ms for each room.
	writeBackTimeout = time.Minute
)

// ErrPending is the result of every transaction during a restoration.
var ErrPending = fmt.Errorf("%w: the store has lost data, which the nodes are writing back", store.ErrUnknownOutcome)

// Config configures a Guard. Every field is required.
type Config struct {
	Loop   *eventloop.Loop
	Store  store.Store
	Logger *slog.Logger
	// ListNodes returns the addresses of the nodes that the process knows.
	ListNodes func() []string
	// HandleLoss is called once for each loss, whichever process noticed it.
	HandleLoss func()
	// HasUnwrittenCopies reports whether the process has rooms left to write back.
	HasUnwrittenCopies func() bool
}

// Guard is a store.Store whose transactions fail during a restoration.
type Guard struct {
	config Config
	status wire.StoreStatus
	// awaited holds the nodes that may have copies. A lost store has forgotten them.
	awaited                sorted.Map[string, string]
	isProbing, isFinishing bool
	// Each failure and reconnection is an interruption, in which the store may
	// have lost data. checkedCount of them precede a request that has succeeded.
	interruptionCount, checkedCount uint64
	// firstMarkRevision is that of the stored loss count in the first read, or nil before it.
	firstMarkRevision *int64
	// lossNoticeTime is when this process learned of the latest loss.
	lossNoticeTime eventloop.Time
	// missingAddresses are those of the nodes from before that loss that have not registered again.
	missingAddresses []string
	// writeBackDeadline is writeBackTimeout after CheckMissingCopies last found such a node.
	writeBackDeadline eventloop.Time
}

// NewGuard returns a Guard that knows of no loss.
func NewGuard(config Config) *Guard { return &Guard{config: config} }

// GetStatus returns what the process knows, for another process's MergeStatus.
func (g *Guard) GetStatus() wire.StoreStatus {
	status := g.status
	if status.IsRestoring {
		status.AwaitedAddresses = g.awaited.ListValues()
	}
	return status
}

// GetLossCount returns the number of losses that the process knows of.
func (g *Guard) GetLossCount() uint64 { return g.status.LossCount }

// GetLossAge returns how long the process has known of the latest loss.
func (g *Guard) GetLossAge() time.Duration { return g.config.Loop.Now().Sub(g.lossNoticeTime) }

// CheckMissingCopies reports whether a node that has missed the latest restoration may still write back a later state of a room.
// It must be called several times in each writeBackTimeout.
func (g *Guard) CheckMissingCopies(isRegistered func(address string) bool) bool {
	now := g.config.Loop.Now()
	g.missingAddresses = slices.DeleteFunc(g.missingAddresses, isRegistered)
	if len(g.missingAddresses) > 0 && g.GetLossAge() < missingNodeTimeout {
		g.writeBackDeadline = now.Add(writeBackTimeout)
	}
	return now < g.writeBackDeadline
}

// RaiseFloor records numbers that a room has used. Those of the rooms that are created after a loss exceed them.
func (g *Guard) RaiseFloor(floor roster.Floor) { g.status.Floor = g.status.Floor.Merge(floor) }

// GetLossFloor returns a Floor that bounds the numbers which a lost store may have held.
func (g *Guard) GetLossFloor() roster.Floor {
	return g.status.Floor.AddLossMargin(g.config.Loop.GetWallTime().ToStandard())
}

// IsRestoring reports whether transactions fail with ErrPending.
func (g *Guard) IsRestoring() bool { return g.status.IsRestoring || g.config.HasUnwrittenCopies() }

// MergeStatus takes what another process knows.
func (g *Guard) MergeStatus(other wire.StoreStatus) {
	g.RaiseFloor(other.Floor)
	if other.LossCount > g.status.LossCount {
		g.startRestoration(other)
	}
	if other.LossCount < g.status.LossCount {
		return
	}
	if g.isOtherStore(other.StoreID) || g.isOtherMark(other.MarkRevision) {
		g.startRestoration(g.newLossStatus())
		return
	}
	g.status.StoreID = cmp.Or(g.status.StoreID, other.StoreID)
	g.status.MarkRevision = cmp.Or(g.status.MarkRevision, other.MarkRevision)
	g.status.Revision = max(g.status.Revision, other.Revision)
	switch {
	case !g.status.IsRestoring:
	case other.IsRestoring:
		g.addAwaited(other.AwaitedAddresses)
	default:
		g.endRestoration()
	}
}

func (g *Guard) isOtherStore(storeID uint64) bool {
	return storeID != 0 && g.status.StoreID != 0 && storeID != g.status.StoreID
}

func (g *Guard) isOtherMark(revision int64) bool {
	return revision != 0 && g.status.MarkRevision != 0 && revision != g.status.MarkRevision
}

// ReportLoss starts a restoration, unless one is in progress.
func (g *Guard) ReportLoss() {
	if !g.IsRestoring() {
		g.startRestoration(g.newLossStatus())
	}
}

// FinishRestoration ends the wait for other nodes, and then calls done. After a failure it must be called again.
func (g *Guard) FinishRestoration(done func()) {
	if g.isFinishing {
		return
	}
	g.isFinishing = true
	lossCount := g.status.LossCount
	roster.RaiseLossFloor(g.GetUnguarded(), g.GetLossFloor(), func(err error) {
		if err != nil || g.status.LossCount != lossCount {
			g.isFinishing = false
			return
		}
		g.unmarkStore(done)
	})
}

func (g *Guard) unmarkStore(done func()) {
	lossCount := g.status.LossCount
	g.executeUnguarded(store.Transaction{
		If: newLossCountCondition(lossCount), Then: []store.Operation{{Kind: store.Delete, Key: schema.RestorationKey}},
	}, func(result store.Result, err error) {
		g.isFinishing = false
		switch {
		case err != nil || !g.status.IsRestoring || g.status.LossCount != lossCount:
		case result.HasSucceeded:
			g.endRestoration()
			done()
		default:
			g.startRestoration(g.newLossStatus())
		}
	})
}

// markStore writes the loss count to the store, unless another process has. It precedes the first write of
// a room, so a mark that is missing at the end, or was written twice, proves a further loss meanwhile.
func (g *Guard) markStore(done func(error)) {
	lossCount := g.status.LossCount
	g.executeChecked(store.Transaction{
		If:   newLossCountCondition(lossCount),
		Then: []store.Operation{{Kind: store.Get, Key: schema.LossCountKey}},
		Else: []store.Operation{newLossCountPut(lossCount), schema.NewPut(schema.RestorationKey, lossCount)},
	}, func(result store.Result, err error) {
		revision := result.Revision
		if result.HasSucceeded {
			revision = result.Entries[0][0].Revision
		}
		switch {
		case err != nil || g.status.LossCount != lossCount:
		case g.isOtherMark(revision):
			g.startRestoration(g.newLossStatus())
		default:
			g.status.MarkRevision = revision
		}
		done(err)
	})
}

func newLossCountCondition(lossCount uint64) []store.Condition {
	return []store.Condition{{Key: schema.LossCountKey, Value: string(newLossCountPut(lossCount).Value)}}
}

func newLossCountPut(lossCount uint64) store.Operation {
	return schema.NewPut(schema.LossCountKey, lossCount)
}

func (g *Guard) endRestoration() {
	g.config.Logger.Info("store restored", "duration", g.GetLossAge())
	g.missingAddresses = slices.Clone(g.awaited.ListValues())
	g.status.IsRestoring, g.awaited = false, sorted.Map[string, string]{}
}

func (g *Guard) newLossStatus() wire.StoreStatus {
	return wire.StoreStatus{LossCount: g.status.LossCount + 1, LossTime: g.config.Loop.Now(), IsRestoring: true}
}

func (g *Guard) startRestoration(status wire.StoreStatus) {
	status.AwaitedAddresses, status.Floor = nil, g.status.Floor
	g.status, g.lossNoticeTime = status, g.config.Loop.Now()
	g.missingAddresses = slices.Concat(g.awaited.ListValues(), g.config.ListNodes())
	if status.IsRestoring {
		g.config.Logger.Error("the store has lost committed data; joins and leaves wait until the nodes have written their rooms back")
		g.addAwaited(g.config.ListNodes())
		// The probe marks the store at once, for the processes that start from now on.
		g.probeRevision()
	}
	g.config.HandleLoss()
}

func (g *Guard) addAwaited(addresses []string) {
	for _, address := range addresses {
		g.awaited.Put(address, address)
	}
}

// Execute implements store.Store.
func (g *Guard) Execute(transaction store.Transaction, done func(store.Result, error)) {
	g.runAfterCheck(transaction, done, g.executeGuarded)
}

// runAfterCheck precedes a write that follows an interruption by a read. On a store that has lost
// data, the write could build on a stale room, and would raise the revision that reveals the loss.
func (g *Guard) runAfterCheck(
	transaction store.Transaction, done func(store.Result, error),
	execute func(store.Transaction, func(store.Result, error)),
) {
	if g.checkedCount == g.interruptionCount || g.IsRestoring() || isRead(transaction) {
		execute(transaction, done)
		return
	}
	g.executeChecked(newProbe(), func(_ store.Result, err error) {
		if err != nil {
			done(store.Result{}, err)
			return
		}
		execute(transaction, done)
	})
}

func newProbe() store.Transaction {
	return store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.RestorationKey}}}
}

func (g *Guard) executeGuarded(transaction store.Transaction, done func(store.Result, error)) {
	if g.IsRestoring() {
		g.config.Loop.RunAfter(0, func() { done(store.Result{}, ErrPending) })
		return
	}
	lossCount := g.status.LossCount
	g.executeUnguarded(transaction, func(result store.Result, err error) {
		if err == nil && g.status.LossCount != lossCount {
			result, err = store.Result{}, ErrPending
		}
		done(result, err)
	})
}

func (g *Guard) executeUnguarded(transaction store.Transaction, done func(store.Result, error)) {
	if !g.status.IsRestoring || g.status.MarkRevision != 0 {
		g.executeChecked(transaction, done)
		return
	}
	g.markStore(func(err error) {
		if err != nil {
			done(store.Result{}, err)
			return
		}
		g.executeUnguarded(transaction, done)
	})
}

// executeChecked runs transaction, and starts a restoration if its result proves a loss.
func (g *Guard) executeChecked(transaction store.Transaction, done func(store.Result, error)) {
	known, interruptionCount := g.status, g.interruptionCount
	readsLossCount := !known.IsRestoring && isRead(transaction)
	if readsLossCount {
		transaction.Then = append(slices.Clip(transaction.Then), store.Operation{Kind: store.Get, Key: schema.LossCountKey})
	}
	g.config.Store.Execute(transaction, func(result store.Result, err error) {
		isOtherHistory := false
		if readsLossCount && err == nil {
			last := len(result.Entries) - 1
			isOtherHistory = g.checkLossCount(known.LossCount, result.Entries[last])
			result.Entries = result.Entries[:last]
		}
		minRevision := known.Revision
		if result.HasSucceeded && slices.ContainsFunc(transaction.Then, isPut) {
			minRevision++
		}
		switch {
		case err != nil:
			g.interruptionCount++
		case known.LossCount != g.status.LossCount:
		case result.Revision < minRevision || isOtherHistory || g.isOtherStore(result.StoreID):
			g.startRestoration(g.newLossStatus())
		default:
			g.checkedCount = max(g.checkedCount, interruptionCount)
			g.status.StoreID, g.status.Revision = result.StoreID, max(g.status.Revision, result.Revision)
		}
		done(result, err)
	})
}

// checkLossCount reports whether the stored loss count, in entries, reveals a loss that the revision may hide:
// the store is an old disk with a higher revision, or other processes have begun to write their rooms back.
func (g *Guard) checkLossCount(knownCount uint64, entries []store.Entry) (hasChanged bool) {
	var stored store.Entry
	if len(entries) > 0 {
		stored = entries[0]
	}
	if knownCount > 0 {
		return !bytes.Equal(stored.Value, newLossCountPut(knownCount).Value)
	}
	// The store may hold a count from before every running process started.
	if g.firstMarkRevision == nil {
		g.firstMarkRevision = &stored.Revision
	}
	return stored.Revision != *g.firstMarkRevision
}

func isRead(transaction store.Transaction) bool {
	return len(transaction.If) == 0 &&
		!slices.ContainsFunc(transaction.Then, func(operation store.Operation) bool { return operation.Kind != store.Get })
}

func isPut(operation store.Operation) bool { return operation.Kind == store.Put }

// Watch implements store.Store. A snapshot follows each reconnection, and so each loss.
func (g *Guard) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	return g.config.Store.Watch(prefix, func(event store.WatchEvent) {
		if event.IsSnapshot {
			g.interruptionCount++
			// The snapshot is about to replace the registry from which the nodes are listed.
			g.addAwaited(g.config.ListNodes())
			g.probeRevision()
		}
		handle(event)
	})
}

func (g *Guard) probeRevision() {
	if g.isProbing {
		return
	}
	g.isProbing = true
	g.executeUnguarded(newProbe(), func(result store.Result, err error) {
		g.isProbing = false
		switch {
		case err != nil:
			g.config.Loop.RunAfter(roster.RetryInterval, g.probeRevision)
		case g.status.IsRestoring && g.status.MarkRevision == 0:
			g.probeRevision()
		case g.status.IsRestoring:
		case len(result.Entries[0]) > 0:
			// No process that knows of this restoration may be able to reach this one.
			lossCount, _ := schema.Decode[uint64](result.Entries[0][0])
			g.MergeStatus(wire.StoreStatus{LossCount: lossCount, LossTime: g.config.Loop.Now(), IsRestoring: true})
		default:
			g.awaited = sorted.Map[string, string]{}
		}
	})
}

// GetUnguarded returns a Store whose transactions run during a restoration too, and still reveal a loss.
func (g *Guard) GetUnguarded() store.Store { return unguardedStore{g} }

type unguardedStore struct{ *Guard }

func (s unguardedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.executeUnguarded(transaction, done)
}
