package admin

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// openConnection returns the server's end of a connection with unread input, and a function that closes the client's end.
func openConnection(t *testing.T) (*tcp.Conn, func()) {
	listener, err := tcp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := tcp.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	server := accepted.(*tcp.Conn)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	if _, err := io.WriteString(client, "{}"); err != nil {
		t.Fatal(err)
	}
	return server, func() {
		_ = client.Close()
		for deadline := time.Now().Add(10 * time.Second); !server.HasEnded(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Error("HasEnded is false 10 s after the client's close, expected true")
				return
			}
		}
	}
}

// servePost runs the handler for a POST on connection, and the cluster until the handler returns. It returns the handler's log.
func servePost(requestContext context.Context, t *testing.T, c *controltest.Cluster, connection *tcp.Conn, target string) string {
	return recordPost(requestContext, t, c, connection, target, httptest.NewRecorder())
}

// recordPost is servePost with a recorder for the reply.
func recordPost(requestContext context.Context, t *testing.T, c *controltest.Cluster, connection *tcp.Conn, target string, recorder http.ResponseWriter) string {
	return recordPostWithExpiry(requestContext, t, c, connection, target, recorder, time.Now().Add(time.Hour))
}

// recordPostWithExpiry is recordPost with the expiry of the admin token.
func recordPostWithExpiry(
	requestContext context.Context, t *testing.T, c *controltest.Cluster, connection *tcp.Conn, target string, recorder http.ResponseWriter, expiry time.Time,
) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	runner := eventloop.NewRunner()
	group.Go(func() { runner.Run(ctx) })
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = role.CallLoop(ctx, runner, func(done func(bool)) {
				c.Loop.RunFor(10 * time.Millisecond)
				done(true)
			})
		}
	})
	var log strings.Builder
	request := httptest.NewRequestWithContext(tcp.AttachConn(requestContext, connection), http.MethodPost, APIPath+target, nil)
	request.Header.Set("Authorization", "Bearer "+c.Keyring.SignAdminToken("application", expiry))
	NewHandler(ctx, c.Gateways[0].Gateway, runner, c.Keyring, slog.New(slog.NewTextHandler(&log, nil))).ServeHTTP(recorder, request)
	return log.String()
}

func TestPostStartsOnlyWhileItsClientIsConnected(t *testing.T) {
	for _, target := range []string{"end?room=standup", "remove?room=standup&identity=IDENTITY", "mute?room=standup&identity=IDENTITY&sources=camera", "drain?node=NODE"} {
		for _, isStartExpected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, isStartExpected %t", target, isStartExpected), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				replacer := strings.NewReplacer("IDENTITY", c.StartRoom("standup", 1)[0].Claims.Identity, "NODE", c.Nodes[0].Address)
				connection, closeClient := openConnection(t)
				isStarted := false
				c.ObserveEnvelope = func(_, _ *controltest.Process, envelope *wire.Envelope) {
					if request := envelope.AdminRequest; request != nil && request.Action != wire.AdminListTakeovers {
						isStarted = true
						closeClient()
					}
				}
				if !isStartExpected {
					closeClient()
				}
				log := servePost(t.Context(), t, c, connection, replacer.Replace(target))
				if isStarted != isStartExpected || strings.Contains(log, "succeeded=true") != isStartExpected || strings.Contains(log, "not started") == isStartExpected {
					t.Fatalf("isStarted is %t and the log is %q, expected %t in both", isStarted, log, isStartExpected)
				}
			})
		}
	}
}

func TestPostDoesNotStartWithACancelledContextOnAnOpenSocket(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom("standup", 1)
	connection, _ := openConnection(t)
	requestContext, cancel := context.WithCancel(t.Context())
	cancel()
	if log := servePost(requestContext, t, c, connection, "end?room=standup"); len(c.ReadRoster("standup").Members) != 1 {
		t.Fatalf("the room has ended with the log %q, expected no effect", log)
	}
}

func TestPostDoesNotStartAfterItsTokensExpiry(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom("standup", 1)
	connection, _ := openConnection(t)
	expiry, recorder := time.Now().Add(1100*time.Millisecond), httptest.NewRecorder()
	// The gateway stalls after the handler has accepted the token.
	c.Loop.RunAfter(0, func() { time.Sleep(time.Until(expiry.Add(10 * time.Millisecond))) })
	log := recordPostWithExpiry(t.Context(), t, c, connection, "end?room=standup", recorder, expiry)
	if recorder.Code != http.StatusUnauthorized || len(c.ReadRoster("standup").Members) != 1 {
		t.Fatalf("the status is %d with the log %q, expected 401 and no effect", recorder.Code, log)
	}
}

func TestPostAbandonedDuringItsRosterReadDoesNotAffectALaterMeeting(t *testing.T) {
	for _, name := range []string{"end", "remove", "mute"} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			paused, member := c.Gateways[0], c.NewClient("standup")
			var clientErr, actualErr *protocol.Error
			// A gateway that has just started delays its first roster read.
			paused.Restart()
			values := []string{"standup", member.Claims.Identity, "camera"}
			if name == "end" {
				values = []string{"standup", ""}
			}
			paused.Run(func() {
				operations[name].start(paused.Gateway, values,
					func() *protocol.Error { return clientErr }, func(_ any, err *protocol.Error) { actualErr = err })
			})
			c.Loop.RunFor(100 * time.Millisecond)
			paused.SetPaused(true)
			clientErr = protocol.NewUnavailableError("the client has disconnected")
			member.Start()
			c.WaitUntil(30*time.Second, "the member has joined", member.IsAttached)
			c.Loop.RunFor(5 * time.Second)
			expectedVersion := c.ReadRoster("standup").Version
			paused.SetPaused(false)
			c.Loop.RunFor(10 * time.Second)
			if version := c.ReadRoster("standup").Version; version != expectedVersion || actualErr != clientErr {
				t.Fatalf("the roster version is %d and the error %v, expected %d and %v", version, actualErr, expectedVersion, clientErr)
			}
		})
	}
}

func TestRestrictionAnswers200OnlyWhenItIsEnforced(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom("standup", 4)[0].OmitsApplied = true
	c.ListStandbys("standup")[0].Kill()
	for _, test := range []struct {
		target                    string
		expectedStatus            int
		expectedBody, expectedLog string
	}{
		{"mute?room=standup&identity=user-1&sources=camera", 202, `{"enforced":false,"pending":["user-1"]}`, "succeeded=false enforced=false"},
		{"remove?room=standup&identity=user-2", 200, `{"enforced":true}`, "succeeded=true"},
	} {
		connection, _ := openConnection(t)
		recorder := httptest.NewRecorder()
		log := recordPost(t.Context(), t, c, connection, test.target, recorder)
		body := strings.TrimSpace(recorder.Body.String())
		if recorder.Code != test.expectedStatus || body != test.expectedBody || !strings.Contains(log, test.expectedLog) {
			t.Fatalf("the reply is %d %s with the log %q, expected %+v", recorder.Code, body, log, test)
		}
	}
}
