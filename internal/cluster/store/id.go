package store

// A Result's StoreID has three parts. The lower 32 bits change when the store starts empty, or recovers without proof that it
// has every write. The next 16 change when it restarts from disks that may have been rolled back. The highest 16
// change when those disks are known to be copies.

// Earlier releases changed all of the upper half at random. So the highest part counts copies only if it starts with copyMark.
const copyMark, copyCountMask, copyShift = 0xc0c0, 0x3f, 48

// NewRestartID returns the StoreID with which the store that had id continues after a restart. random selects the change.
func NewRestartID(id uint64, random uint32) uint64 { return id ^ uint64(max(uint16(random), 1))<<32 }

// NewCopyID returns the StoreID of a copy of the store that had id.
func NewCopyID(id uint64) uint64 {
	return id&(1<<copyShift-1) | (copyMark|(id>>copyShift+1)&copyCountMask)<<copyShift
}

// IsSameStore reports whether only restarts lie between two values of StoreID.
func IsSameStore(left, right uint64) bool { return uint32(left) == uint32(right) }

// IsCopiedSince reports whether one of the restarts between earlierID and laterID was from copies.
func IsCopiedSince(earlierID, laterID uint64) bool {
	return laterID>>copyShift&^copyCountMask == copyMark && laterID>>copyShift != earlierID>>copyShift
}
