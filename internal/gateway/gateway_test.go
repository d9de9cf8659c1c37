package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const room = "meeting"

// dialMember returns a connection that has joined room, with nothing in Received.
func dialMember(t *testing.T, c *controltest.Cluster) *controltest.Socket {
	t.Helper()
	member := c.NewClient(room)
	member.Join.Token, member.Join.IsSignallingOnly = c.SignToken(member.Claims), true
	socket := c.Dial(c.Gateways[0])
	socket.Send(protocol.ClientMessage{Join: &member.Join})
	c.WaitUntil(time.Second, "the join is acknowledged", func() bool { return len(socket.Received) > 0 })
	socket.Received = nil
	return socket
}

func checkError(t *testing.T, socket *controltest.Socket, code protocol.ErrorCode, text string, isFatal bool) {
	t.Helper()
	if len(socket.Received) != 1 || socket.Received[0].Error == nil {
		t.Fatalf("received %+v, expected one error", socket.Received)
	}
	err := socket.Received[0].Error
	if err.Code != code || !strings.Contains(err.Message, text) || err.IsFatal != isFatal || socket.IsClosed != isFatal {
		t.Fatalf("received %+v (closed: %t), expected code %s, text %q and fatal %t", err, socket.IsClosed, code, text, isFatal)
	}
}

func TestInvalidFirstMessageIsRefused(t *testing.T) {
	for _, test := range []struct {
		message string
		code    protocol.ErrorCode
		text    string
	}{
		{`not json`, protocol.ErrorBadRequest, "JSON"},
		{`{"leave": {}}`, protocol.ErrorBadRequest, "first message"},
		{`{"join": {"token": "x"}}`, protocol.ErrorBadRequest, "requestId"},
		{`{"join": {"token": "x", "requestId": "r"}}`, protocol.ErrorInvalidToken, "token"},
		{`{"join": {"requestId": "r", "videoSlots": 33}}`, protocol.ErrorBadRequest, "videoSlots is 33"},
		{`{"join": {"requestId": "r", "name": "` + strings.Repeat("n", 129) + `"}}`, protocol.ErrorTooLarge, "join.name has 129 bytes"},
		{`{"resume": {"resumeToken": "x"}}`, protocol.ErrorInvalidToken, "token"},
		{strings.Repeat(" ", protocol.MaxMessageBytes+1), protocol.ErrorTooLarge, "65536"},
	} {
		t.Run(test.text, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			socket := c.Dial(c.Gateways[0])
			socket.SendText(test.message)
			c.Loop.RunFor(100 * time.Millisecond)
			checkError(t, socket, test.code, test.text, true)
		})
	}
}

func TestInvalidRequestKeepsConnection(t *testing.T) {
	const tile = `{"memberId": 2, "source": "camera"}`
	for _, test := range []struct {
		message string
		code    protocol.ErrorCode
		text    string
	}{
		{`{"unknown": {}}`, protocol.ErrorBadRequest, "0 known keys"},
		{`{"leave": {}, "ping": {}}`, protocol.ErrorBadRequest, "2 known keys"},
		{`{"update": {"sequence": "one"}}`, protocol.ErrorBadRequest, "sequence"},
		{`{"resume": {}}`, protocol.ErrorBadRequest, "first message"},
		{`{"subscribe": {"tiles": [{"source": "microphone"}]}}`, protocol.ErrorBadRequest, "tiles[0].source"},
		{`{"subscribe": {"tiles": [{"source": "camera", "height": -1}]}}`, protocol.ErrorBadRequest, "height -1"},
		{`{"subscribe": {"tiles": [` + tile + `,` + tile + `]}}`, protocol.ErrorBadRequest, "tiles[1] repeats"},
		{`{"data": {"text": "t"}}`, protocol.ErrorBadRequest, "data.sequence"},
		{`{"data": {"sequence": 1, "text": "` + strings.Repeat("t", protocol.MaxDataBytes+1) + `"}}`, protocol.ErrorTooLarge, "data.text"},
	} {
		t.Run(test.text, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			socket := dialMember(t, c)
			socket.SendText(test.message)
			c.Loop.RunFor(100 * time.Millisecond)
			checkError(t, socket, test.code, test.text, false)
		})
	}
}

func TestFloodIsCutOffAndLosesNothing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for index := range 500 {
		clients[0].SendData(fmt.Sprint(index))
	}
	c.WaitUntil(10*time.Second, "every message arrives", func() bool { return len(clients[1].Data) == 500 })
	if err := clients[0].Errors[0]; err.Code != protocol.ErrorRateLimited || err.RetryAfterMillis <= 0 || len(clients[1].Errors) > 0 {
		t.Fatalf("errors are %+v and %+v, expected only the sender to be rate-limited", clients[0].Errors, clients[1].Errors)
	}
}

func TestSilentConnectionIsClosed(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	sockets := []*controltest.Socket{dialMember(t, c), c.Dial(c.Gateways[0])}
	c.Loop.RunFor(17 * time.Second)
	if status := c.Gateways[0].Gateway.GetStatus(); !sockets[0].IsClosed || !sockets[1].IsClosed || status.ConnectionCount != 0 {
		t.Fatalf("closed: %t and %t, status %+v; expected no connection", sockets[0].IsClosed, sockets[1].IsClosed, status)
	}
}

func TestJoinWithoutNodesIsRefusedWithRetryTime(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	c.Nodes[0].Kill()
	member := c.NewClient(room).Start()
	c.WaitUntil(6*time.Second, "the join is refused", func() bool { return len(member.Errors) > 0 })
	if err := member.Errors[0]; err.Code != protocol.ErrorUnavailable || err.RetryAfterMillis <= 0 || c.Gateways[0].Gateway.GetStatus().IsReady {
		t.Fatalf("refusal is %+v, expected %s with a retry time from a gateway that is not ready", err, protocol.ErrorUnavailable)
	}
	c.Nodes[0].Restart()
	c.WaitUntil(time.Second, "the retry succeeds", func() bool { return member.GetMediaNode() != nil })
}

func TestRoomNamesStayApartInTheStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	var clients []*controltest.Client
	for _, name := range []string{"a", "a/", "a/members", "a%2F", "A", "../nodes/sfu-0", "会議 \x00"} {
		clients = append(clients, c.StartRoom(name, 1)...)
	}
	c.CheckRosters(clients...)
}

// FuzzHandleMessage sends any text from a member, beside a call that must go on.
func FuzzHandleMessage(f *testing.F) {
	for _, seed := range []string{
		`{"answer": {"sessionId": 1073741827, "generation": 1, "sdp": "v=0"}}`, `{"rejoin": {"sessionId": 9999999999}}`,
		`{"update": {"sequence": 4294967295}}`, `{"subscribe": {"tiles": [{"memberId": 1, "source": "screen", "height": 9}]}}`,
		`{"data": {"sequence": 1, "to": [1, 99], "from": 1}}`, `{"sync": {"rosterVersion": 18446744073709551615}}`, `{"leave": {}}`, `{"join": null}`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c := controltest.New(t, controltest.Options{NodeCount: 2, GatewayCount: 1})
		otherMember := c.StartRoom(room, 1)[0]
		sender := c.NewClient(room)
		sender.Join.Token = c.SignToken(sender.Claims)
		socket := c.Dial(c.Gateways[0])
		socket.Send(protocol.ClientMessage{Join: &sender.Join})
		c.Loop.RunFor(50 * time.Millisecond)
		socket.SendText(text)
		c.Loop.RunFor(100 * time.Millisecond)
		c.CheckRosters(otherMember)
		if otherMember.GetMediaNode() == nil || len(otherMember.Errors) > 0 || otherMember.SessionCount != 1 {
			t.Fatalf("message %q disturbed another member: errors %v", text, otherMember.Errors)
		}
	})
}
