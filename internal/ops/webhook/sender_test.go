package webhook

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/outbox"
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
		var event outbox.Event
		if err := json.Unmarshal(body, &event); err != nil || event.Kind != outbox.EventRoomStarted {
			t.Errorf("body %s: %v", body, err)
		}
		statusCode, _ := strconv.Atoi(request.Header.Get("Webhook-Id"))
		writer.WriteHeader(statusCode)
	}))
	defer application.Close()
	sender := NewSender(application.URL, secret)
	for statusCode, expected := range map[int]struct{ isRetryable, hasError bool }{
		200: {false, false}, 204: {false, false}, 400: {false, true}, 410: {false, true}, 422: {false, true},
		302: {true, true}, 401: {true, true}, 403: {true, true}, 404: {true, true}, 405: {true, true}, 408: {true, true}, 429: {true, true}, 503: {true, true},
	} {
		isRetryable, err := sender.PostEvent(outbox.Event{ID: strconv.Itoa(statusCode), Kind: outbox.EventRoomStarted})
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
			if _, err := sender.PostEvent(outbox.Event{}); err != nil {
				t.Error(err)
			}
		})
	}
	posts.Wait()
}

func TestRetryAfterIsParsed(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		"": 0, "soon": 0, "-5": 0, "120": 2 * time.Minute, "99999999999999999999": math.MaxUint32 * time.Second,
		"Sat, 09 Jan 2027 10:01:30 GMT": 90 * time.Second,
	} {
		header := http.Header{"Retry-After": {value}, "Date": {"Sat, 09 Jan 2027 10:00:00 GMT"}}
		_, err := classifyResponse(&http.Response{StatusCode: http.StatusTooManyRequests, Header: header})
		if actual, isRetryAfter := errors.AsType[*outbox.RetryAfterError](err); !isRetryAfter || actual.Delay != expected {
			t.Errorf("Retry-After %q: error is %#v, expected a delay of %s", value, err, expected)
		}
	}
}

func TestEncodedSecretSignsWithItsKeyAndItsText(t *testing.T) {
	key := bytes.Repeat([]byte{0xfb}, 32)
	encoded := base64.StdEncoding.EncodeToString(key)
	signWithKey := func(key string) string {
		mac := hmac.New(sha256.New, []byte(key))
		mac.Write([]byte("id.1.{}"))
		return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	for text, expected := range map[string]string{
		"whsec_" + encoded:  signWithKey(string(key)) + " " + signWithKey("whsec_"+encoded),
		"whsec_not base64!": signWithKey("whsec_not base64!"),
		encoded:             signWithKey(encoded),
	} {
		if actual := computeSignatures(listSigningKeys([]byte(text)), "id", "1", []byte("{}")); actual != expected {
			t.Errorf("secret %q: signature is %q, expected %q", text, actual, expected)
		}
	}
}
