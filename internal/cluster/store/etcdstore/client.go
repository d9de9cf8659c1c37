// Package etcdstore implements store.Store on etcd.
//
// It uses etcd's gRPC interface directly. The stock client spreads requests over
// all members, so one paused member would stall a share of them.
package etcdstore

import (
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

// requestTimeout bounds Execute on a local network. A write that was forwarded to a dead leader
// gets no answer, so a shorter one recovers sooner, and fails more requests on a slow disk.
const requestTimeout = 500 * time.Millisecond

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
	reads  *batcher
	writes atomic.Pointer[batcher]
	// maxConnectionNumber is that of the latest connection that writes may use, or 0 before the first interruption.
	maxConnectionNumber atomic.Uint64
	failures            failureRecorder
}

// Open returns a Client, which connects in the background.
func Open(config Config) (*Client, error) {
	selector, err := newSelector(config)
	if err != nil {
		return nil, err
	}
	client := &Client{config: config, selector: selector}
	client.ctx, client.cancel = context.WithCancel(requireLeader(context.Background()))
	client.reads = client.newBatcher(anyConnection)
	client.reads.isReadOnly = true
	client.writes.Store(client.newBatcher(anyConnection))
	client.running.Go(func() { selector.run(client.ctx) })
	return client, nil
}

func (c *Client) newBatcher(maxConnectionNumber uint64) *batcher {
	send := func(request *pb.TxnRequest) (*pb.TxnResponse, error) {
		response, err := c.sendRequest(request, c.selector.getRequestTimeout(), maxConnectionNumber)
		if err != nil && c.ctx.Err() == nil && !isReadOnly(request) {
			c.failures.recordFailure(c.config.Logger, err)
		}
		return response, err
	}
	return &batcher{send: send, maxOperations: store.MaxOperations, maxInFlight: 2}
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
	if isReadOnly(request) {
		queue = c.reads
	}
	queue.enqueue(request, func(response *pb.TxnResponse, err error) {
		var result store.Result
		if err == nil {
			result = decodeResult(response)
		}
		c.config.Post(func() {
			if err != nil {
				c.allowOpenConnections()
			}
			done(result, err)
		})
	})
}

// Run is a blocking Execute, for callers without an event loop. It is safe for concurrent use.
func (c *Client) Run(transaction store.Transaction, timeout time.Duration) (store.Result, error) {
	response, err := c.sendRequest(encodeTransaction(transaction), timeout, anyConnection)
	if err != nil {
		return store.Result{}, err
	}
	return decodeResult(response), nil
}

func (c *Client) sendRequest(request *pb.TxnRequest, timeout time.Duration, maxConnectionNumber uint64) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	selected, err := c.selector.waitForSelection(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrUnknownOutcome, err)
	}
	response, err := selected.endpoint.kv.Txn(ctx, request, grpc.PerRPCCredentials(connectionCheck{selected.endpoint, maxConnectionNumber}))
	if err != nil {
		selected.reportFailure()
		return nil, fmt.Errorf("%w: member %s: %w", store.ErrUnknownOutcome, selected.endpoint.address, err)
	}
	return response, nil
}
