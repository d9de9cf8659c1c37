package recording

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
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

// startGateway answers its polls with the errors of codes in turn, and repeats the last. "" is a success. The result counts the polls.
func startGateway(t *testing.T, config *Config, codes ...protocol.ErrorCode) (pollCount *atomic.Int64) {
	pollCount = &atomic.Int64{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		var reply any = []protocol.RecordingRequest{}
		if code := codes[min(int(pollCount.Add(1)), len(codes))-1]; code != "" {
			writer.WriteHeader(http.StatusUnauthorized)
			reply = protocol.Error{Code: code}
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	t.Cleanup(server.Close)
	config.URLs = append(config.URLs, server.URL)
	return pollCount
}

func TestRecorderExitsOnlyIfEveryGatewayRefusesItsTokenForGood(t *testing.T) {
	const invalid, expired = protocol.ErrorInvalidToken, protocol.ErrorTokenExpired
	for name, test := range map[string]struct {
		gatewayCodes [][]protocol.ErrorCode
		expected     protocol.ErrorCode
	}{
		"new key before the gateways": {[][]protocol.ErrorCode{{"", invalid, invalid, ""}}, ""},
		"one gateway lacks the key":   {[][]protocol.ErrorCode{{invalid}, {""}}, ""},
		"one gateway has a bad clock": {[][]protocol.ErrorCode{{expired}, {""}}, ""},
		"wrong key":                   {[][]protocol.ErrorCode{{invalid}, {invalid}}, invalid},
		"expired token":               {[][]protocol.ErrorCode{{"", expired}}, expired},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config{
				GetAdminToken:   func() (string, error) { return "token", nil },
				OutputDirectory: t.TempDir(), MaxRoomCount: 1, Logger: slog.New(slog.DiscardHandler),
			}
			var pollCount *atomic.Int64
			for _, codes := range test.gatewayCodes {
				pollCount = startGateway(t, &config, codes...)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() {
				for ctx.Err() == nil && (test.expected != "" || pollCount.Load() < 4) {
					time.Sleep(10 * time.Millisecond)
				}
				cancel()
			}()
			if err := Serve(ctx, config); getErrorCode(err) != test.expected {
				t.Errorf("the error is %v, expected the code %q", err, test.expected)
			}
		})
	}
}
