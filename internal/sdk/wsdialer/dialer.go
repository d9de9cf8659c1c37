// Package wsdialer carries the client core's signalling over real WebSockets.
package wsdialer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxMessageBytes covers the roster of the largest room.
	maxMessageBytes = 16 << 20
	// maxBacklog bounds the messages of one connection that wait for the event loop.
	maxBacklog = 64
	// minCompressedBytes selects answers, which would take half a second on a weak link.
	minCompressedBytes = 4 << 10
	// leaveTimeout is how long a closed connection stays open for the gateway to read its leave. A reset could overtake that.
	leaveTimeout = 3 * time.Second
)

// Dialer implements sdk.Dialer.
type Dialer struct {
	// URLs come from ParseURLs. The first attempt takes that at FirstIndex.
	URLs       []string
	FirstIndex int
	// KeepsOrder makes the later attempts follow the order of URLs, for a list that is sorted by distance.
	KeepsOrder bool
	// PrefersNearest lets an attempt take another gateway that answers sooner, and the later ones follow the
	// order of those answers.
	PrefersNearest bool
	// SendsEarlyJoin delays each dial until its first Send, so that a first Join can travel inside the upgrade request.
	SendsEarlyJoin bool
	// Post runs a callback on the client's event loop.
	Post func(callback func())
	// HTTPClient is nil for http.DefaultClient.
	HTTPClient *http.Client
	// HandleError, if set, is called on the event loop with the cause of each HandleClose.
	HandleError func(err error)

	latest *connection
	// inputTime is that of the latest dial or message, or nil.
	inputTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// urlOrder is the cycle of the attempts, and openURLs has an element for each open connection.
	urlOrder, openURLs []string
}

// ParseURLs converts the base URLs of gateways to the URLs of their signalling endpoints.
func ParseURLs(baseURLs []string) ([]string, error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("no gateway URL, expected one such as https://calls.example.com")
	}
	endpoints := make([]string, len(baseURLs))
	for index, baseURL := range baseURLs {
		parsed, err := url.Parse(strings.TrimSpace(baseURL))
		if err != nil || parsed.Host == "" || !isSupportedScheme(parsed.Scheme) {
			return nil, fmt.Errorf("gateway URL %q is not an http, https, ws or wss URL with a host", baseURL)
		}
		parsed.Path = strings.TrimSuffix(strings.TrimSuffix(parsed.Path, "/"), protocol.SignallingPath) + protocol.SignallingPath
		parsed.Fragment = ""
		endpoints[index] = parsed.String()
	}
	return endpoints, nil
}

func isSupportedScheme(scheme string) bool {
	return scheme == "http" || scheme == "https" || scheme == "ws" || scheme == "wss"
}

// GetURL returns the URL of attempt. Without KeepsOrder, those after the first are in a random order. In a common
// order, all clients of a failed gateway would move to the same one, and double its load.
func (d *Dialer) GetURL(attempt uint32) string {
	urls := d.listURLs()
	return urls[int(attempt-1)%len(urls)]
}

func (d *Dialer) listURLs() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.urlOrder == nil {
		first := d.FirstIndex % len(d.URLs)
		d.urlOrder = slices.Concat(d.URLs[first:], d.URLs[:first])
		if others := d.urlOrder[1:]; !d.KeepsOrder {
			rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		}
	}
	return slices.Clone(d.urlOrder)
}

func (d *Dialer) dialURL(ctx context.Context, url string, subprotocols []string) dialResult {
	options := &websocket.DialOptions{
		Subprotocols: subprotocols,
		HTTPClient:   d.HTTPClient, CompressionMode: websocket.CompressionNoContextTakeover, CompressionThreshold: minCompressedBytes,
	}
	socket, _, err := websocket.Dial(ctx, url, options) //nolint:bodyclose // Dial closes the body.
	return dialResult{url, socket, err}
}

// Dial implements sdk.Dialer.
func (d *Dialer) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{cancel: cancel, leaveWritten: make(chan struct{})}
	c.closeLeaveWritten, d.latest = sync.OnceFunc(func() { close(c.leaveWritten) }), c
	run := func(subprotocols []string) {
		defer cancel()
		defer c.closeLeaveWritten()
		err := c.receiveMessages(ctx, d, d.dialAttempt(ctx, attempt, subprotocols), handler)
		if c.isClosed.Load() {
			return
		}
		d.Post(func() {
			// A connection that the client has closed after a refusal must not replace that cause.
			if d.HandleError != nil && !c.isClosed.Load() {
				d.HandleError(err)
			}
			handler.HandleClose()
		})
	}
	if d.SendsEarlyJoin {
		c.runDial = run
	} else {
		go run(nil)
	}
	return c
}

// WaitForLeave returns once the latest connection has written its leave, so that the process may
// exit, or after timeout. Call it after the event loop has ended.
func (d *Dialer) WaitForLeave(timeout time.Duration) {
	if c := d.latest; c != nil && c.isLeaving() {
		select {
		case <-c.leaveWritten:
		case <-time.After(timeout):
		}
	}
}

// connection has one reading goroutine, and a writing one only while its queue is not empty.
type connection struct {
	cancel            context.CancelFunc
	isClosed          atomic.Bool
	leaveWritten      chan struct{}
	closeLeaveWritten func()
	// runDial is set while the dial waits for the first Send.
	runDial func(subprotocols []string)

	mutex               sync.Mutex
	socket              *websocket.Conn
	queue               []*protocol.ClientMessage
	isWriting, hasLeave bool
}

func (c *connection) Close() {
	c.isClosed.Store(true)
	if c.isLeaving() {
		time.AfterFunc(leaveTimeout, c.cancel)
	} else {
		c.cancel()
	}
}

// isLeaving reports whether a leave has been queued on an open socket, or behind no join. A join that came late could replace a later member.
func (c *connection) isLeaving() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasLeave
}

func (c *connection) Send(message *protocol.ClientMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.runDial != nil {
		go c.runDial(protocol.EncodeEarlyJoin(message))
		c.runDial = nil
	}
	c.queue = append(c.queue, message)
	c.hasLeave = c.hasLeave || isFinalMessage(message) && (c.socket != nil || c.queue[0].Join == nil)
	c.startWriter()
}

// isFinalMessage reports whether message requests or acknowledges a leave, and so must be written although Close follows.
func isFinalMessage(message *protocol.ClientMessage) bool {
	return message.Leave != nil || message.Applied != nil && message.Applied.HasLeft
}

// startWriter requires the mutex.
func (c *connection) startWriter() {
	if c.socket != nil && !c.isWriting {
		c.isWriting = true
		go c.writeQueue()
	}
}

func (c *connection) takeQueue() []*protocol.ClientMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queue
	c.queue, c.isWriting = nil, len(queue) > 0
	return queue
}

// writeQueue ignores write errors: the reader sees the same failure, after any final message of the gateway.
func (c *connection) writeQueue() {
	for queue := c.takeQueue(); len(queue) > 0; queue = c.takeQueue() {
		for _, message := range queue {
			_ = c.socket.Write(context.Background(), websocket.MessageText, message.Encode())
			if isFinalMessage(message) {
				c.closeLeaveWritten()
			}
		}
	}
}

func (c *connection) receiveMessages(ctx context.Context, dialer *Dialer, dialled dialResult, handler sdk.ConnectionHandler) error {
	if dialled.err != nil {
		return dialled.err
	}
	socket, endpoint := dialled.socket, dialled.url
	dialer.markOpen(ctx, endpoint)
	// Dial's goroutine cancels ctx when it ends. One registration is much cheaper than a context for each read.
	context.AfterFunc(ctx, func() { _ = socket.CloseNow() })
	socket.SetReadLimit(maxMessageBytes)
	c.mutex.Lock()
	c.socket = socket
	c.startWriter()
	c.mutex.Unlock()
	backlog := make(chan struct{}, maxBacklog)
	for {
		_, encoded, err := socket.Read(context.Background())
		if err != nil {
			return fmt.Errorf("read from %s: %w", endpoint, err)
		}
		if c.isClosed.Load() {
			continue
		}
		dialer.inputTime.Store(new(time.Now()))
		message, err := protocol.DecodeServerMessage(encoded)
		if err != nil {
			return fmt.Errorf("decode message from %s: %w", endpoint, err)
		}
		select {
		case backlog <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		dialer.Post(func() {
			<-backlog
			handler.HandleMessage(message)
		})
	}
}
