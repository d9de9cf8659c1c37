package process

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/pki"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// specialRoomName would be altered or misread as a path, a store key, a query or terminal output.
const specialRoomName = "../a b/&ü\x1b[2J"

func expectLeave(t *testing.T, room *client.Room, expectedReason protocol.LeaveReason) {
	t.Helper()
	waitUntil(t, "the client to end", func() bool { return room.GetError() != nil })
	if refusal, _ := errors.AsType[*protocol.Error](room.GetError()); refusal == nil || refusal.LeaveReason != expectedReason {
		t.Errorf("expected the leave reason %s, actual %v", expectedReason, room.GetError())
	}
}

func fetchText(t testing.TB, method, url, token string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(content)
}

func TestOperatorModeratesARoomAndReceivesItsEvents(t *testing.T) {
	events := make(chan outbox.Event, 100)
	webhookReceiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event outbox.Event
		if err := json.NewDecoder(request.Body).Decode(&event); err != nil {
			t.Error(err)
		}
		events <- event
	}))
	defer webhookReceiver.Close()
	secretFile := filepath.Join(t.TempDir(), "webhook.key")
	requireNoError(t, pki.GenerateSecretFile(secretFile))
	fixture := startCallFixture(t, map[string]string{"webhook.url": webhookReceiver.URL, "webhook.secret_file": secretFile})
	ada, bob := fixture.joinRoom(specialRoomName, "ada"), fixture.joinRoom(specialRoomName, "bob")

	if table := fixture.runAdmin("rooms"); !strings.Contains(table, `../a b/&ü\x1b[2J  2 `) {
		t.Errorf("expected the escaped room with 2 members, actual %q", table)
	}
	fixture.runAdmin("mute", specialRoomName, "ada", "microphone")
	if members := queryAdmin[admin.Roster](fixture, "members", specialRoomName).Members; members[0].Publishing.Microphone || !members[1].Publishing.Microphone {
		t.Errorf("expected only ada to be muted, actual %+v", members)
	}
	fixture.runAdmin("remove", specialRoomName, "ada")
	expectLeave(t, ada, protocol.LeaveRemoved)
	expectCommandFailure(t, `no member with identity "ada"`, fixture.getAdminArguments("remove", specialRoomName, "ada")...)
	fixture.runAdmin("end", specialRoomName)
	expectLeave(t, bob, protocol.LeaveRoomEnded)

	expectedKinds := strings.Fields("room-started member-joined member-joined member-updated member-left member-left room-ended")
	waitUntil(t, "every webhook", func() bool { return len(events) >= len(expectedKinds) })
	for _, expectedKind := range expectedKinds {
		if event := <-events; string(event.Kind) != expectedKind || event.Room != specialRoomName {
			t.Errorf("expected %s, actual %+v", expectedKind, event)
		}
	}
}

func TestDrainMovesTheRoomAndShowsInMetrics(t *testing.T) {
	fixture := startCallFixture(t, nil)
	fixture.joinRoom("standup", "ada")
	waitUntil(t, "a standby", func() bool { return queryAdmin[admin.Quality](fixture, "quality", "standup", "ada").IsProtected })
	ownerAddress := queryAdmin[[]gateway.RoomSummary](fixture, "rooms")[0].OwnerAddress
	owner := fixture.Processes[slices.IndexFunc(fixture.Processes, func(process *devcluster.Process) bool { return process.Address == ownerAddress })]
	expectMetrics(t, owner, "steadycall_sfu_participants 1", "steadycall_sfu_protected_participants 1",
		"# TYPE steadycall_sfu_residence_seconds histogram", `steadycall_sfu_dropped_packets_total{cause="socket_overflow",worker="0"} 0`)

	fixture.runAdmin("drain", owner.Name)
	waitUntil(t, "a planned takeover", func() bool {
		takeovers := queryAdmin[[]admin.Takeover](fixture, "takeovers")
		return len(takeovers) == 1 && takeovers[0].IsPlanned && takeovers[0].Room == "standup"
	})
	waitUntil(t, "the node to unregister", func() bool {
		nodes := queryAdmin[[]gateway.NodeSummary](fixture, "nodes")
		unregistered := slices.DeleteFunc(slices.Clone(nodes), func(node gateway.NodeSummary) bool { return node.IsRegistered })
		return len(nodes) == 3 && len(unregistered) == 1 && unregistered[0].Name == owner.Name && unregistered[0].Load.IsDraining
	})
	expectMetrics(t, owner, "steadycall_sfu_participants 0", "steadycall_ready 0", "steadycall_healthy 1")
	expectMetrics(t, fixture.Processes[0], "steadycall_store_leader 1", "etcd_server_has_leader 1")
	expectMetrics(t, fixture.Processes[1], "steadycall_ready 1", "steadycall_store_reachable 1")
}

func expectMetrics(t *testing.T, process *devcluster.Process, expectedLines ...string) {
	t.Helper()
	for _, expectedLine := range expectedLines {
		waitUntil(t, process.Name+" to report "+expectedLine, func() bool {
			_, metrics := fetchText(t, http.MethodGet, process.MonitoringURL+"/metrics", "")
			return strings.Contains(metrics, "\n"+expectedLine+"\n")
		})
	}
}

func TestServerAPIRefusesBadRequests(t *testing.T) {
	fixture := startCallFixture(t, nil)
	accessToken, err := fixture.Keyring.SignAccessToken(protocol.AccessClaims{Room: "r", Identity: "i"}, time.Now().Add(time.Hour))
	requireNoError(t, err)
	apiURL := fixture.GatewayURLs[0] + admin.APIPath
	for _, step := range []struct {
		method, url, token string
		expectedCode       int
		expectedText       string
	}{
		{http.MethodGet, apiURL + "rooms", accessToken, http.StatusUnauthorized, "audience"},
		{http.MethodGet, fixture.Processes[0].MonitoringURL + "/status", "", http.StatusUnauthorized, "invalid-token"},
		{http.MethodGet, apiURL + "end?room=r", fixture.AdminToken, http.StatusMethodNotAllowed, ""},
		{http.MethodPost, apiURL + "end", fixture.AdminToken, http.StatusBadRequest, `parameter \"room\"`},
		{http.MethodPost, apiURL + "end?room=r&identity=ada", fixture.AdminToken, http.StatusBadRequest, `unknown query parameter \"identity\"`},
		{http.MethodPost, apiURL + "mute?room=r&identity=i&sources=mic", fixture.AdminToken, http.StatusBadRequest, `sources has \"mic\"`},
		{http.MethodPost, apiURL + "end?room=" + url.QueryEscape(specialRoomName), fixture.AdminToken, http.StatusNotFound, "no members"},
	} {
		if code, body := fetchText(t, step.method, step.url, step.token); code != step.expectedCode || !strings.Contains(body, step.expectedText) {
			t.Errorf("%s %s: expected %d with %s, actual %d: %s", step.method, step.url, step.expectedCode, step.expectedText, code, body)
		}
	}
}
