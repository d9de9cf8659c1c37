package recording

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestEveryGatewayIsPolled(t *testing.T) {
	config := Config{GetAdminToken: func() (string, error) { return "token", nil }}
	// The first gateway does not reach the room's node, and the second hangs.
	for _, reply := range []string{`[]`, "", `[{"room": "standup"}]`} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, _ = io.WriteString(writer, reply); reply == "" {
				<-request.Context().Done()
			}
		}))
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	results, timeout := config.pollGateways(t.Context(), time.Millisecond), time.After(time.Minute)
	for {
		select {
		case result := <-results:
			if len(result.requests) == 1 {
				return
			}
		case <-timeout:
			t.Fatal("no poll has returned the room of the third gateway")
		}
	}
}
