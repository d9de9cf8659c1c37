package etcdstore

import (
	"cmp"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// reply is a member's answer to a write or a linearizable read. It proves that the leader of raftTerm had a quorum.
type reply struct {
	raftTerm    uint64
	arrivalTime time.Time
}

func (e *endpoint) recordReply(header *pb.ResponseHeader) {
	// A member of an earlier release omits the term from the replies to a batch.
	if raftTerm := header.GetRaftTerm(); raftTerm != 0 {
		e.latestReply.Store(&reply{raftTerm, time.Now()})
	}
}

// getLatestReply returns the zero value before the first.
func (e *endpoint) getLatestReply() reply { return *cmp.Or(e.latestReply.Load(), &reply{}) }

// requestReply reads a key, unless such a read is running. The member batches a Txn with those of other clients.
func (e *endpoint) requestReply(ctx context.Context, timeout time.Duration) {
	if e.isRequestingReply.Swap(true) {
		return
	}
	go func() {
		defer e.isRequestingReply.Store(false)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.ProbeKey}}}
		if response, err := e.kv.Txn(ctx, encodeTransaction(read)); err == nil {
			e.recordReply(response.Header)
		}
	}()
}

// withReplyTimeout returns the context of a write. It ends at deadline, or timeout after the member's latest reply
// if that is later, and after backlogTimeout at most. If the write is slow and the term has changed, it ends at once.
//
// While the same leader has a quorum, the write is almost certainly in its log or on the way there, and a repetition would
// only lengthen the backlog. One that went to a previous leader is probably lost, and would keep others out of the window.
func (e *endpoint) withReplyTimeout(parent context.Context, deadline time.Time, timeout time.Duration) (context.Context, context.CancelFunc) {
	bounded, cancelBounded := context.WithTimeout(parent, max(backlogTimeout, timeout))
	ctx, cancel := context.WithCancelCause(bounded)
	raftTerm := e.getLatestReply().raftTerm
	// readAllowance is the time before the deadline at which a silent member is asked for a reply.
	// A longer one costs more reads under load, and a shorter one fails writes whose member is merely distant.
	readAllowance := timeout - max(requestTimeout/2, timeout/3)
	timer := time.AfterFunc(time.Until(deadline)-readAllowance, func() {
		for delay := time.Duration(0); sleepUnlessCancelled(ctx, delay); {
			latest := e.getLatestReply()
			if latest.arrivalTime.Add(timeout).After(deadline) {
				deadline = latest.arrivalTime.Add(timeout)
			}
			switch remaining := time.Until(deadline); {
			case remaining <= 0 || latest.raftTerm != raftTerm:
				cancel(context.DeadlineExceeded)
			case remaining <= readAllowance:
				e.requestReply(parent, timeout)
				delay = min(remaining, timeout/6)
			default:
				delay = remaining - readAllowance
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancelBounded()
	}
}
