package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/protocol"
)

// startGateway serves a gateway that answers a join with answerJoin's result, and a leave with leaveReply.
// Either may be nil. The channel receives a value for each leave.
func startGateway(t *testing.T, answerJoin func() *protocol.Joined, leaveReply *protocol.Ack) (Options, <-chan struct{}) {
	leaves := make(chan struct{}, 16)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		for {
			_, text, err := socket.Read(t.Context())
			var message protocol.ClientMessage
			if err != nil || json.Unmarshal(text, &message) != nil {
				return
			}
			reply := protocol.ServerMessage{Ack: leaveReply}
			if message.Leave != nil {
				leaves <- struct{}{}
			} else if message.Join != nil || message.Resume != nil {
				reply = protocol.ServerMessage{Joined: answerJoin()}
			}
			if reply.Joined != nil || message.Leave != nil && leaveReply != nil {
				_ = socket.Write(t.Context(), websocket.MessageText, reply.Encode()) // The next read observes a failure.
			}
		}
	}))
	t.Cleanup(server.Close)
	return Options{URLs: []string{server.URL}, IsSignallingOnly: true}, leaves
}

func acceptJoin() *protocol.Joined { return &protocol.Joined{MemberID: 1, RosterVersion: 1} }

func connectRoom(t *testing.T, options Options) *Room {
	t.Helper()
	room, err := Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return room
}

func waitForLeave(t *testing.T, leaves <-chan struct{}) {
	t.Helper()
	select {
	case <-leaves:
	case <-time.After(30 * time.Second):
		t.Fatal("timeout: expected the gateway to receive a leave")
	}
}

func TestCancelledConnectSendsLeave(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	options, leaves := startGateway(t, func() *protocol.Joined { cancel(); return nil }, nil)
	if _, err := Connect(ctx, options); !errors.Is(err, context.Canceled) {
		t.Fatalf("Connect returned %v, expected the context's error", err)
	}
	waitForLeave(t, leaves)
}

func TestLeaveWithEndedContextIsSentAndNeverReportedAsCommitted(t *testing.T) {
	options, leaves := startGateway(t, acceptJoin, nil)
	room := connectRoom(t, options)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := room.Leave(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("Leave returned %v, expected the context's error", err)
	}
	waitForLeave(t, leaves)
	if err := room.Leave(t.Context()); !errors.Is(err, ErrClosed) {
		t.Fatalf("the second Leave returned %v, expected ErrClosed", err)
	}
}

func TestRepeatedLeaveReportsTheCommit(t *testing.T) {
	options, _ := startGateway(t, acceptJoin, &protocol.Ack{HasLeft: true, RosterVersion: 2})
	room := connectRoom(t, options)
	if err := errors.Join(room.Leave(t.Context()), room.Leave(t.Context())); err != nil {
		t.Fatal(err)
	}
}

func TestConnectThatEndsBetweenAttemptsSendsLeave(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	leaves := make(chan struct{}, 1)
	var attemptCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		// The client closes the first connection when its retry delay begins.
		defer cancel()
		isFirstAttempt := attemptCount.Add(1) == 1
		if isFirstAttempt {
			refusal := protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorUnavailable, IsFatal: true, RetryAfterMillis: 60_000}}
			_ = socket.Write(t.Context(), websocket.MessageText, refusal.Encode()) // The next read observes a failure.
		}
		for {
			_, text, err := socket.Read(t.Context())
			var message protocol.ClientMessage
			if err != nil || json.Unmarshal(text, &message) != nil {
				return
			}
			if message.Join != nil && !isFirstAttempt {
				t.Error("the join was repeated after Connect had ended, expected only a leave")
			}
			if message.Leave != nil && message.Leave.Token == "token" && message.Leave.RequestID != "" {
				leaves <- struct{}{}
			}
		}
	}))
	t.Cleanup(server.Close)
	if _, err := Connect(ctx, Options{URLs: []string{server.URL}, Token: "token", IsSignallingOnly: true}); !errors.Is(err, context.Canceled) {
		t.Fatalf("Connect returned %v, expected the context's error", err)
	}
	waitForLeave(t, leaves)
}
