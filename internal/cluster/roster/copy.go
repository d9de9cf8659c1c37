package roster

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/protocol"
)

// Copy is a committed state of a room, outside the store.
type Copy struct {
	Header Header
	// Members is in ID order, and Log is in version order. Copies may share a Log, whose elements are immutable.
	Members []Record
	Log     []Change
	// Removals is immutable and in identity order. A Delta that is no snapshot has only the new ones, in any order.
	Removals []Removal
	// Attempts is in ID order. Only a snapshot has it, so that of a standby's Copy may be outdated.
	Attempts []Attempts `json:",omitempty"`
}

// newCopy applies log over members.
func newCopy(header Header, members []Record, log []Change) Copy {
	copied := Copy{Header: header, Members: members, Log: log}
	copied.upgradeFormat()
	copied.applyToMembers(log)
	return copied
}

// Delta brings a standby's Copy up to the owner's committed state.
type Delta struct {
	Copy
	// IsSnapshot means that Copy has every member, and the last LogPageSize changes. Otherwise it has only the header and the new changes.
	IsSnapshot bool
	// OlderChanges is the page of the log before version OlderChangesEnd, the oldest that the standby has been sent.
	OlderChanges    []Change
	OlderChangesEnd uint64
	// ClockTime accompanies new Removals, and expires the earlier ones.
	ClockTime storeclock.Time
}

// GetCopy returns the committed state.
func (w *Writer) GetCopy() *Copy {
	copied := &Copy{Header: w.header, Log: slices.Clip(w.Committed.log), Removals: w.removals, Attempts: w.attempts.committed.ListValues()}
	copied.Members = slices.Grow(copied.Members, w.Committed.GetMemberCount())
	for record := range w.Committed.members.IterateValues() {
		copied.Members = append(copied.Members, *record)
	}
	return copied
}

// DeltaCursor is what a standby has been sent. The zero value needs a snapshot.
type DeltaCursor struct {
	header Header
	// firstVersion is that of the oldest change, or 0 if there is no older one to send.
	firstVersion uint64
	removalCount int
}

// HasUnsentChanges reports whether cursor lacks a committed change or removal.
func (w *Writer) HasUnsentChanges(cursor DeltaCursor) bool {
	return cursor.header.Owner != w.header.Owner || cursor.header.Version != w.header.Version || cursor.removalCount != w.removalCount
}

// TakeDelta returns the next part of what a standby lacks, or nil, and advances cursor.
func (w *Writer) TakeDelta(cursor *DeltaCursor) *Delta {
	previous, log := cursor.header, w.Committed.log
	newRemovals := w.listRemovalsAfter(cursor.removalCount)
	cursor.header, cursor.removalCount = w.header, w.removalCount
	changes, isComplete := w.Committed.GetChanges(previous.Version)
	if previous.Owner != w.header.Owner || !isComplete {
		delta := w.GetCopy().NewSnapshot()
		if cursor.firstVersion = 0; len(delta.Log) < len(log) {
			cursor.firstVersion = delta.Log[0].Version
		}
		return delta
	}
	unsentCount, _ := slices.BinarySearchFunc(log, cursor.firstVersion, func(change Change, version uint64) int { return cmp.Compare(change.Version, version) })
	if previous.WriteTime == w.header.WriteTime && unsentCount == 0 {
		return nil
	}
	delta := newDelta(Copy{Header: w.header, Log: changes}, false)
	if len(newRemovals) > 0 {
		delta.Removals, delta.ClockTime = newRemovals, w.Clock.GetLowerBound()
	}
	if unsentCount > 0 {
		delta.OlderChanges = getLastPage(log[:unsentCount])
		delta.OlderChangesEnd, cursor.firstVersion = cursor.firstVersion, delta.OlderChanges[0].Version
	}
	return delta
}

// NewSnapshot returns a Delta that replaces any earlier Copy.
func (c *Copy) NewSnapshot() *Delta {
	content := *c
	content.Members, content.Log = slices.Clone(c.Members), getLastPage(c.Log)
	return newDelta(content, true)
}

func getLastPage(log []Change) []Change { return slices.Clip(log[max(0, len(log)-LogPageSize):]) }

// newDelta omits the header's stored value, which only its owner needs.
func newDelta(content Copy, isSnapshot bool) *Delta {
	content.Header.Encoded = ""
	return &Delta{Copy: content, IsSnapshot: isSnapshot}
}

// ApplyDelta returns the later of c, which may be nil, and the state that delta describes. It may modify c.
func (c *Copy) ApplyDelta(delta *Delta) *Copy {
	if c != nil && c.Header.CreationTime == delta.Header.CreationTime && len(c.Log) > 0 && c.Log[0].Version == delta.OlderChangesEnd {
		c.Log = slices.Concat(delta.OlderChanges, c.Log)
	}
	switch {
	case c != nil && !c.Header.Precedes(delta.Header):
		if delta.IsSnapshot && !delta.Header.Precedes(c.Header) {
			// A lost Delta that had only Removals leaves no gap in the versions, so c may have this header without them.
			c.Removals = mergeRemovals(c.Removals, delta.Removals)
		}
		return c
	case delta.IsSnapshot:
		c = &delta.NewSnapshot().Copy
	case c == nil || c.Header.Owner != delta.Header.Owner || c.Header.Version+uint64(len(delta.Log)) != delta.Header.Version:
		// An earlier Delta was lost, and a snapshot follows.
		return c
	default:
		c.Log = append(c.Log, delta.Log...)
		if len(delta.Removals) > 0 {
			isExpired := func(removal Removal) bool { return removal.Expiry <= delta.ClockTime }
			c.Removals = mergeRemovals(slices.DeleteFunc(slices.Clone(c.Removals), isExpired), delta.Removals)
		}
		c.applyToMembers(delta.Log)
	}
	c.Header = delta.Header
	for len(c.Log) > 0 && c.Header.hasExpired(&c.Log[0]) {
		c.Log = c.Log[1:]
	}
	return c
}

func (c *Copy) findMember(id protocol.MemberID) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.Members, id, func(record Record, id protocol.MemberID) int { return cmp.Compare(record.ID, id) })
}

// applyToMembers deletes those who leave in one pass, since one deletion for each would take quadratic time.
func (c *Copy) applyToMembers(changes []Change) {
	hasLeft := map[protocol.MemberID]bool{}
	for index := range changes {
		c.applyToMember(&changes[index], hasLeft)
	}
	c.deleteMembers(hasLeft)
}

// applyToMember only records a leave in hasLeft, for deleteMembers.
func (c *Copy) applyToMember(change *Change, hasLeft map[protocol.MemberID]bool) {
	if change.Kind == protocol.ChangeLeave {
		hasLeft[change.Record.ID] = true
		return
	}
	delete(hasLeft, change.Record.ID)
	if index, isFound := c.findMember(change.Record.ID); isFound {
		c.Members[index] = change.Record
	} else {
		c.Members = slices.Insert(c.Members, index, change.Record)
	}
}

func (c *Copy) deleteMembers(hasLeft map[protocol.MemberID]bool) {
	if len(hasLeft) > 0 {
		c.Members = slices.DeleteFunc(c.Members, func(record Record) bool { return hasLeft[record.ID] })
	}
}
