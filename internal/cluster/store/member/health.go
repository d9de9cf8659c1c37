package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

const (
	probeInterval = 500 * time.Millisecond
	// A member is not ready once a probe of its disk or its quorum has not succeeded for
	// readinessTimeout. A shorter one would end its readiness at every election.
	readinessTimeout = 3 * time.Second
	// diskHangTimeout is much longer, because a supervisor may restart a process that is not healthy.
	diskHangTimeout = 30 * time.Second
	probeFileName   = "probe"
)

// health has the results of a member's probes. etcd's own view of its
// leader stays as it is while the disk hangs, because one goroutine handles both.
type health struct {
	// syncStartTime is nil unless a probe of the disk is running.
	syncStartTime atomic.Pointer[time.Time]
	// readTime is that of the latest linearizable read.
	readTime atomic.Pointer[time.Time]
}

func (h *health) getSyncDuration() time.Duration {
	if startTime := h.syncStartTime.Load(); startTime != nil {
		return time.Since(*startTime)
	}
	return 0
}

func (m *Member) isDiskResponsive() bool { return m.health.getSyncDuration() < readinessTimeout }

func (m *Member) hasRecentRead() bool {
	readTime := m.health.readTime.Load()
	return readTime != nil && time.Since(*readTime) < m.addRoundTrips(readinessTimeout, readRoundTripCount)
}

// CheckHealth returns an error if the member's disk hangs. It is safe for concurrent use.
func (m *Member) CheckHealth() error {
	if duration := m.health.getSyncDuration(); duration > diskHangTimeout {
		return fmt.Errorf("a write to store.data_directory has not completed for %s", duration.Round(time.Second))
	}
	return nil
}

// probeDisk syncs a file until ctx ends, which shows a hung disk on an idle store too. A write
// that fails has not hung, and etcd or checkWritable reports such an error.
func (m *Member) probeDisk(ctx context.Context) {
	for ticks := time.Tick(probeInterval); ctx.Err() == nil; <-ticks {
		m.health.syncStartTime.Store(new(time.Now()))
		warning := time.AfterFunc(readinessTimeout, func() {
			m.config.Logger.Error("a write to store.data_directory hangs; the member is not ready", "timeout", readinessTimeout)
		})
		_ = writeProbeFile(filepath.Join(m.config.DataDirectory, probeFileName))
		warning.Stop()
		m.health.syncStartTime.Store(nil)
	}
}

func writeProbeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, fileutil.Fdatasync(file), file.Close())
}

// tryLinearizableRead reports whether the member has a leader with a quorum, and has applied all that it has committed.
func (i *instance) tryLinearizableRead(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, i.member.addRoundTrips(timeout, readRoundTripCount))
	defer cancel()
	if i.server.Leader() == 0 || i.server.LinearizableReadNotify(ctx) != nil {
		return false
	}
	i.member.health.readTime.Store(new(time.Now()))
	return true
}

// probeQuorum reads until etcd stops.
func (i *instance) probeQuorum() {
	for ticks := time.Tick(probeInterval); ; {
		select {
		case <-i.server.StoppingNotify():
			return
		case <-ticks:
			i.tryLinearizableRead(context.Background(), readinessTimeout)
		}
	}
}
