package etcdstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// A watch restarts with a snapshot, after a random delay within a window. Every process loses
// its member at once, and their snapshots together can delay the probes that restart them again.
// A wider window leaves a view stale for longer.
const (
	minWatchRetryWindow = 100 * time.Millisecond
	maxWatchRetryWindow = 30 * time.Second
	// watchRetryWindowPerEntry sets the window from the latest snapshot; one that fails doubles it.
	watchRetryWindowPerEntry = 10 * time.Millisecond
)

// GetWatchRetryWindow returns the longest delay before the first restart of a watch whose snapshot had entryCount entries.
func GetWatchRetryWindow(entryCount int) time.Duration {
	return min(max(time.Duration(entryCount)*watchRetryWindowPerEntry, minWatchRetryWindow), maxWatchRetryWindow)
}

// Watch implements store.Store.
func (c *Client) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	report := func(event store.WatchEvent) {
		c.config.Post(func() {
			if ctx.Err() != nil {
				return
			}
			if event.IsSnapshot {
				c.allowOpenConnections()
			}
			handle(event)
		})
	}
	go func() {
		for window := minWatchRetryWindow; ctx.Err() == nil; {
			window *= 2
			err := c.watchMember(ctx, prefix, func(event store.WatchEvent) {
				if event.IsSnapshot {
					window = GetWatchRetryWindow(len(event.Updated))
				}
				report(event)
			})
			window = min(max(window, minWatchRetryWindow), maxWatchRetryWindow)
			c.config.Logger.Debug("store watch ended", "prefix", prefix, "error", err)
			sleepUnlessCancelled(ctx, rand.N(window))
		}
	}()
	return cancel
}

// watchMember reports a snapshot and then changes, for as long as the selected member stays the same.
func (c *Client) watchMember(ctx context.Context, prefix string, report func(store.WatchEvent)) error {
	selected, err := c.selector.waitForSelection(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(selected.lifetime, cancel)()
	defer selected.reportFailure()

	key, end := []byte(prefix), []byte(store.GetPrefixEnd(prefix))
	snapshot, err := selected.endpoint.kv.Range(ctx, &pb.RangeRequest{Key: key, RangeEnd: end})
	if err != nil {
		return err
	}
	report(store.WatchEvent{IsSnapshot: true, Updated: decodeEntries(snapshot.Kvs...)})
	stream, err := pb.NewWatchClient(selected.endpoint.connection).Watch(ctx)
	if err != nil {
		return err
	}
	create := &pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: snapshot.Header.Revision + 1}
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}); err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		if response.Canceled {
			return fmt.Errorf("member cancelled the watch: compact revision %d, reason %q", response.CompactRevision, response.CancelReason)
		}
		// One event for each change keeps a deletion and a later write of one key in order.
		for _, event := range response.Events {
			if event.Type == mvccpb.Event_DELETE {
				report(store.WatchEvent{Deleted: []string{string(event.Kv.Key)}})
			} else {
				report(store.WatchEvent{Updated: decodeEntries(event.Kv)})
			}
		}
	}
}
