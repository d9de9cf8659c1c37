package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// nearestLifetime is how long local reads go to one member, before all members race again.
const nearestLifetime = 10 * time.Second

// nearestMember is the winner of the latest race. It may differ from the selected member, which is often the leader.
type nearestMember struct {
	endpoint   *endpoint
	expiryTime time.Time
}

// readLocally reads key from the nearest member's own database. It sends no transaction, since a
// member's batch of reads waits for the leader. Its failure says nothing about the selected member.
func (c *Client) readLocally(key string) (store.Result, error) {
	members, nearest := c.selector.endpoints, c.nearest.Load()
	isRace := nearest == nil || time.Now().After(nearest.expiryTime)
	if !isRace {
		members = []*endpoint{nearest.endpoint}
	}
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	type rangeReply struct {
		member   *endpoint
		response *pb.RangeResponse
		err      error
	}
	replies := make(chan rangeReply, len(members))
	for _, member := range members {
		go func() {
			response, err := member.kv.Range(ctx, &pb.RangeRequest{Key: []byte(key), Serializable: true})
			replies <- rangeReply{member, response, err}
		}()
	}
	var err error
	for range members {
		reply := <-replies
		if err = errors.Join(err, reply.err); reply.err != nil {
			continue
		}
		if isRace {
			c.nearest.Store(&nearestMember{reply.member, time.Now().Add(nearestLifetime)})
		}
		header, entries := reply.response.Header, decodeEntries(reply.response.Kvs...)
		return store.Result{HasSucceeded: true, StoreID: header.ClusterId, Revision: header.Revision, Entries: [][]store.Entry{entries}}, nil
	}
	c.nearest.Store(nil)
	return store.Result{}, fmt.Errorf("%w: local read of key %q: %w", store.ErrUnknownOutcome, key, err)
}
