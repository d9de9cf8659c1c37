package server

import (
	"fmt"
	"log/slog"
	"math"
	"syscall"
)

// getConnectionLimits lowers maxConnections so that the open file limit also holds the members of a failed gateway of
// the same size, with a quarter to spare. At maxOpenCount, members and newcomers alike are refused, which leaves
// an eighth of the files for the connections to the nodes and the store.
func getConnectionLimits(maxConnections int, logger *slog.Logger) (limit, maxOpenCount int, err error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return 0, 0, fmt.Errorf("read the open file limit: %w", err)
	}
	limit = int(min(uint64(maxConnections), files.Cur/8*3))
	if limit < maxConnections {
		logger.Info("the open file limit lowers gateway.max_connections", "open_files", files.Cur, "limit", limit)
	}
	return limit, int(min(files.Cur/8*7, math.MaxInt32)), nil
}
