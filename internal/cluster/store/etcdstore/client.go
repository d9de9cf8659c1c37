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
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
)

// requestTimeout bounds Execute. A write that was forwarded to a dead leader gets no
// answer, so a shorter one recovers sooner, and fails more requests on a slow disk.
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
}

// Open returns a Client, which connects in the background.
func Open(config Config) (*Client, error) {
	selector, err := newSelector(config)
	if err != nil {
		return nil, err
	}
	client := &Client{config: config, selector: selector}
	client.ctx, client.cancel = context.WithCancel(requireLeader(context.Background()))
	client.running.Go(func() { selector.run(client.ctx) })
	return client, nil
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
	go func() {
		result, err := c.Run(transaction, requestTimeout)
		c.config.Post(func() { done(result, err) })
	}()
}

// Run is a blocking Execute, for callers without an event loop. It is safe for concurrent use.
func (c *Client) Run(transaction store.Transaction, timeout time.Duration) (store.Result, error) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	selected, err := c.selector.waitForSelection(ctx)
	if err != nil {
		return store.Result{}, fmt.Errorf("%w: %w", store.ErrUnknownOutcome, err)
	}
	response, err := selected.endpoint.kv.Txn(ctx, encodeTransaction(transaction))
	if err != nil {
		selected.reportFailure()
		return store.Result{}, fmt.Errorf("%w: member %s: %w", store.ErrUnknownOutcome, selected.endpoint.address, err)
	}
	return decodeResult(response), nil
}
