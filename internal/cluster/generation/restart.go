package generation

import (
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// A restart of the whole store changes its ID if it may hide a rollback of every disk. It is verified once Record.StoreID is the store's again.
//
// A process that knows a revision from before the restart verifies it at once, or finds the loss. A process that knows none
// has nothing to compare, so it waits for one that does, or until every listed node has reported that it knows none or is retired.
// No timeout ends that wait. It keeps the generation, its rooms and its tokens, unless the store is known to
// run on copies of its directories. See journal/store-restarts.md and journal/copied-directories.md.

// restartWait is one process's part in the wait for the nodes' reports after one restart.
type restartWait struct {
	registryPoll
	storeID uint64
	// holders has the address of each node that a stored header names. It is nil until a gateway has read them all.
	holders    map[string]bool
	isScanning bool
}

// isLostWithoutRooms reports whether the stored state shows node as drained or lost, and as dropped from every room. It can
// have changed a room only after a later claim. So can a node that has first registered later, which nobody can await.
func (w *restartWait) isLostWithoutRooms(node *registry.Node) bool {
	if node.State != registry.StateInactive && !node.IsLost {
		return false
	}
	if !w.isScanning && w.guard.config.Reporter == nil {
		w.isScanning = true
		w.repeatUntilSuccess(w.readHolders, func() {})
	}
	return w.holders != nil && !w.holders[node.Address]
}

// readHolders needs no snapshot, since no header changes before the restart is verified.
func (w *restartWait) readHolders(done func(error)) {
	holders := map[string]bool{}
	roster.ScanHeaders(w.guard.GetUnguarded(), func(headers []roster.Header) {
		for _, header := range headers {
			for _, grant := range header.ListHolders() {
				holders[grant.Address] = true
			}
		}
	}, func(err error) {
		if err == nil {
			w.holders = holders
		}
		done(err)
	})
}

// updateRestartWait starts or ends the wait. The reports to a waiting generation use the same field, and go first.
func (g *Guard) updateRestartWait() {
	storeID := g.tracker.GetStoreID()
	switch {
	case !g.tracker.IsUnverified() || !g.tracker.IsCurrent() || g.wait != nil:
		g.restartWait = nil
	case g.restartWait == nil || g.restartWait.storeID != storeID:
		w := &restartWait{storeID: storeID}
		w.registryPoll = g.newRegistryPoll("restart-"+FormatID(storeID), func() bool { return g.restartWait == w })
		// Any running node can spare a copied store its loss, and the generation after that loss would await each one too.
		if g.restartWait = w; !store.IsCopiedSince(g.tracker.GetRecord().StoreID, storeID) {
			w.isExempt = w.isLostWithoutRooms
		}
		if reporter := g.config.Reporter; reporter != nil {
			w.repeatUntilSuccess(func(done func(error)) {
				// A late write must not replace the node's report to a later generation.
				reporter.WriteReport(reportStore{g.GetUnguarded(), g.tracker.GetRecord().newUnchangedCondition()}, w.id, done)
			}, func() {})
		}
		w.pollRegistry(func() bool { return true }, func(done func(error)) {
			if store.IsCopiedSince(g.tracker.GetRecord().StoreID, storeID) {
				g.ReportLoss()
				done(nil)
				return
			}
			g.updateRecord(g.tracker.GetRecord().ID, func(record *Record) { record.markVerified(storeID) }, done)
		})
	}
}
