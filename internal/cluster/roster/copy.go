package roster

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// Copy is a committed state of a room, outside the store.
type Copy struct {
	Header Header
	// Members is in ID order, and Log ends at Header.Version.
	Members []Record
	Log     []Change
}

// Delta brings a standby's Copy up to the owner's committed state.
type Delta struct {
	Copy
	// IsSnapshot means that Copy is whole. Otherwise it has only the header and the new changes.
	IsSnapshot bool
}

// GetCopy returns the committed state.
func (w *Writer) GetCopy() *Copy {
	copied := &Copy{Header: w.header, Log: slices.Clone(w.Committed.log)}
	for _, record := range w.Committed.ListRecords() {
		copied.Members = append(copied.Members, *record)
	}
	return copied
}

// GetDelta returns what a standby lacks that has been sent the state with header previous, or nil.
// previous is zero if the standby needs a snapshot.
func (w *Writer) GetDelta(previous Header) *Delta {
	changes, isComplete := w.Committed.GetChanges(previous.Version)
	switch {
	case previous.Owner != w.header.Owner || !isComplete:
		return w.GetCopy().NewSnapshot()
	case previous.WriteTime == w.header.WriteTime:
		return nil
	default:
		return newDelta(Copy{Header: w.header, Log: changes}, false)
	}
}

// NewSnapshot returns a Delta that carries all of c.
func (c *Copy) NewSnapshot() *Delta {
	return newDelta(Copy{c.Header, slices.Clone(c.Members), slices.Clone(c.Log)}, true)
}

// newDelta omits the header's stored value, which only its owner needs.
func newDelta(content Copy, isSnapshot bool) *Delta {
	content.Header.Encoded = ""
	return &Delta{content, isSnapshot}
}

// ApplyDelta returns the later of c, which may be nil, and the state that delta describes. It may modify c.
func (c *Copy) ApplyDelta(delta *Delta) *Copy {
	switch {
	case c != nil && !c.Header.Precedes(delta.Header):
		return c
	case delta.IsSnapshot:
		c = &delta.NewSnapshot().Copy
	case c == nil || c.Header.Owner != delta.Header.Owner || c.Header.Version+uint64(len(delta.Log)) != delta.Header.Version:
		// An earlier Delta was lost, and a snapshot follows.
		return c
	default:
		for _, change := range delta.Log {
			c.applyChange(change)
		}
	}
	c.Header = delta.Header
	for len(c.Log) > 0 && c.Header.hasExpired(&c.Log[0], c.Header.WriteTime) {
		c.Log = c.Log[1:]
	}
	return c
}

func (c *Copy) applyChange(change Change) {
	c.Log = append(c.Log, change)
	index, isFound := slices.BinarySearchFunc(c.Members, change.Record.ID, func(record Record, id protocol.MemberID) int {
		return cmp.Compare(record.ID, id)
	})
	switch {
	case isFound && change.Kind == protocol.ChangeLeave:
		c.Members = slices.Delete(c.Members, index, index+1)
	case isFound:
		c.Members[index] = change.Record
	case change.Kind != protocol.ChangeLeave:
		c.Members = slices.Insert(c.Members, index, change.Record)
	}
}
