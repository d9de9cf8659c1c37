package server

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// echoConnection echoes each message. "close" closes after its echo, and "flood" sends more than any buffer holds.
type echoConnection struct {
	socket gateway.Socket
	closed chan<- struct{}
}

func (c *echoConnection) HandleMessage(message []byte) {
	c.socket.Send(message)
	switch string(message) {
	case "close":
		c.socket.Close()
	case "fragments":
		c.socket.SendFragments(bytes.Repeat([]byte("x"), 2*maxQueuedBytes))
	case "flood":
		chunk := make([]byte, 1<<20)
		for range 100 {
			c.socket.Send(chunk)
		}
	}
}

func (c *echoConnection) HandleClose() { c.closed <- struct{}{} }

type testServer struct {
	t      *testing.T
	ctx    context.Context
	url    string
	closed chan struct{}
	// stopHandler cancels the context of the handler, and waits for one connection to end and for what that has posted.
	stopHandler func()
}

func startTestServer(t *testing.T, connectionCount int64) *testServer {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	runner, closed := eventloop.NewRunner(), make(chan struct{}, connectionCount)
	go runner.Run(ctx)
	handlerCtx, cancelHandler := context.WithCancel(ctx)
	t.Cleanup(cancelHandler)
	handler := &signallingHandler{
		ctx:    handlerCtx,
		post:   runner.Post,
		accept: func(socket gateway.Socket, _ eventloop.Time) connection { return &echoConnection{socket, closed} },
	}
	ended := make(chan struct{}, connectionCount)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(writer, request)
		runner.Post(func() { ended <- struct{}{} })
	}))
	listener, err := tcp.Listen("127.0.0.1:0")
	if err = errors.Join(err, server.Listener.Close()); err != nil {
		t.Fatal(err)
	}
	server.Listener, server.Config.ConnContext = listener, tcp.AttachConn
	server.Start()
	t.Cleanup(server.Close)
	return &testServer{t: t, ctx: ctx, url: server.URL, closed: closed, stopHandler: func() {
		cancelHandler()
		<-ended
	}}
}

func (s *testServer) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *testServer) connect() *websocket.Conn {
	s.t.Helper()
	options := &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://other.example"}}}
	client, _, err := websocket.Dial(s.ctx, s.url, options) //nolint:bodyclose // Dial owns the body.
	s.requireNoError(err)
	client.SetReadLimit(-1)
	s.t.Cleanup(func() { _ = client.CloseNow() })
	return client
}

func (s *testServer) exchangeMessage(client *websocket.Conn, message, expected []byte) {
	s.t.Helper()
	s.requireNoError(client.Write(s.ctx, websocket.MessageText, message))
	_, actual, err := client.Read(s.ctx)
	s.requireNoError(err)
	if !bytes.Equal(actual, expected) {
		s.t.Fatalf("reply has %d bytes, expected %d: %.20q", len(actual), len(expected), actual)
	}
}

func (s *testServer) waitForClose() {
	s.t.Helper()
	select {
	case <-s.closed:
	case <-s.ctx.Done():
		s.t.Fatal("timeout: expected HandleClose")
	}
}

func TestOversizedMessageIsTruncatedAndCloseFollowsTheQueue(t *testing.T) {
	server := startTestServer(t, 1)
	client := server.connect()
	oversized := bytes.Repeat([]byte("x"), 1<<20)
	server.exchangeMessage(client, oversized, oversized[:protocol.MaxMessageBytes+1])
	server.exchangeMessage(client, []byte("close"), []byte("close"))
	if _, _, err := client.Read(server.ctx); websocket.CloseStatus(err) != websocket.StatusNormalClosure {
		t.Errorf("expected a normal closure, actual %v", err)
	}
	server.waitForClose()
}

func TestFragmentsOfAMessageLargerThanTheQueueArriveInOrder(t *testing.T) {
	server := startTestServer(t, 1)
	//nolint:bodyclose // Dial owns the body.
	client, _, err := websocket.Dial(server.ctx, server.url, &websocket.DialOptions{CompressionMode: websocket.CompressionNoContextTakeover})
	server.requireNoError(err)
	defer client.CloseNow()
	server.exchangeMessage(client, []byte("fragments"), []byte("fragments"))
	byteCount := 0
	for isLast := false; !isLast; {
		_, text, err := client.Read(server.ctx)
		server.requireNoError(err)
		message, err := protocol.DecodeServerMessage(text)
		server.requireNoError(err)
		byteCount, isLast = byteCount+len(message.Fragment.Text), message.Fragment.IsLast
	}
	if byteCount != 2*maxQueuedBytes {
		t.Errorf("the fragments have %d bytes, expected %d", byteCount, 2*maxQueuedBytes)
	}
}

func TestClientThatDoesNotReadAffectsNoOther(t *testing.T) {
	server := startTestServer(t, 2)
	slow, prompt := server.connect(), server.connect()
	server.requireNoError(slow.Write(server.ctx, websocket.MessageText, []byte("flood")))
	server.waitForClose()
	server.exchangeMessage(prompt, []byte("hello"), []byte("hello"))
}

func TestShutdownIsNotReportedAsAClientsClose(t *testing.T) {
	server := startTestServer(t, 1)
	server.exchangeMessage(server.connect(), []byte("hello"), []byte("hello"))
	server.stopHandler()
	if len(server.closed) != 0 {
		t.Fatal("HandleClose was called for a connection that the gateway's shutdown has closed")
	}
}

func TestEveryFragmentIsLargeEnoughToBeCompressed(t *testing.T) {
	for _, character := range []string{"x", "\U0001F600"} {
		for count := protocol.FragmentBytes/len(character) + 1; count*len(character) <= protocol.MaxMessageBytes; count += 127 {
			message, joined := bytes.Repeat([]byte(character), count), ""
			for index, fragment := range protocol.SplitMessage(message) {
				joined += fragment.Text
				if size := len(protocol.ServerMessage{Fragment: &fragment}.Encode()); size < minCompressedBytes || len(fragment.Text) > protocol.FragmentBytes {
					t.Fatalf("fragment %d of %d bytes has size %d, expected at least %d, and a text of at most %d", index, len(message), size, minCompressedBytes, protocol.FragmentBytes)
				}
			}
			if joined != string(message) {
				t.Fatalf("the fragments of %d bytes do not form the message", len(message))
			}
		}
	}
}
