//go:build !amd64 && !arm64

package prefetch

func requestRange(_, _ uintptr) {}
