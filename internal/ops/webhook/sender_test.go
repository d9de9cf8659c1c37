package webhook

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"

	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/protocol"
)

var secret = bytes.Repeat([]byte("s"), protocol.MinSecretBytes)

func TestEventsAreSignedAndTheirStatusIsClassified(t *testing.T) {
	application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(request.Header.Get("Webhook-Id") + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if expected, actual := "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.Header.Get("Webhook-Signature"); actual != expected {
			t.Errorf("signature: expected %s, actual %s", expected, actual)
		}
		var event control.RoomEvent
		if err := json.Unmarshal(body, &event); err != nil || event.Kind != control.EventRoomStarted {
			t.Errorf("body %s: %v", body, err)
		}
		statusCode, _ := strconv.Atoi(request.Header.Get("Webhook-Id"))
		writer.WriteHeader(statusCode)
	}))
	defer application.Close()
	sender := NewSender(application.URL, secret)
	for statusCode, expected := range map[int]struct{ isRetryable, hasError bool }{
		200: {false, false}, 204: {false, false}, 302: {false, true}, 400: {false, true}, 408: {true, true}, 429: {true, true}, 503: {true, true},
	} {
		isRetryable, err := sender.PostEvent(control.RoomEvent{ID: strconv.Itoa(statusCode), Kind: control.EventRoomStarted})
		if isRetryable != expected.isRetryable || (err != nil) != expected.hasError {
			t.Errorf("status %d: expected %+v, actual isRetryable %t and error %v", statusCode, expected, isRetryable, err)
		}
	}
}

func TestHungRequestsDoNotBlockOthers(t *testing.T) {
	const requestCount = 2 * maxRequestCount
	var arrivals, posts sync.WaitGroup
	arrivals.Add(requestCount)
	// No request is answered until all have arrived.
	application := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	}))
	defer application.Close()
	sender := NewSender(application.URL, secret)
	for range requestCount {
		posts.Go(func() {
			if _, err := sender.PostEvent(control.RoomEvent{}); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
}
