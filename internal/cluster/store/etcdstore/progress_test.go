package etcdstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// scriptedMember answers each read with getHeader of the time since startTime, and hangs if that is nil.
type scriptedMember struct {
	pb.KVClient
	startTime time.Time
	getHeader func(elapsedMillis int64) *pb.ResponseHeader
}

func (m scriptedMember) Range(ctx context.Context, _ *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if header := m.getHeader(time.Since(m.startTime).Milliseconds()); header != nil {
		return &pb.RangeResponse{Header: header}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRequestWaitsOnlyWhileItsLeaderCommits(t *testing.T) {
	newHeader := func(raftTerm uint64, revision int64) *pb.ResponseHeader {
		return &pb.ResponseHeader{RaftTerm: raftTerm, Revision: revision}
	}
	for name, test := range map[string]struct {
		getHeader func(elapsedMillis int64) *pb.ResponseHeader
		expected  time.Duration
	}{
		"no commit":         {func(int64) *pb.ResponseHeader { return newHeader(1, 5) }, requestTimeout},
		"hung member":       {func(int64) *pb.ResponseHeader { return nil }, requestTimeout},
		"another leader":    {func(elapsed int64) *pb.ResponseHeader { return newHeader(2, elapsed) }, requestTimeout},
		"commits for 2 s":   {func(elapsed int64) *pb.ResponseHeader { return newHeader(1, min(elapsed, 2000)) }, 2250 * time.Millisecond},
		"commits of others": {func(elapsed int64) *pb.ResponseHeader { return newHeader(1, elapsed) }, maxBacklogTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			member := &endpoint{kv: scriptedMember{startTime: startTime, getHeader: test.getHeader}}
			member.progress.raftTerm.Store(1)
			ctx, cancel := member.withProgressTimeout(t.Context(), startTime.Add(requestTimeout))
			defer cancel()
			<-ctx.Done()
			if actual := time.Since(startTime); actual != test.expected {
				t.Errorf("%s: expected a timeout after %s, actual %s", name, test.expected, actual)
			}
		})
	}
}
