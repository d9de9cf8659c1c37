package roster

import (
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxBucketLosses bounds the size of a bucket's floor. A room that was lost before more losses than this counts as deleted.
const maxBucketLosses = 8

// bucketFloor is the stored record of the deletions in one bucket.
type bucketFloor struct {
	Floor
	// Losses is oldest first.
	Losses []BucketLoss `json:"losses,omitempty"`
}

// BucketLoss marks the versions in which an absent room may have been lost with the store, although later deletions have raised the floor above them.
type BucketLoss struct {
	// Versions is from the bucket's floor before the loss to the loss floor. CreationTime is that of the loss floor.
	Versions     VersionRange       `json:"versions"`
	CreationTime eventloop.WallTime `json:"creationTime"`
	// DeletedVersions has, by name, the last version of each room from before the loss that was deleted after it.
	// After a rollback, a later room of that name may have reached a higher one.
	DeletedVersions map[string]uint64 `json:"deletedVersions,omitempty"`
}

// addDeletion records the deletion of header, which is from ReadHeader.
func (b *bucketFloor) addDeletion(header Header) {
	if lost := header.Floors.Lost; lost.Version > b.Version && (len(b.Losses) == 0 || b.Losses[len(b.Losses)-1].Versions.Until != lost.Version) {
		b.Losses = append(b.Losses, BucketLoss{Versions: VersionRange{b.Version, lost.Version}, CreationTime: lost.CreationTime})
		b.Losses = b.Losses[max(len(b.Losses)-maxBucketLosses, 0):]
	}
	for index := range b.Losses {
		loss := &b.Losses[index]
		if predatesLoss := header.Version < loss.Versions.Until || header.CreationTime <= loss.CreationTime; !predatesLoss {
			continue
		}
		if loss.DeletedVersions == nil {
			loss.DeletedVersions = map[string]uint64{}
		}
		loss.DeletedVersions[header.Room] = max(loss.DeletedVersions[header.Room], header.Version)
	}
	if b.Floor = b.Merge(header.GetFloor()); b.Epoch >= maxFloorEpoch {
		b.Epoch = 0
	}
}

// GetDeletedVersion returns a bound that is at least version if an ordinary deletion
// explains the absence of a room that had reached version, and lower otherwise. h is from ReadHeader.
func (h Header) GetDeletedVersion(version uint64) uint64 {
	for _, loss := range h.Floors.Losses {
		lost := loss.Versions
		if deletedVersion, isDeleted := loss.DeletedVersions[h.Room]; isDeleted {
			// The room was stored, so it continued from its own version and not from the bucket's floor.
			lost.After = deletedVersion
		}
		if lost.ContainsExclusive(version) {
			return lost.After
		}
	}
	return h.Floors.Deleted.Version
}

// TrimRoom deletes all that DeleteRoom would, except the header and the Removals, unless header has changed. It does not retry.
func TrimRoom(target store.Store, header Header, done func(error)) {
	trimmed := header
	trimmed.TrimmedVersion, trimmed.WriteTime = header.Version, header.WriteTime+1
	trimmed.Meeting, trimmed.Messages = Meeting{StartVersion: header.Meeting.StartVersion}, MessagePosition{IsTracked: true}
	trimmed.encode()
	executeWithArchive(target, header, store.Transaction{If: newHeaderCondition(header), Then: []store.Operation{
		trimmed.newPut(), schema.NewPrefixOperation(store.Delete, schema.GetRosterPrefix(header.Room)),
	}}, done)
}
