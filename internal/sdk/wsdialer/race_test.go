package wsdialer

import (
	"net/http"
	"net/http/httptest"
	"slices"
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
	if actual := dialer.GetURL(1); actual != urls[2] {
		t.Errorf("first URL of the cycle: expected %s, actual %s", urls[2], actual)
	}
}

func TestRedialHasRivalsOnlyWhileAConnectionIsOpen(t *testing.T) {
	dialer := &Dialer{URLs: []string{"a", "b", "c", "d", "e"}, KeepsOrder: true, PrefersNearest: true}
	checkRivals := func(attempt uint32, expected ...string) {
		t.Helper()
		if actual := dialer.listRivals(attempt); !slices.Equal(actual, expected) {
			t.Errorf("rivals of attempt %d: expected %v, actual %v", attempt, expected, actual)
		}
	}
	checkRivals(1, "b", "c", "d", "e")
	checkRivals(2)
	dialer.markOpen(t.Context(), "a")
	checkRivals(2, "c", "d")
	checkRivals(4, "e", "b")
}

func TestRedialAfterASilenceHasRivals(t *testing.T) {
	dialer := &Dialer{URLs: []string{"a", "b", "c", "d", "e"}, KeepsOrder: true, PrefersNearest: true}
	dialer.inputTime.Store(new(time.Now().Add(-SilenceTime)))
	if actual, expected := dialer.listRivals(2), []string{"c", "d"}; !slices.Equal(actual, expected) {
		t.Errorf("rivals of attempt 2: expected %v, actual %v", expected, actual)
	}
}

func TestRaceAcceptsAFirstHandshakeThatExceedsTheRaceTimeout(t *testing.T) {
	t.Parallel()
	open, received := make(chan struct{}), make(chan string, 2)
	urls := []string{startGateway(t, open, received), startGateway(t, nil, received)}
	dialer := &Dialer{URLs: urls, KeepsOrder: true, PrefersNearest: true}
	time.AfterFunc(raceTimeout+2*HeadStart, func() { close(open) })
	result := dialer.dialAttempt(t.Context(), 1, nil)
	if result.err != nil {
		t.Fatalf("expected a connection, actual error %v", result.err)
	}
	_ = result.socket.CloseNow()
}
