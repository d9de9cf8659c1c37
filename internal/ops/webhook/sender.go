// Package webhook posts signed room and member events to the operator's application.
package webhook

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/sfu/outbox"
)

const (
	// maxRequestCount is the number of requests at once, for the slow rooms and again for the
	// others. One that has lasted slowRequestTime no longer counts, and makes its room slow.
	maxRequestCount = 8
	slowRequestTime = 250 * time.Millisecond
	// maxQueueTime is how long a room that is not slow waits for the limit, which rooms that are about to become slow may fill.
	maxQueueTime = time.Second
	// slowRoomLifetime exceeds the delay between a room's retries.
	slowRoomLifetime = time.Minute
	requestTimeout   = 5 * time.Second
	// maxResponseBytes is how much of a response is read so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// Sender posts events. It is safe for concurrent use.
type Sender struct {
	url string
	// keys each sign every event.
	keys                     [][]byte
	client                   *http.Client
	semaphore, slowSemaphore chan struct{}
	// slowRooms has, by name, the start time of the latest request of each slow room.
	slowRooms sync.Map
}

// NewSender returns a Sender that posts to url.
func NewSender(url string, secret []byte) *Sender {
	client := &http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute,
			// A dial and its handshake outlive the request that started them.
			DialContext: (&net.Dialer{Timeout: requestTimeout}).DialContext, TLSHandshakeTimeout: requestTimeout, ForceAttemptHTTP2: true,
			// A request's timeout ends only its HTTP/2 stream, so every retry would reuse a dead connection.
			HTTP2: &http.HTTP2Config{SendPingTimeout: requestTimeout, PingTimeout: requestTimeout, WriteByteTimeout: requestTimeout},
		},
		Timeout: requestTimeout,
		// Following a redirect would turn the POST into a GET without the event.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Sender{
		url: url, keys: listSigningKeys(secret), client: client,
		semaphore: make(chan struct{}, maxRequestCount), slowSemaphore: make(chan struct{}, maxRequestCount),
	}
}

// acquirePermit blocks until a request of room may start. release may be called repeatedly.
func (s *Sender) acquirePermit(room string) (release func()) {
	semaphore, timeout := s.slowSemaphore, (<-chan time.Time)(nil)
	if _, isSlow := s.slowRooms.Load(room); !isSlow {
		semaphore, timeout = s.semaphore, time.After(maxQueueTime)
	}
	select {
	case semaphore <- struct{}{}:
		return sync.OnceFunc(func() { <-semaphore })
	case <-timeout:
		return func() {}
	}
}

// recordDuration classifies room by its request from startTime, which has just ended.
func (s *Sender) recordDuration(room string, startTime time.Time) {
	if time.Since(startTime) < slowRequestTime {
		s.slowRooms.Delete(room)
		return
	}
	s.slowRooms.Store(room, startTime)
	time.AfterFunc(slowRoomLifetime, func() { s.slowRooms.CompareAndDelete(room, startTime) })
}

// PostEvent makes one attempt to deliver event, and blocks until its result.
func (s *Sender) PostEvent(event outbox.Event) (isRetryable bool, err error) {
	releasePermit := s.acquirePermit(event.Room)
	defer releasePermit()
	defer time.AfterFunc(slowRequestTime, releasePermit).Stop()
	defer s.recordDuration(event.Room, time.Now())

	body, err := json.Marshal(event)
	if err != nil {
		return false, err
	}
	request, err := http.NewRequest(http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", event.ID)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", computeSignatures(s.keys, event.ID, timestamp, body))
	response, err := s.client.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes)
	return classifyResponse(response)
}

// classifyResponse retries every status that does not refuse the event itself. A receiver that is being
// deployed can answer 404, 401 or a redirect.
func classifyResponse(response *http.Response) (isRetryable bool, err error) {
	if response.StatusCode/100 == http.StatusOK/100 {
		return false, nil
	}
	err = fmt.Errorf("application answered %s", response.Status)
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusGone, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return false, err
	}
	return true, &outbox.RetryAfterError{Cause: err, Delay: parseRetryAfter(response.Header)}
}

// parseRetryAfter returns the delay of RFC 9110, section 10.2.3, or 0 if header has no valid one.
func parseRetryAfter(header http.Header) time.Duration {
	value := header.Get("Retry-After")
	// ParseUint returns the maximum for a larger number.
	if seconds, err := strconv.ParseUint(value, 10, 32); !errors.Is(err, strconv.ErrSyntax) {
		return time.Duration(seconds) * time.Second
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0
	}
	// The difference of the receiver's own times is free of clock skew.
	if responseTime, err := http.ParseTime(header.Get("Date")); err == nil {
		return retryTime.Sub(responseTime)
	}
	return time.Until(retryTime)
}
