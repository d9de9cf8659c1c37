package etcdstore

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MemberHealth is the result of probing one store member.
type MemberHealth struct {
	Address string `json:"address"`
	// IsServing means that the member answered a linearizable read, which needs a quorum. Otherwise Error says why not.
	IsServing bool   `json:"serving"`
	Error     string `json:"error,omitempty"`
}

// ProbeMembers probes every endpoint, and returns within the timeout of one probe. It is safe for concurrent use.
func (c *Client) ProbeMembers(ctx context.Context) []MemberHealth {
	results := make([]MemberHealth, len(c.selector.endpoints))
	var probes sync.WaitGroup
	for index, member := range c.selector.endpoints {
		probes.Go(func() {
			err := c.selector.probeMember(requireLeader(ctx), member, probeTimeoutMargin)
			cause := status.Convert(err).Message()
			if status.Code(err) == codes.DeadlineExceeded {
				cause = "no answer in time"
			}
			results[index] = MemberHealth{Address: member.address, IsServing: err == nil, Error: cause}
		})
	}
	probes.Wait()
	return results
}
