package webhook

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/sfu/outbox"
)

const healthyResponseTime = 10 * time.Millisecond

// hangingTransport answers only the events whose ID starts with "healthy".
type hangingTransport struct{ activeCount atomic.Int64 }

func (h *hangingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	h.activeCount.Add(1)
	defer h.activeCount.Add(-1)
	if strings.HasPrefix(request.Header.Get("Webhook-Id"), "healthy") {
		time.Sleep(healthyResponseTime)
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestManyHangingRoomsDoNotDelayHealthyRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hangingRoomCount, attemptCount = 1000, 3
		sender, transport := NewSender("http://application.invalid", secret), &hangingTransport{}
		sender.client.Transport = transport
		var posts sync.WaitGroup
		defer posts.Wait()
		for index := range hangingRoomCount {
			posts.Go(func() {
				for range attemptCount {
					_, _ = sender.PostEvent(outbox.Event{Room: fmt.Sprint(index)})
				}
			})
		}
		synctest.Wait()
		checkDelay := func(maxDelay time.Duration) {
			t.Helper()
			startTime := time.Now()
			if _, err := sender.PostEvent(outbox.Event{ID: "healthy", Room: "healthy"}); err != nil || time.Since(startTime) > maxDelay {
				t.Errorf("the healthy room's event took %s with error %v, expected at most %s", time.Since(startTime), err, maxDelay)
			}
		}
		checkDelay(time.Second + healthyResponseTime)
		for range 3 {
			time.Sleep(2 * requestTimeout)
			checkDelay(healthyResponseTime)
			if actual, expected := transport.activeCount.Load(), int64(maxRequestCount*(requestTimeout/slowRequestTime+1)); actual > expected {
				t.Errorf("%d retries are in flight, expected at most %d", actual, expected)
			}
		}
	})
}
