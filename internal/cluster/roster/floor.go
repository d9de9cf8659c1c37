package roster

import (
	"errors"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// lostVersionMargin and lostEpochMargin exceed what a room issues between the last state that any process knows and its loss.
	lostVersionMargin = 1 << 16
	lostEpochMargin   = 1 << 10
	// A floor after a loss is also at least one version for each versionInterval since versionOrigin. That
	// passes a history of which nothing is left. maxClockVersion leaves half of the 32-bit member IDs unused.
	versionInterval = 250 * time.Millisecond
	maxClockVersion = 1 << 31
	// maxFloorEpoch is where a bucket's epochs start again, so that ice.GetPriority stays below a browser's own priorities.
	maxFloorEpoch = 1 << 17
)

var versionOrigin = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Floor bounds the numbers that some rooms have used. A room that continues above it repeats none of them.
type Floor struct {
	Version      uint64             `json:"version"`
	Epoch        profile.Epoch      `json:"epoch"`
	CreationTime eventloop.WallTime `json:"creationTime"`
}

// Merge returns the Floor that bounds both f and other.
func (f Floor) Merge(other Floor) Floor {
	return Floor{max(f.Version, other.Version), max(f.Epoch, other.Epoch), max(f.CreationTime, other.CreationTime)}
}

// AddLossMargin returns a Floor that also bounds the unknown changes between f and wallTime.
func (f Floor) AddLossMargin(wallTime time.Time) Floor {
	clockVersion := min(max(wallTime.Sub(versionOrigin)/versionInterval, 0), maxClockVersion)
	return Floor{max(f.Version+lostVersionMargin, uint64(clockVersion)), f.Epoch + lostEpochMargin, f.CreationTime}
}

// AddRestoreMargin is AddLossMargin for the Floor of a backup. Its version rises with wallTime even
// if f is ahead of the clock, so that it also bounds what followed an earlier restore of that backup.
func (f Floor) AddRestoreMargin(wallTime time.Time) Floor {
	floor := f.AddLossMargin(wallTime)
	if f.CreationTime != 0 {
		elapsedVersions := uint64(max(wallTime.Sub(f.CreationTime.ToStandard())/versionInterval, 0))
		floor.Version = max(floor.Version, min(f.Version+lostVersionMargin+elapsedVersions, maxClockVersion))
	}
	return floor
}

// Floors are the stored floors that apply to one room.
type Floors struct {
	// Deleted bounds the deleted rooms of the room's bucket, Lost the rooms from before the
	// latest loss of the store, and Backup those from before the latest restore of a backup.
	Deleted, Lost, Backup Floor
	// These are the revisions of their keys, or 0 for one that is absent.
	DeletedRevision, LostRevision, BackupRevision int64
	// Losses is stored with Deleted.
	Losses []BucketLoss
}

// VersionRange is the versions after After, up to and including Until.
type VersionRange struct {
	After uint64 `json:"after"`
	Until uint64 `json:"until"`
}

// Contains reports whether version is in r.
func (r VersionRange) Contains(version uint64) bool { return version > r.After && version <= r.Until }

// ContainsExclusive is Contains without Until. A floor exceeds every lost version, so only the history that skipped r has had that one.
func (r VersionRange) ContainsExclusive(version uint64) bool {
	return version > r.After && version < r.Until
}

// Evidence is what resuming members show of a room's history.
type Evidence struct {
	// MemberID is the highest in their resume tokens, which are signed.
	MemberID protocol.MemberID
	// RosterVersion is the highest that they claim to have seen.
	RosterVersion uint64
}

// GetFloor returns the Floor of the numbers that h has used.
func (h Header) GetFloor() Floor { return Floor{h.Version, h.LastEpoch, h.CreationTime} }

// getKnownFloor bounds the numbers that the store accounts for under the room's name.
func (h Header) getKnownFloor() Floor {
	if h.IsStored() {
		return h.GetFloor()
	}
	return h.Floors.Deleted
}

// LacksMember reports whether the store has never committed a join with id, and so has lost it. h is from ReadHeader.
func (h Header) LacksMember(id protocol.MemberID) bool { return uint64(id) > h.getKnownFloor().Version }

// IsBehind reports whether the store lacks changes that evidence shows, other than by a restore of a backup. h is from ReadHeader.
func (h Header) IsBehind(evidence Evidence) bool {
	knownVersion := h.Version
	if !h.IsStored() {
		knownVersion = h.GetDeletedVersion(uint64(evidence.MemberID))
	}
	knownVersion = max(knownVersion, h.Floors.Backup.Version)
	// An unsigned version counts only in an occupied room, so that a former member cannot block an ended one.
	return uint64(evidence.MemberID) > knownVersion || h.MemberCount > 0 && evidence.RosterVersion > knownVersion
}

// SkipUsedNumbers prepares h, from ReadHeader, for the claim of a room that no node holds. A room that
// is absent, is from a backup or is behind evidence continues above the versions and epochs that it may have had.
func (h *Header) SkipUsedNumbers(evidence Evidence, wallTime time.Time) {
	known := h.getKnownFloor()
	floor := known
	if h.Floors.Backup.Version > floor.Version {
		floor = floor.Merge(h.Floors.Backup)
		if h.MemberCount > 0 {
			// The mark commits with the claim, so that no copy of the room lacks it.
			h.LastBackupID = protocol.MemberID(h.Version)
		}
	}
	if h.Floors.Lost.Version > floor.Version && !h.IsStored() {
		floor = floor.Merge(h.Floors.Lost)
	}
	if h.IsBehind(evidence) && (h.IsStored() || uint64(evidence.MemberID) > floor.Version) {
		floor = floor.Merge(h.Floors.Lost).Merge(Floor{Version: uint64(evidence.MemberID)}).AddLossMargin(wallTime)
	}
	if floor.Version > known.Version {
		h.LostVersions = VersionRange{known.Version, floor.Version}
		h.markMessagesUnverified()
	}
	h.Version, h.LastEpoch = floor.Version, floor.Epoch
	if !h.IsStored() {
		h.CreationTime = floor.CreationTime
	}
}

// SkipLostNumbers precedes SkipUsedNumbers for a room that no member has resumed. If its header
// is from before a loss of the store, nobody can tell whether it has lost later changes.
func (h *Header) SkipLostNumbers() {
	if lost := h.Floors.Lost; h.IsStored() && h.Version < lost.Version && h.Floors.Backup.Version < lost.Version {
		h.LostVersions = VersionRange{h.Version, lost.Version}
		h.Version, h.LastEpoch = lost.Version, max(h.LastEpoch, lost.Epoch)
	}
}

// raiseLossFloor makes every room that is created later continue above floor. It does not retry.
func raiseLossFloor(target store.Store, floor Floor, done func(error)) {
	target.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.LossFloorKey}}}, func(result store.Result, err error) {
		var stored Floor
		var revision int64
		if err == nil {
			stored, revision, err = parseFloor[Floor](result.Entries[0])
		}
		if err != nil {
			done(err)
			return
		}
		write := store.Transaction{
			If:   []store.Condition{{Key: schema.LossFloorKey, Revision: revision}},
			Then: []store.Operation{schema.NewPut(schema.LossFloorKey, floor.Merge(stored))},
		}
		target.Execute(write, func(result store.Result, err error) {
			if err == nil && !result.HasSucceeded {
				err = errors.New("another process has changed the loss floor")
			}
			done(err)
		})
	})
}

// DeleteRoom deletes a room unless header has changed, and raises its bucket's floor. It does not retry.
func DeleteRoom(target store.Store, header Header, done func(error)) {
	ReadHeader(target, header.Room, func(stored Header, err error) {
		if err != nil || stored.Encoded != header.Encoded {
			done(err)
			return
		}
		floor := bucketFloor{stored.Floors.Deleted, stored.Floors.Losses}
		floor.addDeletion(stored)
		executeWithArchive(target, stored, store.Transaction{If: append(newHeaderCondition(stored), stored.newFloorCondition()), Then: []store.Operation{
			{Kind: store.Delete, Key: schema.GetHeaderKey(header.Room)},
			schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix(header.Room)),
			schema.NewPrefixOperation(store.Delete, schema.GetRemovalPrefix(header.Room)),
			schema.NewPut(schema.GetFloorKey(header.Room), floor),
		}}, done)
	})
}

func (h Header) newFloorCondition() store.Condition {
	return store.Condition{Key: schema.GetFloorKey(h.Room), Revision: h.Floors.DeletedRevision}
}

func parseFloors(deletedEntries, lostEntries, backupEntries []store.Entry) (Floors, error) {
	deleted, revision, deletedErr := parseFloor[bucketFloor](deletedEntries)
	lost, lostRevision, lostErr := parseFloor[Floor](lostEntries)
	backup, backupRevision, backupErr := parseFloor[Floor](backupEntries)
	return Floors{deleted.Floor, lost, backup, revision, lostRevision, backupRevision, deleted.Losses}, errors.Join(deletedErr, lostErr, backupErr)
}

func parseFloor[T Floor | bucketFloor](entries []store.Entry) (floor T, revision int64, err error) {
	if len(entries) == 0 {
		return floor, 0, nil
	}
	floor, err = schema.Decode[T](entries[0])
	return floor, entries[0].Revision, err
}
