// Package webhook posts signed room and member events to the operator's application.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/sfu/control"
)

const (
	// queueCount is the number of requests at once. A room uses one queue, which keeps its events in order.
	queueCount = 8
	// queueLength bounds the memory held while the application is down.
	queueLength    = 4096
	requestTimeout = 5 * time.Second
	// An event is retried, with doubling delays, until it is maxEventAge old. It holds up its queue meanwhile.
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
	maxEventAge     = 5 * time.Minute
	// flushTimeout is how long Close waits for the queued events.
	flushTimeout = 5 * time.Second
	// maxResponseBytes is how much of a response is read so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// Counters count events by their outcome.
type Counters struct {
	Delivered uint64
	// Dropped counts the events that found their queue full, were refused with a 4xx status, or grew too old.
	Dropped uint64
}

// Sender delivers events in the background. Its methods are safe for concurrent use.
type Sender struct {
	url     string
	secret  []byte
	client  *http.Client
	logger  *slog.Logger
	queues  [queueCount]chan control.RoomEvent
	closing chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup

	deliveredCount, droppedCount atomic.Uint64
}

// NewSender starts a Sender that posts to url.
func NewSender(url string, secret []byte, logger *slog.Logger) *Sender {
	ctx, cancel := context.WithCancel(context.Background())
	sender := &Sender{url: url, secret: secret, logger: logger, closing: make(chan struct{}), cancel: cancel, client: &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: queueCount, IdleConnTimeout: time.Minute},
		Timeout:   requestTimeout,
		// Following a redirect would turn the POST into a GET without the event.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	for index := range sender.queues {
		queue := make(chan control.RoomEvent, queueLength)
		sender.queues[index] = queue
		sender.running.Go(func() { sender.drainQueue(ctx, queue) })
	}
	return sender
}

// Send queues event. It never blocks.
func (s *Sender) Send(event control.RoomEvent) {
	select {
	case s.queues[crc32.ChecksumIEEE([]byte(event.Room))%queueCount] <- event:
	default:
		s.droppedCount.Add(1)
	}
}

// GetCounters returns the totals so far.
func (s *Sender) GetCounters() Counters {
	return Counters{Delivered: s.deliveredCount.Load(), Dropped: s.droppedCount.Load()}
}

// Close delivers the queued events, for at most flushTimeout.
func (s *Sender) Close() {
	close(s.closing)
	defer time.AfterFunc(flushTimeout, s.cancel).Stop()
	s.running.Wait()
	s.cancel()
}

func (s *Sender) drainQueue(ctx context.Context, queue chan control.RoomEvent) {
	for {
		select {
		case event := <-queue:
			if err := s.deliverEvent(ctx, event); err != nil {
				s.droppedCount.Add(1)
				s.logger.Warn("dropped a webhook event", "kind", event.Kind, "room", event.Room, "roster_version", event.RosterVersion, "error", err)
			} else {
				s.deliveredCount.Add(1)
			}
		case <-s.closing:
			if len(queue) == 0 {
				return
			}
		}
	}
}

func (s *Sender) deliverEvent(ctx context.Context, event control.RoomEvent) error {
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, event.Time.Add(maxEventAge))
	defer cancel()
	id := rand.Text()
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		isRetryable, err := s.postBody(ctx, id, body)
		if !isRetryable {
			return err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return err
		}
	}
}

func (s *Sender) postBody(ctx context.Context, id string, body []byte) (isRetryable bool, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", computeSignature(s.secret, id, timestamp, body))
	response, err := s.client.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	if code := response.StatusCode; code >= http.StatusMultipleChoices {
		isRetryable = code >= http.StatusInternalServerError || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout
		return isRetryable, fmt.Errorf("application answered %s", response.Status)
	}
	return false, nil
}

func computeSignature(secret []byte, id, timestamp string, body []byte) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%s.%s.%s", id, timestamp, body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}
