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
	"testing"

	"github.com/curvato/steadycall/protocol"
)

func TestPostEventSignsTheBodyAndClassifiesTheStatus(t *testing.T) {
	secret := bytes.Repeat([]byte("s"), protocol.MinSecretBytes)
	application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var event protocol.RoomEvent
		if err := json.Unmarshal(body, &event); err != nil || event.ID != request.Header.Get("Webhook-Id") {
			t.Errorf("body %s does not have the ID of headers %v: %v", body, request.Header, err)
		}
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(event.ID + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		expected := "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
		if actual := request.Header.Get("Webhook-Signature"); actual != expected {
			t.Errorf("signature: expected %s, actual %s", expected, actual)
		}
		statusCode, _ := strconv.Atoi(event.ID)
		writer.WriteHeader(statusCode)
	}))
	sender := NewSender(application.URL, secret)
	for statusCode, expected := range map[int]bool{204: false, 400: false, 408: true, 429: true, 503: true} {
		isRetryable, err := sender.PostEvent(t.Context(), protocol.RoomEvent{ID: strconv.Itoa(statusCode)})
		if isRetryable != expected || (err == nil) != (statusCode == http.StatusNoContent) {
			t.Errorf("status %d: isRetryable %t with error %v, expected %t", statusCode, isRetryable, err, expected)
		}
	}
	application.Close()
	if isRetryable, err := sender.PostEvent(t.Context(), protocol.RoomEvent{}); !isRetryable || err == nil {
		t.Errorf("stopped receiver: isRetryable %t with error %v, expected a retryable error", isRetryable, err)
	}
}
