package process

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestServerAPIRefusesAsDocumented(t *testing.T) {
	fixture := startCallFixture(t, nil)
	fixture.joinRoom("standup", "ada")
	token := fixture.Keyring.SignAdminToken("test", time.Now().Add(time.Hour))
	for _, test := range []struct {
		method, path, token string
		expectedStatus      int
		expectedText        string
	}{
		{http.MethodGet, "members?room=standup", token, http.StatusOK, `"ada"`},
		{http.MethodGet, "members?room=absent", token, http.StatusNotFound, `"code":"not-found"`},
		{http.MethodGet, "member", token, http.StatusNotFound, `"code":"not-found"`},
		{http.MethodGet, "end?room=standup", token, http.StatusMethodNotAllowed, `"code":"bad-request"`},
		{http.MethodGet, "rooms", strings.Repeat("t", 32000), http.StatusUnauthorized, `"code":"invalid-token"`},
		{http.MethodGet, "rooms", strings.Repeat("t", 32<<10), http.StatusRequestHeaderFieldsTooLarge, ""},
	} {
		// On a reused connection, net/http buffers up to 4 KiB that it does not count.
		http.DefaultClient.CloseIdleConnections()
		status, body := fetchText(t, test.method, fixture.GatewayURLs[0]+"/v1/admin/"+test.path, test.token)
		if status != test.expectedStatus || !strings.Contains(body, test.expectedText) {
			t.Errorf("%s %s: expected %d with %s, actual %d with %s", test.method, test.path, test.expectedStatus, test.expectedText, status, body)
		}
	}
}
