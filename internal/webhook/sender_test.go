package webhook

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/protocol"
)

func TestEventsAreSignedOrderedAndRetried(t *testing.T) {
	secret := bytes.Repeat([]byte("s"), protocol.MinSecretBytes)
	statusCodes := []int{http.StatusServiceUnavailable, http.StatusOK, http.StatusNoContent, http.StatusBadRequest, http.StatusOK}
	var kinds, ids []string
	application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte(request.Header.Get("Webhook-Id") + "." + request.Header.Get("Webhook-Timestamp") + "." + string(body)))
		if expected, actual := "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.Header.Get("Webhook-Signature"); actual != expected {
			t.Errorf("signature: expected %s, actual %s", expected, actual)
		}
		var event control.RoomEvent
		if err := json.Unmarshal(body, &event); err != nil {
			t.Error(err)
		}
		writer.WriteHeader(statusCodes[len(kinds)])
		kinds, ids = append(kinds, string(event.Kind)), append(ids, request.Header.Get("Webhook-Id"))
	}))
	sender := NewSender(application.URL, secret, slog.New(slog.DiscardHandler))
	for _, kind := range []control.RoomEventKind{control.EventRoomStarted, control.EventMemberJoined, control.EventMemberLeft, control.EventRoomEnded} {
		sender.Send(control.RoomEvent{Kind: kind, Room: "standup", Time: time.Now()})
	}
	sender.Close()
	application.Close()

	if expected := []string{"room-started", "room-started", "member-joined", "member-left", "room-ended"}; !slices.Equal(kinds, expected) {
		t.Fatalf("requests: expected %q, actual %q", expected, kinds)
	}
	if ids[0] != ids[1] || ids[1] == ids[2] {
		t.Errorf("expected only the retry to repeat its ID, actual %q", ids)
	}
	if expected, actual := (Counters{Delivered: 3, Dropped: 1}), sender.GetCounters(); actual != expected {
		t.Errorf("counters: expected %+v, actual %+v", expected, actual)
	}
}
