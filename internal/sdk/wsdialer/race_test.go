package wsdialer

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/protocol"
)

// startGateway accepts connections once gate is closed, and sends its URL to received for each message.
func startGateway(t *testing.T, gate <-chan struct{}, received chan<- string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-gate:
		case <-t.Context().Done():
			return
		}
		if socket, err := websocket.Accept(writer, request, nil); err == nil {
			defer func() { _ = socket.CloseNow() }()
			if _, _, err := socket.Read(t.Context()); err == nil {
				received <- "http://" + request.Host
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestFirstAttemptTakesTheGatewayThatOpensFirst(t *testing.T) {
	open, received := make(chan struct{}), make(chan string, 3)
	close(open)
	urls := []string{startGateway(t, nil, received), startGateway(t, nil, received), startGateway(t, open, received)}
	dialer := &Dialer{URLs: urls, KeepsOrder: true, PrefersNearest: true, Post: func(func()) {}}
	connection := dialer.Dial(1, &closingHandler{})
	defer connection.Close()
	connection.Send(&protocol.ClientMessage{Ping: &protocol.Ping{}})
	select {
	case actual := <-received:
		if actual != urls[2] {
			t.Fatalf("the message reached %s, expected %s", actual, urls[2])
		}
	case <-time.After(time.Minute):
		t.Fatal("no gateway has received the message")
	}
	for index, expected := range []string{urls[0], urls[1], urls[2]} {
		if actual := dialer.GetURL(uint32(index + 2)); actual != expected {
			t.Errorf("attempt %d: expected %s, actual %s", index+2, expected, actual)
		}
	}
}
