package generation

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Archive holds the latest committed state that a node has seen of each room that it holds or recently held.
type Archive struct {
	loop   *eventloop.Loop
	logger *slog.Logger
	copies map[string]*archivedCopy
	// sweepTimes are those of the last two calls of RemoveExpired, the latest first.
	sweepTimes [2]eventloop.Time
	// report is nil unless a generation waits.
	report *report
}

type archivedCopy struct {
	*roster.Copy
	// usageTime is when the node last owned the room or stood by for it.
	usageTime eventloop.Time
	// retiredEpoch is the highest of the earlier rooms of this name.
	retiredEpoch profile.Epoch
}

// NewArchive returns an empty Archive.
func NewArchive(loop *eventloop.Loop, logger *slog.Logger) *Archive {
	return &Archive{
		loop: loop, logger: logger, copies: map[string]*archivedCopy{}, sweepTimes: [2]eventloop.Time{loop.Now(), loop.Now()},
	}
}

// GetCopy returns the copy of room, or nil. The next ApplyDelta may modify it.
func (a *Archive) GetCopy(room string) *roster.Copy {
	if archived := a.copies[room]; archived != nil {
		return archived.Copy
	}
	return nil
}

// IsEmpty reports whether the Archive has no copy.
func (a *Archive) IsEmpty() bool { return len(a.copies) == 0 }

// Clear discards every copy.
func (a *Archive) Clear() { clear(a.copies) }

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
		a.replaceCopy(copied, a.loop.Now())
	}
}

// LacksState reports whether the Archive has no copy of the room of header, or an earlier one.
func (a *Archive) LacksState(header roster.Header) bool {
	known := a.GetCopy(header.Room)
	return known == nil || known.Header.Precedes(header)
}

// ApplyDelta takes what an owner has replicated. While a generation waits, a later state extends the node's report.
func (a *Archive) ApplyDelta(delta *roster.Delta) {
	room, isLater := delta.Header.Room, a.LacksState(delta.Header)
	known := a.GetCopy(room)
	if updated := known.ApplyDelta(delta); updated != known {
		// The delta may have waited through a pause of this process, which a sweep then has ended.
		a.replaceCopy(updated, a.sweepTimes[1])
	}
	if isLater && a.report != nil {
		a.report.addRoom(room)
	}
}

func (a *Archive) replaceCopy(copied *roster.Copy, usageTime eventloop.Time) {
	if copied.Header.MemberCount == 0 {
		usageTime = a.loop.Now()
	}
	a.copies[copied.Header.Room] = &archivedCopy{Copy: copied, usageTime: usageTime, retiredEpoch: a.GetRetiredEpoch(copied.Header)}
}

// HandleRoleEnd starts the retention of the copy of room. The latest sweep may precede a long pause of the process.
func (a *Archive) HandleRoleEnd(room string) {
	if archived := a.copies[room]; archived != nil {
		archived.usageTime = a.loop.Now()
	}
}

func (a *Archive) isExpired(archived *archivedCopy) bool {
	return a.loop.Now().Sub(archived.usageTime) > roster.Retention
}

// RemoveExpired removes the copies of the rooms for which isHeld has been false for roster.Retention. That of an ended
// room stays while it has a revocation at clockTime, or source has exposure records for it.
func (a *Archive) RemoveExpired(source store.Store, clockTime storeclock.Time, isHeld func(room string) bool) {
	a.sweepTimes = [2]eventloop.Time{a.loop.Now(), a.sweepTimes[0]}
	var exposedRooms []string
	for _, room := range slices.Sorted(maps.Keys(a.copies)) {
		archived := a.copies[room]
		switch {
		case isHeld(room):
			archived.usageTime = a.loop.Now()
		case !a.isExpired(archived):
		case archived.Header.MemberCount > 0:
			delete(a.copies, room)
		case archived.Header.HasActiveRemovals(clockTime):
			if unreported := archived.Header.UnreportedVersion; unreported == 0 || unreported > archived.Header.Version {
				archived.Log = nil
			}
		case len(archived.Header.Exposure.Records) > 0:
			exposedRooms = append(exposedRooms, room)
		default:
			delete(a.copies, room)
		}
	}
	for _, room := range exposedRooms {
		archived := a.copies[room]
		archived.usageTime = a.loop.Now()
		roster.ReadHeader(source, room, func(stored roster.Header, err error) {
			if err == nil && len(stored.Exposure.Records) == 0 && a.copies[room] == archived && !isHeld(room) {
				delete(a.copies, room)
			}
		})
	}
}

// RemoveExpiredRosters removes the copies with members that the next RemoveExpired would remove.
// It must precede a report, since their tombstones may have been deleted already.
func (a *Archive) RemoveExpiredRosters(isHeld func(room string) bool) {
	maps.DeleteFunc(a.copies, func(room string, archived *archivedCopy) bool {
		return archived.Header.MemberCount > 0 && a.isExpired(archived) && !isHeld(room)
	})
}
