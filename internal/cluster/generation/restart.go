package generation

// A restart of the whole store changes its ID if it may hide a rollback of every disk. It is verified once Record.StoreID is the store's again.
//
// A process that knows a revision from before the restart verifies it at once, or finds the loss. A process that knows none
// has nothing to compare, so it waits for one that does, or until every listed node has reported that it knows none or is retired.
// No timeout ends that wait. It keeps the generation, its rooms and its tokens. See journal/store-restarts.md.

// restartWait is one process's part in the wait for the nodes' reports after one restart.
type restartWait struct {
	registryPoll
	storeID uint64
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
		// A node that the stored state shows as drained or lost gets no room until it registers again. So it is no better
		// a witness than one that has first registered after that state, which nobody can await.
		w.skipsInactive, g.restartWait = true, w
		if reporter := g.config.Reporter; reporter != nil {
			w.repeatUntilSuccess(func(done func(error)) {
				// A late write must not replace the node's report to a later generation.
				reporter.WriteReport(reportStore{g.GetUnguarded(), g.tracker.GetRecord().newUnchangedCondition()}, w.id, done)
			}, func() {})
		}
		w.pollRegistry(func() bool { return true }, func(done func(error)) {
			g.updateRecord(g.tracker.GetRecord().ID, func(record *Record) { record.markVerified(storeID) }, done)
		})
	}
}
