package generation

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// Observation is the result of a read that included schema.GenerationKey.
type Observation struct {
	Record   Record
	StoreID  uint64
	Revision int64
}

// accountsFor reports whether the store has everything that witness had seen, or a generation that has replaced it.
func (o Observation) accountsFor(witness wire.GenerationWitness) bool {
	return o.Record.Replaces(witness.ID) || !witness.IsLost && witness.ID == o.Record.ID &&
		cmp.Or(o.Record.RestartRevision, o.Revision) >= witness.Revision && store.IsSameStore(o.StoreID, o.Record.StoreID) &&
		o.Revision >= witness.UnverifiedRevision && o.Record.entry.Revision >= witness.UnverifiedRecordRevision
}

// Tracker is what one process knows of the generations. It has no clock and does no I/O. The zero value knows nothing.
type Tracker struct {
	// record is the latest that accounted for every witness.
	record Record
	// witnesses has one element for each generation that a process has seen and that record does not replace.
	witnesses []wire.GenerationWitness
	// storeID is the latest of the store that has record. It differs from the record's until a restart is verified.
	storeID uint64
	// isVouched means that the latest read has accounted for a revision that some process had seen in a verified store.
	isVouched bool
}

// GetStoreID returns the latest ID of the store that has the accepted record.
func (t *Tracker) GetStoreID() uint64 { return t.storeID }

// HasRestarted reports whether the accepted record predates the store's latest restart.
func (t *Tracker) HasRestarted() bool { return t.storeID != t.record.StoreID }

// IsUnverified reports whether the store has restarted, and the process knows no earlier revision that would reveal a rollback.
func (t *Tracker) IsUnverified() bool { return t.HasRestarted() && !t.isVouched }

// GetRecord returns the latest record that the process has accepted, or the zero value.
func (t *Tracker) GetRecord() Record { return t.record }

// ListWitnesses returns what a request that is sent now must find in the store.
func (t *Tracker) ListWitnesses() []wire.GenerationWitness { return slices.Clone(t.witnesses) }

// GetWitness returns what the process tells others.
func (t *Tracker) GetWitness() wire.GenerationWitness {
	if len(t.witnesses) == 0 {
		return wire.GenerationWitness{}
	}
	return t.witnesses[0]
}

// IsOpen reports whether the store can be used.
func (t *Tracker) IsOpen() bool { return t.IsCurrent() && !t.record.IsWaiting && !t.IsUnverified() }

// IsCurrent reports whether the accepted record, open or waiting, accounts for everything that the process knows,
// and a write would not hide a rollback.
func (t *Tracker) IsCurrent() bool {
	return t.record.ID != "" && len(t.witnesses) == 1 && !t.witnesses[0].IsLost &&
		(!t.IsUnverified() || t.record.RestartRevision != 0)
}

// IsRecovering reports whether a loss is known, and no later generation is known to have opened.
func (t *Tracker) IsRecovering() bool {
	return t.record.IsWaiting ||
		slices.ContainsFunc(t.witnesses, func(witness wire.GenerationWitness) bool { return witness.IsLost })
}

// MergeWitness takes what a process has seen.
func (t *Tracker) MergeWitness(other wire.GenerationWitness) {
	if other.ID == "" || t.record.Replaces(other.ID) {
		return
	}
	index := slices.IndexFunc(t.witnesses, func(witness wire.GenerationWitness) bool { return witness.ID == other.ID })
	if index < 0 {
		t.witnesses = append(t.witnesses, other)
		return
	}
	known := &t.witnesses[index]
	known.Revision, known.IsLost = max(known.Revision, other.Revision), known.IsLost || other.IsLost
	known.UnverifiedRevision = max(known.UnverifiedRevision, other.UnverifiedRevision)
	known.UnverifiedRecordRevision = max(known.UnverifiedRecordRevision, other.UnverifiedRecordRevision)
	if other.OpenID == other.ID {
		known.OpenID = other.OpenID
	}
}

// MarkLost takes a proof that the store lacks data which witness had seen.
func (t *Tracker) MarkLost(witness wire.GenerationWitness) {
	witness.IsLost = true
	t.MergeWitness(witness)
}

// HandleRead takes the result of a read. expected is from ListWitnesses before its request.
func (t *Tracker) HandleRead(expected []wire.GenerationWitness, observed Observation) {
	record := observed.Record
	seen := wire.GenerationWitness{ID: record.ID, OpenID: record.getOpenID(), Revision: observed.Revision}
	if observed.StoreID != record.StoreID {
		// Only the revisions of a verified store vouch for a restart.
		seen.Revision, seen.UnverifiedRevision, seen.UnverifiedRecordRevision = 0, observed.Revision, record.entry.Revision
	}
	for _, witness := range expected {
		if !observed.accountsFor(witness) {
			t.MarkLost(witness)
		}
	}
	if !observed.accountsFor(seen) {
		t.MarkLost(seen)
	}
	// Results can arrive out of order, and a witness may have arrived after the request.
	isOutdated := record.ID == t.record.ID && record.entry.Revision < t.record.entry.Revision
	if record.ID == "" || isOutdated || slices.ContainsFunc(t.witnesses, func(witness wire.GenerationWitness) bool {
		return !record.Replaces(witness.ID) && (witness.IsLost || witness.ID != record.ID)
	}) {
		return
	}
	t.record, t.storeID = record, observed.StoreID
	t.isVouched = slices.ContainsFunc(expected, func(witness wire.GenerationWitness) bool {
		return witness.ID == record.ID && witness.Revision > 0
	})
	t.witnesses = slices.DeleteFunc(t.witnesses, func(witness wire.GenerationWitness) bool { return witness.ID != record.ID })
	t.MergeWitness(seen)
}

// HandleWrite takes the store's ID and revision after a write. expected is from GetWitness before its request,
// and hasAdvanced means that the write has used up a revision.
func (t *Tracker) HandleWrite(expected wire.GenerationWitness, storeID uint64, revision int64, hasAdvanced bool) {
	if expected.ID != t.record.ID {
		return
	}
	isLost := !store.IsSameStore(storeID, t.record.StoreID) ||
		revision < expected.Revision || hasAdvanced && revision == expected.Revision
	if storeID != t.record.StoreID {
		t.storeID, t.isVouched, revision = storeID, expected.Revision > 0, 0
	}
	t.MergeWitness(wire.GenerationWitness{ID: expected.ID, Revision: revision, IsLost: isLost})
}

// PlanVerification returns the record that must replace the observed one after a restart of the store.
// HandleRead must just have taken observed.
func (t *Tracker) PlanVerification(observed Observation) (next Record, isNeeded bool) {
	next = observed.Record
	if next.ID == "" || next.ID != t.record.ID || observed.StoreID == next.StoreID || observed.StoreID != t.storeID {
		return Record{}, false
	}
	if t.isVouched {
		next.markVerified(observed.StoreID)
		return next, true
	}
	next.RestartRevision = observed.Revision
	return next, observed.Record.RestartRevision == 0
}

// PlanRecovery returns the record that must replace the observed one, if that does not account for a loss.
// newID is called if the result is a new generation.
func (t *Tracker) PlanRecovery(observed Observation, newID func() string) (next Record, isNeeded bool) {
	stored := observed.Record
	lost := slices.DeleteFunc(t.ListWitnesses(), func(witness wire.GenerationWitness) bool {
		return !witness.IsLost || stored.Replaces(witness.ID)
	})
	if len(lost) == 0 {
		return Record{}, false
	}
	isStoredLost := t.record.Replaces(stored.ID) ||
		slices.ContainsFunc(lost, func(witness wire.GenerationWitness) bool { return witness.ID == stored.ID })
	// A process that knew less has started stored. It continues, so that the reports so far stay valid.
	if next = stored; !stored.IsWaiting || isStoredLost {
		next = NewSuccessor(newID(), observed.StoreID, stored)
	}
	next.addAncestors(t.record.Ancestors)
	for _, witness := range lost {
		next.addAncestors([]string{witness.ID})
		next.RegistryID = cmp.Or(next.RegistryID, witness.OpenID)
	}
	return next, true
}
