package generation

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// probeInterval spaces the reads of the record while the generation is not open. A watch can take seconds to restart.
const probeInterval = 100 * time.Millisecond

// ErrPending is the result of every transaction while the generation is not open.
var ErrPending = fmt.Errorf("%w: the store may have lost data, and its generation has not opened", store.ErrUnknownOutcome)

// Config configures a Guard.
type Config struct {
	Loop   *eventloop.Loop
	Store  store.Store
	Logger *slog.Logger
	// Seed supplies the IDs of generations. It must be random for each start of the process.
	Seed uint64
	// ExpectsData makes an empty store a loss, and never a first installation.
	ExpectsData bool
	// ListRecords returns the process's copy of the registry, and whether that covers every cell.
	ListRecords func() (records []*registry.Node, isWhole bool)
	// Reporter is nil for a gateway, which has no copies and opens the generation. A node must call WatchTombstones.
	Reporter Reporter
}

// Reporter is a forwarding node's part in a generation.
type Reporter interface {
	// WriteCopies writes every copy of a room to target, and then calls done. A later call abandons it.
	WriteCopies(target roster.ReportTarget, done func())
	// WriteReport writes the node's record with generationID to target. It is repeated after an error.
	WriteReport(target store.Store, generationID string, done func(error))
	// HandleOpen follows the end of a wait. hasMissed means that the node's copies were not part of it.
	HandleOpen(hasMissed bool)
	// NeedsTombstone is false only for one of this node's address that supersedes no copy of it.
	NeedsTombstone(tombstone roster.Tombstone) bool
}

// Guard is a store.Store whose transactions fail unless the generation is open.
type Guard struct {
	config  Config
	random  *rand.Rand
	tracker Tracker
	floor   roster.Floor
	// openRecord is the latest that the process has seen open, and openTime when it first did.
	openRecord Record
	openTime   eventloop.Time
	// wait is nil unless the tracker's record is waiting.
	wait *wait
	// restartWait is nil unless the tracker is unverified.
	restartWait *restartWait
	earlier     earlierRegistry
	tombstones  tombstoneView
	// Each failure and reconnection is an interruption, in which the store may
	// have lost data. checkedCount of them precede a read that has succeeded.
	interruptionCount, checkedCount uint64
	probeTimer                      *eventloop.Timer
	isProbing, needsProbe           bool
}

// NewGuard returns a Guard that starts to read the store's generation.
func NewGuard(config Config) *Guard {
	g := &Guard{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), interruptionCount: 1}
	g.probeTimer = config.Loop.RunAfter(0, g.probeStore)
	g.earlier = newEarlierRegistry(config.Loop.NewTimer(g.expireEarlierRegistry))
	config.Loop.RunEvery(tombstoneSweepInterval, g.sweepTombstones)
	if config.Reporter == nil {
		g.WatchTombstones("", 0)
	}
	config.Store.Watch(schema.GenerationKey, func(store.WatchEvent) { g.probeStore() })
	return g
}

// GetOpenRecord returns the latest generation that the process has seen open, or the zero value.
func (g *Guard) GetOpenRecord() Record { return g.openRecord }

// IsOpen reports whether the open generation accounts for everything that the process knows.
func (g *Guard) IsOpen() bool { return g.tracker.IsOpen() }

// IsVerifiedStore reports whether the generation is open, and the store with storeID has been read since every interruption.
func (g *Guard) IsVerifiedStore(storeID uint64) bool {
	return g.IsOpen() && !g.tracker.HasRestarted() && storeID == g.tracker.GetStoreID() && g.checkedCount == g.interruptionCount
}

// IsRecovering reports whether transactions fail with ErrPending because of a loss, or of a restart that may hide one.
func (g *Guard) IsRecovering() bool { return g.tracker.IsRecovering() || g.tracker.IsUnverified() }

// GetStatus returns what the process knows, for another process's MergeStatus.
func (g *Guard) GetStatus() wire.StoreStatus {
	return wire.StoreStatus{Witness: g.tracker.GetWitness(), Floor: g.floor}
}

// MergeStatus takes what another process knows. It reports whether that process lacks this one's generation or loss.
func (g *Guard) MergeStatus(other wire.StoreStatus) (isOtherBehind bool) {
	g.RaiseFloor(other.Floor)
	g.tracker.MergeWitness(other.Witness)
	g.handleTrackerChange()
	own := g.tracker.GetWitness()
	return own.ID != other.Witness.ID || own.IsLost && !other.Witness.IsLost
}

// RaiseFloor records numbers that a room has used. Those of the rooms that are created after a loss exceed them.
func (g *Guard) RaiseFloor(floor roster.Floor) { g.floor = g.floor.Merge(floor) }

// ReportLoss takes a proof, from a transaction that has just ended, that the open generation lacks committed data.
func (g *Guard) ReportLoss() {
	if !g.tracker.IsRecovering() {
		g.tracker.MarkLost(g.tracker.GetWitness())
		g.handleTrackerChange()
	}
}

func (g *Guard) handleTrackerChange() {
	switch record := g.tracker.GetRecord(); {
	case record.IsWaiting && (g.wait == nil || g.wait.id != record.ID):
		g.startWait(record)
	case !record.IsWaiting && record.ID != g.openRecord.ID:
		g.finishWait(record)
	case !record.IsWaiting:
		g.openRecord = record
	}
	g.updateRestartWait()
	if (!g.tracker.IsOpen() || g.tracker.HasRestarted()) && !g.isProbing && !g.probeTimer.IsSet() {
		g.probeTimer.SetAfter(0)
	}
}

// Execute implements store.Store.
func (g *Guard) Execute(transaction store.Transaction, done func(store.Result, error)) {
	if g.IsRecovering() {
		g.config.Loop.RunAfter(0, func() { done(store.Result{}, ErrPending) })
		return
	}
	id := g.tracker.GetRecord().ID
	g.executeIf(g.tracker.IsOpen, transaction, func(result store.Result, err error) {
		if err == nil && (!g.tracker.IsOpen() || id != "" && id != g.tracker.GetRecord().ID) {
			result, err = store.Result{}, ErrPending
		}
		done(result, err)
	})
}

// GetUnguarded returns a Store whose transactions also run while the generation waits. They still reveal a loss.
func (g *Guard) GetUnguarded() store.Store { return unguardedStore{g} }

type unguardedStore struct{ *Guard }

func (s unguardedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	s.executeIf(s.tracker.IsCurrent, transaction, done)
}

// executeIf runs a read at once, and a write only while canWrite. After an interruption it reads first: on a
// store that has lost data, the write could build on a stale room, and would raise the revision that reveals the loss.
func (g *Guard) executeIf(canWrite func() bool, transaction store.Transaction, done func(store.Result, error)) {
	switch {
	case isRead(transaction):
		g.executeRead(transaction, func(result store.Result, _ Observation, err error) { done(result, err) })
	case g.checkedCount == g.interruptionCount && canWrite():
		g.executeWrite(transaction, done)
	default:
		g.executeRead(store.Transaction{}, func(_ store.Result, _ Observation, err error) {
			switch {
			case err != nil:
				done(store.Result{}, err)
			case !canWrite():
				done(store.Result{}, ErrPending)
			default:
				g.executeWrite(transaction, done)
			}
		})
	}
}

// executeRead adds the generation's record to transaction.
func (g *Guard) executeRead(transaction store.Transaction, done func(store.Result, Observation, error)) {
	expected, interruptionCount, recordIndex := g.tracker.ListWitnesses(), g.interruptionCount, len(transaction.Then)
	transaction.Then = append(slices.Clip(transaction.Then), store.Operation{Kind: store.Get, Key: schema.GenerationKey})
	g.config.Store.Execute(transaction, func(result store.Result, err error) {
		observed := Observation{StoreID: result.StoreID, Revision: result.Revision}
		if err == nil {
			observed.Record, err = g.decodeRecord(result.Entries[recordIndex])
		}
		if err != nil {
			g.interruptionCount++
			done(store.Result{}, observed, err)
			return
		}
		result.Entries = result.Entries[:recordIndex]
		g.checkedCount = max(g.checkedCount, interruptionCount)
		g.tracker.HandleRead(expected, observed)
		g.handleTrackerChange()
		done(result, observed, nil)
	})
}

func (g *Guard) decodeRecord(entries []store.Entry) (Record, error) {
	if known := g.tracker.GetRecord(); len(entries) > 0 && bytes.Equal(entries[0].Value, known.entry.Value) {
		return known, nil
	}
	return DecodeRecord(entries)
}

func (g *Guard) executeWrite(transaction store.Transaction, done func(store.Result, error)) {
	expected := g.tracker.GetWitness()
	g.config.Store.Execute(transaction, func(result store.Result, err error) {
		if err != nil {
			g.interruptionCount++
		} else {
			hasAdvanced := result.HasSucceeded && slices.ContainsFunc(transaction.Then, isPut)
			g.tracker.HandleWrite(expected, result.StoreID, result.Revision, hasAdvanced)
			g.handleTrackerChange()
		}
		done(result, err)
	})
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
			// The snapshot may be about to replace the process's copy of the registry.
			g.saveEarlierRegistry()
			g.probeStore()
		}
		handle(event)
	})
}

// probeStore reads the record, and replaces it if it is absent or does not account for a loss or a restart.
// It repeats until the generation is open.
func (g *Guard) probeStore() {
	if g.needsProbe = g.isProbing; g.isProbing {
		return
	}
	g.isProbing = true
	g.executeRead(store.Transaction{}, func(_ store.Result, observed Observation, err error) {
		if err != nil {
			g.finishProbe(err)
		} else if next, isNeeded := g.tracker.PlanRecovery(observed, g.newID); isNeeded {
			g.writeRecord(observed.Record, next)
		} else if next, isNeeded := g.tracker.PlanVerification(observed); isNeeded {
			g.writeRecord(observed.Record, next)
		} else if stored := observed.Record; stored.isOutdated && g.tracker.IsCurrent() {
			g.writeRecord(stored, stored)
		} else if next, isNeeded := g.planEarlierCreation(stored); isNeeded {
			g.writeRecord(stored, next)
		} else if stored.ID == "" && g.tracker.GetWitness().ID == "" {
			g.writeFirstRecord()
		} else {
			g.finishProbe(nil)
		}
	})
}

func (g *Guard) finishProbe(err error) {
	switch g.isProbing = false; {
	case err != nil:
		g.probeTimer.SetAfter(roster.RetryInterval)
	case g.needsProbe:
		g.probeStore()
	case !g.tracker.IsOpen() || g.tracker.HasRestarted():
		g.probeTimer.SetAfter(probeInterval)
	}
}

// writeRecord dates the upgrade if stored is an earlier program's. From then on such a program can neither read nor write.
func (g *Guard) writeRecord(stored, next Record) {
	write := func() {
		g.config.Store.Execute(stored.NewReplacement(next), func(_ store.Result, err error) {
			g.needsProbe = true
			g.finishProbe(err)
		})
	}
	if !stored.isOutdated {
		write()
		return
	}
	storeclock.ReadTime(g.config.Store, func(now storeclock.Time, err error) {
		if next.UpgradeTime = now; err == nil {
			write()
		} else {
			g.finishProbe(err)
		}
	})
}

// writeFirstRecord handles a store without a record, of which no process is known to have seen one.
func (g *Guard) writeFirstRecord() {
	g.findData([]string{schema.NodePrefix, schema.FloorPrefix, schema.HeaderPrefix}, func(hasData bool, storeID uint64, err error) {
		switch {
		case err != nil || g.tracker.GetWitness().ID != "":
			g.finishProbe(err)
		case hasData:
			g.writeRecord(Record{}, Record{ID: FirstID, StoreID: storeID, IsInitial: true})
		default:
			// An empty store may replace one whose revocations nobody remembers.
			isLoss, nowMillis := g.config.ExpectsData, g.config.Loop.GetWallTime().ToStandard().UnixMilli()
			g.writeRecord(Record{}, Record{ID: g.newID(), StoreID: storeID, IsInitial: !isLoss, IsWaiting: isLoss, MinIssueMillis: nowMillis})
		}
	})
}

// planEarlierCreation corrects a first installation that a node has dated in a gateway's future. Only the gateways'
// clocks have to agree with the tokens' issuer.
func (g *Guard) planEarlierCreation(stored Record) (next Record, isNeeded bool) {
	next = stored
	next.MinIssueMillis = g.config.Loop.GetWallTime().ToStandard().UnixMilli()
	return next, g.config.Reporter == nil && stored.IsInitial && g.tracker.IsCurrent() && stored.MinIssueMillis > next.MinIssueMillis
}

// findData reads prefixes in turn, until one has a key.
func (g *Guard) findData(prefixes []string, done func(hasData bool, storeID uint64, err error)) {
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, prefixes[0])}}
	g.config.Store.Execute(read, func(result store.Result, err error) {
		if hasData := err == nil && len(result.Entries[0]) > 0; hasData || err != nil || len(prefixes) == 1 {
			done(hasData, result.StoreID, err)
			return
		}
		g.findData(prefixes[1:], done)
	})
}

func (g *Guard) newID() string { return FormatID(g.random.Uint64()) }

// FormatID returns the generation ID for a random number.
func FormatID(random uint64) string { return fmt.Sprintf("%016x", random) }
