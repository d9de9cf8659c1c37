package etcdstore

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/schema"
)

// A store with a backlog commits a request after its timeout. If the caller repeated it then, the backlog would grow until
// no request succeeded. So a request waits while its member applies other writes from the same leader.
const (
	// maxBacklogTimeout bounds that wait, for a request that was lost.
	maxBacklogTimeout = 10 * time.Second
	// progressLifetime is how long the waiting requests share one sample.
	progressLifetime = 100 * time.Millisecond
)

// progressMeter samples a member's own state, which needs no quorum.
type progressMeter struct {
	// raftTerm is that of the member's latest response.
	raftTerm atomic.Uint64

	mutex sync.Mutex
	// sample is nil if the read at sampleTime has failed.
	sample     *pb.ResponseHeader
	sampleTime time.Time
}

// readProgress returns the member's term and revision, or nil if it does not answer within timeout.
func (e *endpoint) readProgress(ctx context.Context, timeout time.Duration) *pb.ResponseHeader {
	meter := &e.progress
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if time.Since(meter.sampleTime) > progressLifetime {
		// Other requests share the result, so the end of this one must not cancel the read.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(max(timeout, progressLifetime), requestTimeout))
		defer cancel()
		response, _ := e.kv.Range(ctx, &pb.RangeRequest{Key: []byte(schema.ProbeKey), CountOnly: true, Serializable: true})
		meter.sample, meter.sampleTime = response.GetHeader(), time.Now()
	}
	return meter.sample
}

// withProgressTimeout returns a context that ends at deadline, or later while the member's revision keeps rising in its
// present term.
func (e *endpoint) withProgressTimeout(parent context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, max(time.Until(deadline), maxBacklogTimeout))
	interval, raftTerm := time.Until(deadline)/2, e.progress.raftTerm.Load()
	timer := time.AfterFunc(interval, func() {
		defer cancel()
		previous := e.readProgress(ctx, interval)
		for delay := time.Until(deadline); sleepUnlessCancelled(ctx, delay) && previous != nil; delay = interval {
			latest := e.readProgress(ctx, interval)
			if latest.GetRaftTerm() != raftTerm || latest.GetRevision() <= previous.Revision {
				return
			}
			previous = latest
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}
