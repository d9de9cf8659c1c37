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
	// maxRequestCount is the number of requests at once. One that has lasted slowRequestTime
	// no longer counts, so that the rooms for which the application hangs do not block the others.
	maxRequestCount = 8
	slowRequestTime = 250 * time.Millisecond
	requestTimeout  = 5 * time.Second
	// maxResponseBytes is how much of a response is read so that its connection can be reused.
	maxResponseBytes = 64 << 10
)

// Sender posts events. It is safe for concurrent use.
type Sender struct {
	url       string
	secret    []byte
	client    *http.Client
	semaphore chan struct{}
}

// NewSender returns a Sender that posts to url.
func NewSender(url string, secret []byte) *Sender {
	return &Sender{url: url, secret: secret, semaphore: make(chan struct{}, maxRequestCount), client: &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxRequestCount, IdleConnTimeout: time.Minute},
		Timeout:   requestTimeout,
		// Following a redirect would turn the POST into a GET without the event.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// PostEvent makes one attempt to deliver event, and blocks until its result.
func (s *Sender) PostEvent(event control.RoomEvent) (isRetryable bool, err error) {
	s.semaphore <- struct{}{}
	releaseSemaphore := sync.OnceFunc(func() { <-s.semaphore })
	defer releaseSemaphore()
	defer time.AfterFunc(slowRequestTime, releaseSemaphore).Stop()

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
