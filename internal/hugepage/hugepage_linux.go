//go:build !race

// Package hugepage puts the Go heap on transparent huge pages, which halves the
// cost of a cache miss in a virtual machine (journal/media-cost.md).
package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// blockSize is small enough for the kernel's overcommit heuristic on any machine.
	blockSize = 64 << 20
	// maxSize bounds the runtime's own tables, which take a thousandth of the reservation.
	maxSize = 4 << 30
)

// ReserveHeap marks size bytes of heap, up to 4 GiB and a quarter of the
// machine's memory, for huge pages. It uses address space and no memory. Call it
// once, at start-up. It has no effect if the kernel's setting is "never" or "always".
//
// The runtime has no such option, but it reuses freed address space, lowest
// first, before it maps more, and the advice stays with the mapping.
func ReserveHeap(size uint64) {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                                                             // Fails only for an invalid pointer.
	blocks := make([][]byte, min(size, maxSize, uint64(system.Totalram)*uint64(system.Unit)/4)/blockSize) //nolint:unconvert // Totalram has 32 bits on some systems.
	for index := range blocks {
		blocks[index] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // Fails on a kernel without huge pages.
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
