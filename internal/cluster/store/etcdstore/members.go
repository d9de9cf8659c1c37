package etcdstore

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// CheckMembers reads through every member, and passes done the results in the order of Config.Endpoints.
// It repeats a failed read until its timeout, since gRPC fails one at once between two attempts to connect.
// The reads affect neither the selection of a member nor the timeouts.
func (c *Client) CheckMembers(done func([]store.MemberStatus)) {
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, c.selector.getRequestTimeout()+probeTimeoutMargin)
		defer cancel()
		statuses := make([]store.MemberStatus, len(c.selector.endpoints))
		var group sync.WaitGroup
		for index, member := range c.selector.endpoints {
			group.Go(func() {
				for {
					_, err := member.kv.Range(ctx, &pb.RangeRequest{Key: []byte(schema.ProbeKey), CountOnly: true})
					statuses[index] = store.MemberStatus{Address: member.address, IsUp: err == nil}
					if err == nil || !sleepUnlessCancelled(ctx, probeRetryInterval) {
						return
					}
				}
			})
		}
		group.Wait()
		c.config.Post(func() { done(statuses) })
	}()
}
