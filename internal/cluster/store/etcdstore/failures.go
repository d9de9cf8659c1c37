package etcdstore

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// isRefusal reports whether etcd has found a request invalid. It checks a nested one as a whole, before any effect.
func isRefusal(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCDuplicateKey) || errors.Is(err, rpctypes.ErrGRPCTooManyOps) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) || errors.Is(err, rpctypes.ErrGRPCEmptyKey)
}

// WriteFailures counts the requests with writes that have failed, by cause.
type WriteFailures struct {
	// NoSpace means that the store's database is over its quota.
	NoSpace uint64
	Other   uint64
}

// failureRecorder counts and logs failed writes. It is safe for concurrent use.
type failureRecorder struct {
	mutex  sync.Mutex
	counts WriteFailures
	// The times are those before which each cause is not logged again.
	noSpaceLogTime, otherLogTime time.Time
}

func (r *failureRecorder) recordFailure(logger *slog.Logger, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count, logTime := &r.counts.Other, &r.otherLogTime
	if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		count, logTime = &r.counts.NoSpace, &r.noSpaceLogTime
	}
	*count++
	if now := time.Now(); now.After(*logTime) {
		*logTime = now.Add(outageWarningInterval)
		logger.Warn("a write to the store has failed", "error", err, "count", *count)
	}
}

// GetWriteFailures returns the failures of Execute so far. It is safe for concurrent use.
func (c *Client) GetWriteFailures() WriteFailures {
	c.failures.mutex.Lock()
	defer c.failures.mutex.Unlock()
	return c.failures.counts
}
