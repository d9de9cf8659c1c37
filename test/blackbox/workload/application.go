package workload

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/test/blackbox/record"
)

// maxRecordedChangeCount keeps the record small: a busy room's log has thousands of changes.
const maxRecordedChangeCount = 16

// callAPI records one request at a random gateway, and returns it.
func (w *Workload) callAPI(operation, room, identity string) *record.Call {
	method, query := http.MethodPost, url.Values{"room": {room}}
	switch operation {
	case "members":
		method = http.MethodGet
	case "mute":
		query.Set("sources", "microphone")
	}
	if identity != "" {
		query.Set("identity", identity)
	}
	return w.recordCall(&record.Call{Operation: operation}, method, query)
}

// sendServerData does not repeat a request, since that may deliver it twice.
func (w *Workload) sendServerData(room string) {
	w.recordCall(&record.Call{Operation: "send-data", Text: w.createText()}, http.MethodPost, url.Values{"room": {room}})
}

// recordCall completes and returns call.
func (w *Workload) recordCall(call *record.Call, method string, query url.Values) *record.Call {
	gateway, room, identity := drawItem(w.cluster.Gateways), query.Get("room"), query.Get("identity")
	call.StartTime, call.Gateway = w.recorder.ReadClock(), gateway.Name
	var body []byte
	call.Status, body = w.cluster.CallAPIWithBody(gateway, method, call.Operation+"?"+query.Encode(), call.Text)
	if call.Status != 0 {
		if err := json.Unmarshal(body, &call.Reply); err != nil {
			w.recorder.AddEvent(record.Event{Room: room, Failure: fmt.Sprintf("invalid reply %.200q: %v", body, err)})
		}
	}
	if changes := call.Reply.Changes; !w.isStopping() && len(changes) > maxRecordedChangeCount {
		call.Reply.Changes = slices.Clone(changes[len(changes)-maxRecordedChangeCount:])
	}
	w.recorder.AddEvent(record.Event{Room: room, Identity: identity, Call: call})
	return call
}

// repeatRequest repeats a mute, removal or end until its answer is one of statuses. It reads the roster after each.
func (s session) repeatRequest(operation string, statuses ...int) {
	identity := s.identity
	if operation == "end" {
		identity = ""
	}
	s.waitOrFail(fmt.Sprint(operation, " with a status of ", statuses), func() bool {
		isDone := slices.Contains(statuses, s.callAPI(operation, s.room, identity).Status)
		if s.callAPI("members", s.room, ""); !isDone {
			time.Sleep(200 * time.Millisecond)
		}
		return isDone
	})
}

func (s session) storeRequest(operation string) {
	s.repeatRequest(operation, http.StatusOK, http.StatusAccepted, http.StatusNotFound)
}

func (s session) enforceRequest(operation string) {
	s.repeatRequest(operation, http.StatusOK, http.StatusNotFound)
}

// handleWebhook refuses a few requests, which the node must repeat.
func (w *Workload) handleWebhook(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || drawChance(200) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	webhook := &record.Webhook{ID: request.Header.Get("Webhook-Id")}
	mac := hmac.New(sha256.New, w.cluster.WebhookSecret)
	fmt.Fprintf(mac, "%s.%s.%s", webhook.ID, request.Header.Get("Webhook-Timestamp"), body)
	signatures := strings.Fields(request.Header.Get("Webhook-Signature"))
	webhook.IsAuthentic = slices.Contains(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil))) &&
		json.Unmarshal(body, &webhook.Body) == nil
	w.recorder.AddEvent(record.Event{Room: webhook.Body.Room, Webhook: webhook})
}
