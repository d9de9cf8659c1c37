package process

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

func TestRecordOfACallReachesTheWebhookTheSearchAndTheMetrics(t *testing.T) {
	leaves := make(chan outbox.Event, 10)
	webhookReceiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event outbox.Event
		if json.NewDecoder(request.Body).Decode(&event) == nil && event.Kind == outbox.EventMemberLeft {
			leaves <- event
		}
	}))
	defer webhookReceiver.Close()
	secretFile := filepath.Join(t.TempDir(), "webhook.key")
	requireNoError(t, pki.GenerateSecretFile(secretFile))
	fixture := startCallFixture(t, map[string]string{"webhook.url": webhookReceiver.URL, "webhook.secret_file": secretFile})
	fixture.joinRoom(specialRoomName, "ada")
	waitUntil(t, "a sample of the ongoing call", func() bool {
		list := queryAdmin[admin.CallList](fixture, "calls", "ADA")
		return len(list.Calls) == 1 && list.Calls[0].IsOngoing && list.Calls[0].Summary.RTTMillis != nil
	})
	fixture.runAdmin("remove", specialRoomName, "ada")
	waitUntil(t, "member-left", func() bool { return len(leaves) > 0 })
	if call := (<-leaves).Call; call == nil || *call.Transport != "udp" || call.RTTMillis == nil || call.VideoStall != nil || call.Client != nil {
		t.Errorf("expected a call over UDP with a round trip, and without video or a report, actual %+v", call)
	}
	if table := fixture.runAdmin("calls", "ada"); !regexp.MustCompile(`\\x1b\[2J +ada .* false +unknown `).MatchString(table) {
		t.Errorf("expected an ended call with an escaped room and an unknown stall, actual %q", table)
	}
	expectCommandFailure(t, "expected 1 to 256 bytes", fixture.getAdminArguments("calls", strings.Repeat("a", 257))...)

	var metrics strings.Builder
	waitUntil(t, "the call in a histogram", func() bool {
		metrics.Reset()
		for _, process := range fixture.Processes {
			_, text := fetchText(t, http.MethodGet, process.MonitoringURL+"/metrics", "")
			metrics.WriteString(text)
		}
		return strings.Count(metrics.String(), "\nsteadycall_call_round_trip_seconds_count 1\n") == 1
	})
	dashboard, err := os.ReadFile("../../deploy/dashboard.json")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`steadycall_\w+`).FindAllString(string(dashboard), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(metrics.String()) {
			t.Errorf("the dashboard uses %s, which no process exports", name)
		}
	}
}

// BenchmarkFindPerson times GET calls among 12,000 rooms of one member without media. Run it with -benchtime 50x.
func BenchmarkFindPerson(b *testing.B) {
	const roomCount, dialerCount = 12_000, 50
	cluster := startCluster(b, devcluster.Options{
		StoreCount: 1, GatewayCount: 2, SFUCount: 6, Settings: map[string]string{"sfu.max_participants": "1000000"},
	})
	var joins sync.WaitGroup
	for first := range dialerCount {
		joins.Go(func() {
			for index := first; index < roomCount; index += dialerCount {
				claims := protocol.AccessClaims{Room: fmt.Sprint("room-", index), Identity: fmt.Sprint("user-", index), Name: fmt.Sprintf("Zoë N%05d", index)}
				if err := holdMembership(b.Context(), cluster, claims, index%2); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	joins.Wait()
	api := admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}
	for text, expectedCount := range map[string]int{"zoe n07321": 1, "zoe": calls.MaxMatches} {
		b.Run(text, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				var list admin.CallList
				startTime := time.Now()
				requireNoError(b, api.Call(b.Context(), &list, "calls", text))
				if longest = max(longest, time.Since(startTime)); len(list.Calls) != expectedCount || len(list.SilentNodes) > 0 {
					b.Fatalf("expected %d calls from all nodes, actual %d without %q", expectedCount, len(list.Calls), list.SilentNodes)
				}
			}
			b.ReportMetric(float64(longest.Microseconds())/1000, "max-ms")
		})
	}
}

// holdMembership returns once the member with claims has joined, and keeps its connection until ctx ends.
func holdMembership(ctx context.Context, cluster *devcluster.Cluster, claims protocol.AccessClaims, gatewayIndex int) error {
	token, err := cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	socket, _, err := websocket.Dial(ctx, cluster.GatewayURLs[gatewayIndex]+protocol.SignallingPath, nil) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return err
	}
	send := func(message protocol.ClientMessage) error {
		return socket.Write(ctx, websocket.MessageText, message.Encode())
	}
	err = send(protocol.ClientMessage{Join: &protocol.Join{Token: token, RequestID: "join", Attempt: 1, IsSignallingOnly: true}})
	for text := []byte(nil); err == nil && !bytes.Contains(text, []byte(`"joined"`)); {
		_, text, err = socket.Read(ctx)
	}
	go func() {
		defer socket.CloseNow()
		for send(protocol.ClientMessage{Ping: &protocol.Ping{}}) == nil {
			time.Sleep(5 * time.Second)
		}
	}()
	return err
}

func TestStatusPageIsRedirectedWithinAPathPrefix(t *testing.T) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, startCallFixture(t, nil).GatewayURLs[0]+"/admin", nil)
	requireNoError(t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if actual := response.Header.Get("Location"); actual != "admin/" {
		t.Errorf("expected the relative location admin/, actual %q", actual)
	}
}
