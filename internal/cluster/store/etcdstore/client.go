// Package etcdstore implements store.Store on etcd.
//
// It uses etcd's gRPC interface directly. The stock client spreads requests over
// all members, so one paused member would stall a share of them.
package etcdstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/curvato/steadycall/internal/cluster/store"
)

const (
	// requestTimeout bounds Execute on a local network, unless the store has a backlog. A write that was forwarded
	// to a dead leader gets no answer, so a shorter one recovers sooner, and fails more requests on a slow disk.
	requestTimeout = 500 * time.Millisecond
	// backlogTimeout bounds a write's wait for the window, and then its wait for a member that answers other requests.
	// It exceeds etcd's own timeout of a proposal, which is 5 s and two election timeouts.
	backlogTimeout = 10 * time.Second
)

// Config configures a Client.
type Config struct {
	// Endpoints are the host:port of the members.
	Endpoints []string
	TLS       *tls.Config
	// Post runs a callback on the caller's event loop. Run does not need it.
	Post   func(callback func())
	Logger *slog.Logger
}

// Client is a store.Store.
type Client struct {
	config   Config
	selector *selector
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	// Reads have their own batches, which need no entry in the log.
	reads, localReads *batcher
	writes            atomic.Pointer[batcher]
	// maxConnectionNumber is that of the latest connection that writes may use, or 0 before the first interruption.
	maxConnectionNumber atomic.Uint64
	failures            failureRecorder
	nearest             atomic.Pointer[nearestMember]
}

// Open returns a Client, which connects in the background.
func Open(config Config) (*Client, error) {
	selector, err := newSelector(config)
	if err != nil {
		return nil, err
	}
	return newClient(config, selector), nil
}

func newClient(config Config, selector *selector) *Client {
	client := &Client{config: config, selector: selector}
	client.ctx, client.cancel = context.WithCancel(requireLeader(context.Background()))
	sendRead := func(request *pb.TxnRequest) (*pb.TxnResponse, error) {
		return client.sendRequest(request, sendOptions{timeout: selector.getRequestTimeout(), maxConnectionNumber: anyConnection})
	}
	client.reads = &batcher{send: sendRead, maxOperations: store.MaxOperations, maxInFlight: 2, isReadOnly: true}
	client.localReads = &batcher{send: client.sendLocalRead, maxOperations: store.MaxOperations, maxInFlight: 2, isReadOnly: true}
	client.writes.Store(client.newWriteBatcher(anyConnection))
	client.running.Go(func() { selector.run(client.ctx) })
	return client
}

func (c *Client) newWriteBatcher(maxConnectionNumber uint64) *batcher {
	send := func(request *pb.TxnRequest) (*pb.TxnResponse, error) {
		response, err := c.sendRequest(request, sendOptions{c.selector.getRequestTimeout(), maxConnectionNumber, true})
		if err != nil && c.ctx.Err() == nil {
			c.failures.recordFailure(c.config.Logger, err)
		}
		return response, err
	}
	window := &writeWindow{getRequestTimeout: c.selector.getRequestTimeout}
	return &batcher{send: send, maxOperations: store.MaxOperations, maxInFlight: 2, window: window}
}

// Close ends all requests and watches.
func (c *Client) Close() error {
	c.cancel()
	c.running.Wait()
	return c.selector.close()
}

// IsConnected reports whether a member has a quorum and answers. It is safe for concurrent use.
func (c *Client) IsConnected() bool { return c.selector.isConnected() }

// Execute implements store.Store.
func (c *Client) Execute(transaction store.Transaction, done func(store.Result, error)) {
	request, queue := encodeTransaction(transaction), c.writes.Load()
	if transaction.IsLocalRead {
		queue = c.localReads
	} else if isReadOnly(request) {
		queue = c.reads
	}
	queue.enqueue(request, transaction.IsUrgent, func(response *pb.TxnResponse, err error) {
		var result store.Result
		if err == nil {
			result = decodeResult(response)
		}
		c.config.Post(func() {
			if err != nil && !transaction.IsLocalRead {
				c.allowOpenConnections()
			}
			done(result, err)
		})
	})
}

// Run is a blocking Execute, for callers without an event loop. It is safe for concurrent use.
func (c *Client) Run(transaction store.Transaction, timeout time.Duration) (store.Result, error) {
	response, err := c.sendRequest(encodeTransaction(transaction), sendOptions{timeout: timeout, maxConnectionNumber: anyConnection})
	if err != nil {
		return store.Result{}, err
	}
	return decodeResult(response), nil
}

type sendOptions struct {
	timeout             time.Duration
	maxConnectionNumber uint64
	// waitsForBacklog restarts timeout at each of the member's replies. See withReplyTimeout.
	waitsForBacklog bool
}

func (c *Client) sendRequest(request *pb.TxnRequest, options sendOptions) (*pb.TxnResponse, error) {
	deadline := time.Now().Add(options.timeout)
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	selected, err := c.selector.waitForSelection(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrUnknownOutcome, err)
	}
	if options.waitsForBacklog {
		ctx, cancel = selected.endpoint.withReplyTimeout(c.ctx, deadline, options.timeout)
		defer cancel()
	}
	response, err := selected.endpoint.kv.Txn(ctx, request, grpc.PerRPCCredentials(connectionCheck{selected.endpoint, options.maxConnectionNumber}))
	if isRefusal(err) {
		return nil, fmt.Errorf("%w: member %s: %w", store.ErrRefused, selected.endpoint.address, err)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		selected.reportFailure()
		return nil, fmt.Errorf("%w: member %s: %w", store.ErrUnknownOutcome, selected.endpoint.address, err)
	}
	selected.endpoint.recordReply(response.Header)
	return response, nil
}
