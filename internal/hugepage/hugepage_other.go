//go:build !linux || race

// Package hugepage puts the Go heap on transparent huge pages, on Linux.
package hugepage

// ReserveHeap has no effect on this system, or with the race detector, which would back the reservation with memory.
func ReserveHeap(uint64) {}
