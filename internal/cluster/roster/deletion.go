package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
)

// maxBucketLosses bounds the size of a bucket's floor. A room that is awaited through more losses can count as deleted.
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
	Versions     VersionRange   `json:"versions"`
	CreationTime eventloop.Time `json:"creationTime"`
	// DeletedRooms names the rooms from before the loss that were deleted after it.
	DeletedRooms []string `json:"deletedRooms,omitempty"`
}

// addDeletion records the deletion of header, which is from ReadHeader.
func (b *bucketFloor) addDeletion(header Header) {
	if lost := header.Floors.Lost; lost.Version > b.Version && (len(b.Losses) == 0 || b.Losses[len(b.Losses)-1].Versions.Until != lost.Version) {
		b.Losses = append(b.Losses, BucketLoss{Versions: VersionRange{b.Version, lost.Version}, CreationTime: lost.CreationTime})
		b.Losses = b.Losses[max(len(b.Losses)-maxBucketLosses, 0):]
	}
	for index := range b.Losses {
		loss := &b.Losses[index]
		predatesLoss := header.Version < loss.Versions.Until || header.CreationTime <= loss.CreationTime
		if predatesLoss && !slices.Contains(loss.DeletedRooms, header.Room) {
			loss.DeletedRooms = append(loss.DeletedRooms, header.Room)
		}
	}
	if b.Floor = b.Merge(header.GetFloor()); b.Epoch >= maxFloorEpoch {
		b.Epoch = 0
	}
}

// GetDeletedVersion returns a bound that is at least version if an ordinary deletion
// explains the absence of a room that had reached version, and lower otherwise. h is from ReadHeader.
func (h Header) GetDeletedVersion(version uint64) uint64 {
	for _, loss := range h.Floors.Losses {
		if loss.Versions.ContainsExclusive(version) && !slices.Contains(loss.DeletedRooms, h.Room) {
			return loss.Versions.After
		}
	}
	return h.Floors.Deleted.Version
}
