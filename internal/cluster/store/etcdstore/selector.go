package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/latency"
)

// FlowControlBytes is the HTTP/2 window at both ends. It is fixed, because gRPC sizes
// an adaptive one with a ping and a window update for almost every request.
const FlowControlBytes = 4 << 20

const (
	// healthCheckInterval is how soon an idle client leaves a silent member, at one read for each interval.
	healthCheckInterval = 2 * time.Second
	// A probe's timeout exceeds that of a request by probeTimeoutMargin. During a search, each probe
	// that times out adds the margin again, up to maxProbeTimeoutMargin, until one measures the latency.
	probeTimeoutMargin    = 500 * time.Millisecond
	maxProbeTimeoutMargin = 2 * time.Second
	// probeRetryInterval is the delay that probing adds to the end of an election.
	probeRetryInterval = 40 * time.Millisecond
	// otherMemberProbeDelay delays the probes of the other members, so that a
	// member that is merely slow is not replaced, which would restart every watch.
	otherMemberProbeDelay = 25 * time.Millisecond
	// outageWarningInterval spaces the warnings during an outage.
	outageWarningInterval = 5 * time.Second
)

// endpoint is the connection to one member.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	kv         pb.KVClient
	// connectionNumber is that of its latest TCP connection.
	connectionNumber atomic.Uint64
	// latestReply is nil before the first.
	latestReply       atomic.Pointer[reply]
	isRequestingReply atomic.Bool
	// reportsColdStart is the result of the latest probe.
	reportsColdStart atomic.Bool
}

// selection is the member that receives requests until one of them fails.
type selection struct {
	endpoint *endpoint
	// lifetime ends when a different member is selected.
	lifetime      context.Context
	reportFailure context.CancelFunc
}

// selector directs all requests to one member. After a failure it holds them
// back until some member answers a linearizable read, which proves a quorum.
type selector struct {
	endpoints []*endpoint
	logger    *slog.Logger
	// readLatency is measured by the probes.
	readLatency     latency.RecentMinimum
	connectionCount atomic.Uint64
	// isSurvivor is set from the first selection on.
	isSurvivor atomic.Bool

	mutex sync.Mutex
	// current is nil during a search, and found is closed when that ends.
	current *selection
	found   chan struct{}
}

// requireLeader makes a member without a leader fail requests and streams instead of holding them.
func requireLeader(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
}

func newSelector(config Config) (*selector, error) {
	created := &selector{logger: config.Logger, found: make(chan struct{})}
	for _, address := range config.Endpoints {
		member := &endpoint{address: address}
		connection, err := grpc.NewClient("passthrough:///"+address,
			grpc.WithTransportCredentials(credentials.NewTLS(config.TLS)),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return created.dialMember(ctx, member) }),
			grpc.WithStaticStreamWindowSize(FlowControlBytes),
			grpc.WithStaticConnWindowSize(FlowControlBytes),
			grpc.WithIdleTimeout(0),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
			grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 400 * time.Millisecond},
				MinConnectTimeout: 3 * time.Second,
			}))
		if err != nil {
			return nil, errors.Join(fmt.Errorf("store endpoint %q: %w", address, err), created.close())
		}
		connection.Connect()
		member.connection, member.kv = connection, pb.NewKVClient(connection)
		created.endpoints = append(created.endpoints, member)
	}
	return created, nil
}

func (s *selector) close() (err error) {
	for _, member := range s.endpoints {
		err = errors.Join(err, member.connection.Close())
	}
	return err
}

func (s *selector) getSelection() (current *selection, found <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current, s.found
}

func (s *selector) setSelection(current *selection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = current
	if current == nil {
		s.found = make(chan struct{})
	} else {
		close(s.found)
	}
}

// getRequestTimeout allows for a request that waits behind another. A probe and a write both cross
// three round trips: to the member, from it to the leader, and from the leader to a majority.
func (s *selector) getRequestTimeout() time.Duration {
	return requestTimeout + 2*s.readLatency.GetMinimum()
}

func (s *selector) isConnected() bool {
	current, _ := s.getSelection()
	return current != nil
}

func (s *selector) waitForSelection(ctx context.Context) (*selection, error) {
	for {
		current, found := s.getSelection()
		if current != nil {
			return current, nil
		}
		select {
		case <-found:
		case <-ctx.Done():
			return nil, errors.New("no store member with a quorum answers")
		}
	}
}

// run selects members until ctx ends.
func (s *selector) run(ctx context.Context) {
	survivorCtx := metadata.AppendToOutgoingContext(ctx, survivorHeader, "true")
	for member := s.findMember(ctx, nil); member != nil; {
		s.logger.Debug("selected a store member", "endpoint", member.address)
		s.isSurvivor.Store(true)
		member = s.useMember(survivorCtx, member)
	}
}

// useMember selects member until a search ends with another result, which it returns.
func (s *selector) useMember(ctx context.Context, member *endpoint) *endpoint {
	lifetime, endLifetime := context.WithCancel(ctx)
	defer endLifetime()
	for {
		healthy, reportFailure := context.WithCancel(ctx)
		s.setSelection(&selection{member, lifetime, reportFailure})
		for sleepUnlessCancelled(healthy, healthCheckInterval) {
			if s.probeMember(healthy, member, probeTimeoutMargin) != nil {
				break
			}
		}
		reportFailure()
		s.setSelection(nil)
		if next := s.findMember(ctx, member); next != member {
			return next
		}
	}
}

// findMember returns the first member that answers a probe, or nil if ctx ends.
func (s *selector) findMember(ctx context.Context, previous *endpoint) *endpoint {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan *endpoint, len(s.endpoints))
	for _, member := range s.endpoints {
		go func() {
			delay, margin := otherMemberProbeDelay, probeTimeoutMargin
			if member == previous {
				delay = 0
			}
			for warningTime := time.Now().Add(outageWarningInterval); sleepUnlessCancelled(ctx, delay); delay = probeRetryInterval {
				err := s.probeMember(ctx, member, margin)
				if err == nil {
					answered <- member
					return
				}
				if status.Code(err) == codes.DeadlineExceeded {
					margin = min(margin+probeTimeoutMargin, maxProbeTimeoutMargin)
				}
				if ctx.Err() == nil && time.Now().After(warningTime) {
					s.logger.Warn("store is unavailable", "endpoint", member.address, "error", err)
					warningTime = time.Now().Add(outageWarningInterval)
				}
			}
		}()
	}
	select {
	case member := <-answered:
		return member
	case <-ctx.Done():
		return nil
	}
}

func (s *selector) probeMember(ctx context.Context, member *endpoint, margin time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, s.getRequestTimeout()+margin)
	defer cancel()
	startTime := time.Now()
	response, err := member.kv.Range(ctx, &pb.RangeRequest{Key: []byte(schema.ProbeKey), CountOnly: true})
	member.reportsColdStart.Store(errors.Is(err, errColdStart))
	if err == nil {
		s.readLatency.AddSample(time.Since(startTime))
		member.recordReply(response.Header)
	}
	return err
}

// sleepUnlessCancelled waits for duration and reports whether ctx is still live.
func sleepUnlessCancelled(ctx context.Context, duration time.Duration) bool {
	// In a synctest bubble, a channel timer that is already due can crash the race detector of Go 1.26.
	timeout, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	<-timeout.Done()
	return ctx.Err() == nil
}
