// Package webhook posts signed room and member events to the operator's application.
package webhook

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/sfu/control"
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
	url                      string
	secret                   []byte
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
			// A request's timeout ends only its HTTP/2 stream, so every retry would reuse a dead connection.
			HTTP2: &http.HTTP2Config{SendPingTimeout: requestTimeout, PingTimeout: requestTimeout, WriteByteTimeout: requestTimeout},
		},
		Timeout: requestTimeout,
		// Following a redirect would turn the POST into a GET without the event.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &Sender{
		url: url, secret: secret, client: client,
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
func (s *Sender) PostEvent(event control.RoomEvent) (isRetryable bool, err error) {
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
	request.Header.Set("Webhook-Signature", computeSignature(s.secret, event.ID, timestamp, body))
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
