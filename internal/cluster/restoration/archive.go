package restoration

import (
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// copyLifetime is how long a copy outlasts the node's role in its room. It is shorter than
	// roster.Retention, so that a lost store seldom regains a room that was deleted in the ordinary way.
	copyLifetime = roster.Retention - time.Minute
	// scanLifetime is how long after its scanTime the holder of a scanned copy replaces other holders. It spans a few scans. Without
	// a limit, the holders of every earlier scan would do so too, and each restart of a node would add three.
	scanLifetime = 3 * time.Minute
	// maxWriteCount rooms are written at once. More end a restoration sooner, until the store's deadline is exceeded.
	maxWriteCount = 16
)

// Archive holds the latest committed state that a node has seen of each room, and writes it back after a loss.
type Archive struct {
	loop   *eventloop.Loop
	logger *slog.Logger
	target store.Store
	copies map[string]*ArchivedCopy
	// unwritten holds the names that wait for one of the writes in progress to end.
	unwritten []string
	writing   []*roster.Copy
}

// ArchivedCopy is one room in an Archive.
type ArchivedCopy struct {
	*roster.Copy
	// Holders are the processes that are known to keep a copy.
	Holders []roster.Grant
	// IsScanned means that the copy is from a node's scan of the store. scanTime is when this node last received it, or had the room in its share.
	IsScanned bool
	scanTime  eventloop.Time
	// usageTime is when the node last owned the room or stood by for it.
	usageTime eventloop.Time
	// retiredEpoch is the highest of the earlier rooms of this name.
	retiredEpoch profile.Epoch
}

// NewArchive returns an empty Archive that writes to target.
func NewArchive(loop *eventloop.Loop, logger *slog.Logger, target store.Store) *Archive {
	return &Archive{loop: loop, logger: logger, target: target, copies: map[string]*ArchivedCopy{}}
}

// GetCopy returns the copy of room, or nil. The next ApplyDelta may modify it.
func (a *Archive) GetCopy(room string) *roster.Copy {
	if archived := a.copies[room]; archived != nil {
		return archived.Copy
	}
	return nil
}

// GetArchivedCopy is GetCopy with the copy's holders.
func (a *Archive) GetArchivedCopy(room string) *ArchivedCopy { return a.copies[room] }

// IsEmpty reports whether the Archive has no copy.
func (a *Archive) IsEmpty() bool { return len(a.copies) == 0 }

// GetRetiredEpoch returns the highest epoch that the node has seen in other rooms with the name of header.
// It exceeds the room's own only if the room was created while nobody knew of a loss of the store.
func (a *Archive) GetRetiredEpoch(header roster.Header) profile.Epoch {
	archived := a.copies[header.Room]
	switch {
	case archived == nil:
		return 0
	case archived.Header.IsOtherRoom(header):
		return max(archived.retiredEpoch, archived.Header.LastEpoch)
	default:
		return archived.retiredEpoch
	}
}

// PutCopy takes an owner's state, unless the Archive has a later one.
func (a *Archive) PutCopy(copied *roster.Copy) {
	if known := a.GetCopy(copied.Header.Room); known == nil || !copied.Header.Precedes(known.Header) {
		a.replaceCopy(copied)
	}
}

// LacksState reports whether the Archive has no copy of the room of header, or an earlier one.
func (a *Archive) LacksState(header roster.Header) bool {
	known := a.GetCopy(header.Room)
	return known == nil || known.Header.Precedes(header)
}

// PutScannedCopy takes a room that was read from the store, and that holders keep. The node remains one of the room's own holders if it is.
func (a *Archive) PutScannedCopy(copied *roster.Copy, holders []roster.Grant) {
	room := copied.Header.Room
	if previous := a.copies[room]; a.LacksState(copied.Header) {
		a.replaceCopy(copied)
		// A standby's copy lacks only the release.
		a.copies[room].IsScanned = previous == nil || previous.IsScanned || previous.Header.GetFloor() != copied.Header.GetFloor()
	}
	if archived := a.copies[room]; archived.IsScanned && !copied.Header.Precedes(archived.Header) {
		archived.Holders, archived.scanTime = holders, a.loop.Now()
	}
}

// RenewScannedCopies makes scanner, which is this node, the first holder of the scanned copies of the rooms for which isInShare is true.
func (a *Archive) RenewScannedCopies(scanner roster.Grant, isInShare func(room string) bool) {
	// The order of this iteration has no effect on any output.
	for room, archived := range a.copies {
		if !archived.IsScanned || !isInShare(room) {
			continue
		}
		if archived.scanTime = a.loop.Now(); slices.Index(archived.Holders, scanner) != 0 {
			others := slices.DeleteFunc(slices.Clone(archived.Holders), func(holder roster.Grant) bool { return holder.Address == scanner.Address })
			archived.Holders = slices.Insert(others, 0, scanner)
		}
	}
}

// ApplyDelta takes what an owner has replicated, or what a holder of an ended room has sent to holders.
func (a *Archive) ApplyDelta(delta *roster.Delta, holders []roster.Grant) {
	known := a.GetCopy(delta.Header.Room)
	if updated := known.ApplyDelta(delta); updated != known {
		a.replaceCopy(updated)
	}
	archived := a.copies[delta.Header.Room]
	if len(holders) == 0 && archived != nil && archived.Header.WriteTime == delta.Header.WriteTime {
		holders = delta.Header.ListHolders()
	}
	// The holders of an outdated copy do not hold this one. A standby's copy lacks only the release, and has the same Floor.
	if len(holders) > 0 && archived != nil && (!delta.Header.Precedes(archived.Header) || delta.Header.GetFloor() == archived.Header.GetFloor()) {
		archived.Holders, archived.IsScanned = holders, false
	}
}

func (a *Archive) replaceCopy(copied *roster.Copy) {
	archived := &ArchivedCopy{Copy: copied, Holders: copied.Header.ListHolders(), usageTime: a.loop.Now(), retiredEpoch: a.GetRetiredEpoch(copied.Header)}
	if previous := a.copies[copied.Header.Room]; previous != nil && len(archived.Holders) == 0 {
		// The header of a released room names nobody.
		archived.Holders = previous.Holders
	}
	a.copies[copied.Header.Room] = archived
}

// RemoveExpired removes the copies of the rooms for which isHeld has been false for copyLifetime.
// That of an ended room stays until its Removals have expired at clockTime, as in the store, but without its log.
func (a *Archive) RemoveExpired(isHeld func(room string) bool, clockTime storeclock.Time) {
	// The order of this iteration has no effect on any output.
	for room, archived := range a.copies {
		switch {
		case isHeld(room):
			archived.usageTime = a.loop.Now()
		case a.loop.Now().Sub(archived.usageTime) <= copyLifetime:
		case len(archived.Members) == 0 && archived.Header.HasActiveRemovals(clockTime):
			archived.Log = nil
		default:
			delete(a.copies, room)
		}
	}
}

// ListEndedRooms returns the copies of the rooms that have no member and for which isSelected is true, in name order.
// It omits those of a scan that is over scanLifetime old.
func (a *Archive) ListEndedRooms(isSelected func(*ArchivedCopy) bool) (copies []*ArchivedCopy) {
	for _, archived := range a.copies {
		isSuperseded := archived.IsScanned && a.loop.Now().Sub(archived.scanTime) > scanLifetime
		if len(archived.Members) == 0 && !isSuperseded && isSelected(archived) {
			copies = append(copies, archived)
		}
	}
	slices.SortFunc(copies, func(left, right *ArchivedCopy) int { return strings.Compare(left.Header.Room, right.Header.Room) })
	return copies
}

// ListUnwrittenCopies returns the copies that a restoration has yet to write.
func (a *Archive) ListUnwrittenCopies() []*roster.Copy {
	copies := slices.Clone(a.writing)
	for _, room := range a.unwritten {
		if copied := a.GetCopy(room); copied != nil {
			copies = append(copies, copied)
		}
	}
	return copies
}

// RestoreAll writes back every room of which the store has an earlier state.
func (a *Archive) RestoreAll() {
	a.unwritten = slices.Sorted(maps.Keys(a.copies))
	a.startWrites()
}

// RestoreRoom is RestoreAll for one room.
func (a *Archive) RestoreRoom(room string) {
	if !slices.Contains(a.unwritten, room) {
		a.unwritten = append(a.unwritten, room)
	}
	a.startWrites()
}

// HasUnwrittenCopies reports whether a restoration is in progress.
func (a *Archive) HasUnwrittenCopies() bool { return len(a.writing) > 0 }

func (a *Archive) startWrites() {
	for len(a.writing) < maxWriteCount && len(a.unwritten) > 0 {
		room := a.unwritten[0]
		a.unwritten = a.unwritten[1:]
		if copied := a.GetCopy(room); copied != nil {
			a.writing = append(a.writing, copied)
			a.writeCopy(copied)
		}
	}
}

func (a *Archive) writeCopy(copied *roster.Copy) {
	roster.Restore(a.loop, a.target, copied, func(err error) {
		if err != nil {
			a.logger.Debug("room restoration failed", "room", copied.Header.Room, "error", err)
			a.loop.RunAfter(roster.RetryInterval, func() { a.writeCopy(copied) })
			return
		}
		index := slices.Index(a.writing, copied)
		a.writing = slices.Delete(a.writing, index, index+1)
		a.startWrites()
	})
}

// Clear discards every copy.
func (a *Archive) Clear() { clear(a.copies) }
