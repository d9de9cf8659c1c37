package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// nearestLifetime is how long local reads go to one member, before all members race again.
	nearestLifetime = 10 * time.Second
	// localReadTimeout bounds how long a member that hangs keeps the local reads.
	localReadTimeout = 250 * time.Millisecond
)

// nearestMember is the winner of the latest race. It may differ from the selected member, which is often the leader.
type nearestMember struct {
	endpoint   *endpoint
	expiryTime time.Time
}

func isLocalRead(request *pb.TxnRequest) bool {
	return len(request.Success) > 0 &&
		!hasOperation(request, func(operation *pb.RequestOp) bool { return !operation.GetRequestRange().GetSerializable() })
}

// sendLocalRead sends request to the nearest member. Its failure says nothing about the selected member.
func (c *Client) sendLocalRead(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	members, nearest := c.selector.endpoints, c.nearest.Load()
	isRace := nearest == nil || time.Now().After(nearest.expiryTime)
	if !isRace {
		members = []*endpoint{nearest.endpoint}
	}
	ctx, cancel := context.WithTimeout(c.ctx, localReadTimeout)
	defer cancel()
	type memberReply struct {
		member   *endpoint
		response *pb.TxnResponse
		err      error
	}
	replies := make(chan memberReply, len(members))
	for _, member := range members {
		go func() {
			response, err := member.kv.Txn(ctx, request)
			replies <- memberReply{member, response, err}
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
		return reply.response, nil
	}
	c.nearest.Store(nil)
	return nil, fmt.Errorf("%w: local read: %w", store.ErrUnknownOutcome, err)
}
