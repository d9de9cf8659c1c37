//go:build !race

package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// blockSize is small enough for the kernel's overcommit heuristic on any machine.
const blockSize = 64 << 20

// ReserveHeap marks size bytes of heap, up to half of the machine's memory, for huge pages.
// It uses address space and almost no memory. Call it
// once, at start-up. It has no effect if the kernel's setting is "never" or "always".
//
// The runtime has no such option, but it reuses freed address space, lowest
// first, before it maps more, and the advice stays with the mapping.
func ReserveHeap(size uint64) {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                                                                    // Fails only for an invalid pointer.
	blocks := make([][]byte, min(size, uint64(system.Totalram)*uint64(system.Unit)/2)/blockSize) //nolint:unconvert // Totalram has 32 bits on some systems.
	for index := range blocks {
		blocks[index] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // Fails on a kernel without huge pages.
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
