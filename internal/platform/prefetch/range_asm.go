//go:build amd64 || arm64

package prefetch

// requestRange prefetches each 64-byte cache line that the size bytes at address overlap.
func requestRange(address, size uintptr)
