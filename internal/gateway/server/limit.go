package server

import (
	"fmt"
	"log/slog"
	"syscall"
)

// getConnectionLimit lowers maxConnections so that the open file limit also holds the members of a failed gateway of
// the same size, with a quarter to spare. At that limit the kernel would refuse members and newcomers alike.
func getConnectionLimit(maxConnections int, logger *slog.Logger) (int, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, fmt.Errorf("read the open file limit: %w", err)
	}
	limit := int(min(uint64(maxConnections), files.Cur/8*3))
	if limit < maxConnections {
		logger.Info("the open file limit lowers gateway.max_connections", "open_files", files.Cur, "limit", limit)
	}
	return limit, nil
}
