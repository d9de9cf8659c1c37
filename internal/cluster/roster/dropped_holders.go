package roster

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// This file writes a Tombstone for each dropped holder whose Copy the room has passed. It states only a version that
// the Writer has seen committed, so that the loss of a reply ends no room whose Writer survives.

const (
	// maxTombstoneCount bounds those of one transaction. Each delays the pruning of one change.
	maxTombstoneCount = maxBatchSize / 2
	// droppedHolderRetention exceeds the Retention of a Copy after its node's role has ended.
	droppedHolderRetention = 2 * Retention
)

// DroppedHolder is a grant that the header no longer names. Its node may report its Copy after a loss of the store.
type DroppedHolder struct {
	Grant
	// MaxVersion bounds the version of that Copy.
	MaxVersion uint64 `json:"max,omitzero"`
	// CoveredVersion is a version that the Copy has reached, or that a Tombstone states.
	CoveredVersion uint64 `json:"covered,omitzero"`
	// ExpiryTime is the LogTime at which the entry ends. It is 0 until CoveredVersion exceeds MaxVersion, or the grant
	// is dismissed or retired. While the entry lasts, Restore repeats its Tombstone, which no watch may have delivered.
	ExpiryTime eventloop.Time `json:"expiry,omitzero"`
}

func (d DroppedHolder) needsTombstone(version uint64) bool {
	return d.CoveredVersion < version && d.CoveredVersion <= d.MaxVersion
}

// addDroppedHolders adds to h.DroppedHolders each holder of previous that h does not name,
// unless ackedVersions shows that it has an empty roster and so can restore nobody.
func (h *Header) addDroppedHolders(previous Header, ackedVersions map[Grant]uint64) {
	for _, holder := range previous.ListHolders() {
		isHarmless := h.MemberCount == 0 && ackedVersions[holder] == h.Version
		if !h.HasHolder(holder) && !isHarmless {
			hasSameAddress := func(dropped DroppedHolder) bool { return dropped.Address == holder.Address }
			h.DroppedHolders = append(slices.DeleteFunc(slices.Clone(h.DroppedHolders), hasSameAddress),
				DroppedHolder{Grant: holder, MaxVersion: h.Version, CoveredVersion: ackedVersions[holder]})
		}
	}
}

// listTombstonePuts returns a Tombstone at the version of h for each of its DroppedHolders.
func (h Header) listTombstonePuts() (puts []store.Operation) {
	for _, dropped := range h.DroppedHolders {
		puts = append(puts, NewTombstonePut(h.newTombstone(dropped.Address).GetKey()))
	}
	return puts
}

// HandleHolderAck takes a roster version that the Copy of a holder, or of one of the DroppedHolders, has reached.
func (w *Writer) HandleHolderAck(grant Grant, version uint64) {
	if w.header.HasHolder(grant) {
		w.ackedVersions[grant] = max(w.ackedVersions[grant], version)
	}
	w.updateDroppedHolder(grant, func(dropped *DroppedHolder) {
		dropped.CoveredVersion = max(dropped.CoveredVersion, min(version, dropped.MaxVersion))
	})
}

// HandleGrantEnd takes the dismissal or retirement of one of the DroppedHolders. It causes no write.
func (w *Writer) HandleGrantEnd(grant Grant) {
	w.updateDroppedHolder(grant, func(dropped *DroppedHolder) {
		dropped.ExpiryTime = w.loop.Now().Add(w.logClockOffset + droppedHolderRetention)
	})
}

func (w *Writer) updateDroppedHolder(grant Grant, update func(*DroppedHolder)) {
	holders := &w.stagedHeader.DroppedHolders
	if index := slices.IndexFunc(*holders, func(dropped DroppedHolder) bool { return dropped.Grant == grant }); index >= 0 {
		*holders = slices.Clone(*holders)
		update(&(*holders)[index])
	}
}

// StageTombstones writes those that the claim has made necessary. The callbacks of w must be set.
func (w *Writer) StageTombstones() { w.scheduleBatch() }

func (w *Writer) needsTombstone() bool {
	return slices.ContainsFunc(w.stagedHeader.DroppedHolders, func(dropped DroppedHolder) bool {
		return dropped.needsTombstone(w.header.Version)
	})
}

// takeTombstones updates the DroppedHolders of next, which is to replace the committed header.
// It returns the operations that must commit with it.
func (w *Writer) takeTombstones(next *Header) (puts []store.Operation) {
	w.ackedVersions[w.header.Owner] = next.Version
	next.addDroppedHolders(w.header, w.ackedVersions)
	maps.DeleteFunc(w.ackedVersions, func(grant Grant, _ uint64) bool { return !next.HasHolder(grant) })
	var kept []DroppedHolder
	for _, dropped := range next.DroppedHolders {
		if dropped.needsTombstone(w.header.Version) && len(puts) < maxTombstoneCount {
			puts = append(puts, NewTombstonePut(w.header.newTombstone(dropped.Address).GetKey()))
			if dropped.CoveredVersion = w.header.Version; dropped.CoveredVersion > dropped.MaxVersion {
				dropped.ExpiryTime = next.LogTime.Add(droppedHolderRetention)
			}
		}
		if dropped.ExpiryTime == 0 || next.LogTime < dropped.ExpiryTime {
			kept = append(kept, dropped)
		}
	}
	next.DroppedHolders, w.stagedHeader.DroppedHolders = kept, kept
	return puts
}
