package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// proposalTimeout is etcd's.
	proposalTimeout = 6 * time.Second
	valueBytes      = 1500
	retryInterval   = 50 * time.Millisecond
)

// modelLeader replicates every write in order at bytesPerSecond, even if its caller has left. Reads need only a round trip.
type modelLeader struct {
	pb.KVClient
	bytesPerSecond float64
	roundTrip      time.Duration
	raftTerm       atomic.Uint64
	// isSilent drops every request, and dropsWrites every write.
	isSilent, dropsWrites atomic.Bool

	mutex    sync.Mutex
	idleTime time.Time
}

func newModelLeader(bytesPerSecond float64, roundTrip time.Duration) *modelLeader {
	leader := &modelLeader{bytesPerSecond: bytesPerSecond, roundTrip: roundTrip}
	leader.raftTerm.Store(1)
	return leader
}

func (l *modelLeader) waitForReply(ctx context.Context, delay time.Duration, isDropped bool) (*pb.ResponseHeader, error) {
	if isDropped {
		delay = time.Hour
	}
	if !sleepUnlessCancelled(ctx, min(delay, proposalTimeout)) {
		return nil, ctx.Err()
	}
	if delay > proposalTimeout {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return &pb.ResponseHeader{RaftTerm: l.raftTerm.Load()}, nil
}

func (l *modelLeader) Range(ctx context.Context, _ *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	header, err := l.waitForReply(ctx, l.roundTrip, l.isSilent.Load())
	return &pb.RangeResponse{Header: header}, err
}

func (l *modelLeader) Txn(ctx context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	delay, isDropped := l.roundTrip, l.isSilent.Load()
	if !isReadOnly(request) {
		l.mutex.Lock()
		backlog := max(0, time.Until(l.idleTime)) + time.Duration(float64(proto.Size(request))/l.bytesPerSecond*float64(time.Second))
		l.idleTime = time.Now().Add(backlog)
		l.mutex.Unlock()
		delay, isDropped = delay+backlog, isDropped || l.dropsWrites.Load()
	}
	header, err := l.waitForReply(ctx, delay, isDropped)
	response := &pb.TxnResponse{Header: header, Succeeded: true}
	for range request.Success {
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: &pb.TxnResponse{}}})
	}
	return response, err
}

// openClients returns once each has selected l.
func (l *modelLeader) openClients(t *testing.T, count int) (clients []*Client) {
	config := Config{Post: func(callback func()) { callback() }, Logger: slog.New(slog.DiscardHandler)}
	for range count {
		client := newClient(config, &selector{endpoints: []*endpoint{{kv: l}}, logger: config.Logger, found: make(chan struct{})})
		t.Cleanup(client.cancel)
		clients = append(clients, client)
	}
	time.Sleep(time.Second)
	return clients
}

func tryWrite(client *Client, key string, isUrgent bool) error {
	result := make(chan error, 1)
	put := store.Operation{Kind: store.Put, Key: key, Value: make([]byte, valueBytes)}
	client.Execute(store.Transaction{Then: []store.Operation{put}, IsUrgent: isUrgent}, func(_ store.Result, err error) { result <- err })
	return <-result
}

// runWrites starts writeCount writes within arrivalTime, and repeats each as a roster.Writer does, until timeout.
// It returns the time that they took, and the number of failed attempts.
func runWrites(clients []*Client, writeCount int, arrivalTime, timeout time.Duration) (duration time.Duration, failureCount int) {
	startTime := time.Now()
	var writers sync.WaitGroup
	var failures atomic.Int64
	for index := range writeCount {
		writers.Go(func() {
			time.Sleep(arrivalTime * time.Duration(index) / time.Duration(writeCount))
			for time.Since(startTime) < timeout && tryWrite(clients[index%len(clients)], fmt.Sprint(index), false) != nil {
				failures.Add(1)
				time.Sleep(retryInterval)
			}
		})
	}
	writers.Wait()
	return time.Since(startTime), int(failures.Load())
}

func TestGoodputStaysAtCapacityUnderOverload(t *testing.T) {
	for name, test := range map[string]struct {
		clientCount, writeCount int
		bytesPerSecond          float64
		arrivalTime             time.Duration
	}{
		"a surge of few nodes":  {9, 3000, 200_000, 5 * time.Second},
		"a surge of many nodes": {400, 6000, 440_000, 5 * time.Second},
		"every room at once":    {113, 6000, 2_000_000, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clients := newModelLeader(test.bytesPerSecond, 200*time.Millisecond).openClients(t, test.clientCount)
				transmitTime := time.Duration(float64(test.writeCount*valueBytes) / test.bytesPerSecond * float64(time.Second))
				maxDuration := transmitTime*11/10 + time.Second
				if duration, _ := runWrites(clients, test.writeCount, test.arrivalTime, 2*maxDuration); duration > maxDuration {
					t.Errorf("the writes took %s, expected at most %s for a link that needs %s", duration, maxDuration, transmitTime)
				}
			})
		})
	}
}

// The first windows together take longer than proposalTimeout, so some writes fail and are repeated.
func TestBacklogBeyondTheProposalTimeoutDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, bytesPerSecond = 4000, 300_000
		clients := newModelLeader(bytesPerSecond, 200*time.Millisecond).openClients(t, 100)
		// No write is replicated much more than twice.
		const maxDuration = 5 * writeCount * valueBytes / bytesPerSecond * time.Second / 2
		if duration, _ := runWrites(clients, writeCount, 0, 2*maxDuration); duration > maxDuration {
			t.Errorf("the writes took %s, expected at most %s", duration, maxDuration)
		}
	})
}

func TestSlowWriteDoesNotFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newModelLeader(valueBytes/4, time.Millisecond).openClients(t, 1)
		if duration, failureCount := runWrites(clients, 1, 0, time.Minute); failureCount > 0 || duration < 4*time.Second {
			t.Errorf("%d failures in %s, expected one attempt of 4 s", failureCount, duration)
		}
	})
}

func TestWindowDoesNotLimitAStoreWithSpareCapacity(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			clients := newModelLeader(100e6, roundTrip).openClients(t, 1)
			const arrivalTime = 2 * time.Second
			if duration, _ := runWrites(clients, 2000, arrivalTime, time.Minute); duration > arrivalTime+roundTrip+2*slotTimeout {
				t.Errorf("roundTrip %s: the writes of %s took %s, expected the last to wait for no result", roundTrip, arrivalTime, duration)
			}
		})
	}
}

func TestUrgentWritePassesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clients := newModelLeader(200_000, 200*time.Millisecond).openClients(t, 4)
		var writers sync.WaitGroup
		defer writers.Wait()
		writers.Go(func() { runWrites(clients, 1200, 0, time.Minute) })
		time.Sleep(3 * time.Second)
		startTime := time.Now()
		if err := tryWrite(clients[0], "claim", true); err != nil || time.Since(startTime) > time.Second {
			t.Errorf("the urgent write took %s with error %v, expected at most 1 s of the 6 s that the queue needs", time.Since(startTime), err)
		}
	})
}

func TestLostWriteFailsAfterItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*modelLeader)
		expected    time.Duration
	}{
		"silent member":  {func(leader *modelLeader) { leader.isSilent.Store(true) }, requestTimeout},
		"another leader": {func(leader *modelLeader) { leader.raftTerm.Add(1) }, requestTimeout/2 + requestTimeout/6},
		"same leader":    {func(*modelLeader) {}, proposalTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			leader := newModelLeader(100e6, 0)
			client, startTime := leader.openClients(t, 1)[0], time.Now()
			leader.dropsWrites.Store(true)
			test.injectFault(leader)
			if err := tryWrite(client, "key", false); !errors.Is(err, store.ErrUnknownOutcome) || time.Since(startTime) != test.expected {
				t.Errorf("%s: error %v after %s, expected an unknown outcome after %s", name, err, time.Since(startTime), test.expected)
			}
		})
	}
}

func TestOutageFailsTheWritesThatWaitForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := newModelLeader(100e6, time.Millisecond)
		clients := leader.openClients(t, 1)
		leader.isSilent.Store(true)
		const writeCount, maxDuration = 1000, 2*requestTimeout + 2*retryInterval
		if duration, failureCount := runWrites(clients, writeCount, 0, time.Millisecond); failureCount != writeCount || duration > maxDuration {
			t.Errorf("%d writes failed in %s, expected %d within %s", failureCount, duration, writeCount, maxDuration)
		}
	})
}
