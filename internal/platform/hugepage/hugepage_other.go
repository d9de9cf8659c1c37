//go:build !linux || race

package hugepage

// ReserveHeap has no effect on this system, or with the race detector, which would back the reservation with memory.
func ReserveHeap(uint64) {}
