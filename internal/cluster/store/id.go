package store

// A Result's StoreID has two halves. The lower one changes when the store starts empty, or recovers without proof that it
// has every write. The upper one changes when it restarts from disks that may have been rolled back.

// NewRestartID returns the StoreID with which the store that had id continues after a restart. random selects the upper half.
func NewRestartID(id uint64, random uint32) uint64 { return id ^ uint64(max(random, 1))<<32 }

// IsSameStore reports whether only restarts lie between two values of StoreID.
func IsSameStore(left, right uint64) bool { return uint32(left) == uint32(right) }
