package wsdialer

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

// closingHandler closes its connection at the first message, as the client does after a refusal.
type closingHandler struct{ connection sdk.Connection }

func (h *closingHandler) HandleMessage(*protocol.ServerMessage) { h.connection.Close() }

func (h *closingHandler) HandleClose() {}

func TestCloseAfterRefusalReportsNoError(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket, err := websocket.Accept(writer, request, nil); err == nil {
			_ = socket.Write(t.Context(), websocket.MessageText, []byte(`{"error": {"code": "no-capacity"}}`))
			_ = socket.Close(websocket.StatusNormalClosure, "")
		}
	}))
	defer server.Close()
	posted, handler := make(chan func(), 2), &closingHandler{}
	dialer := &Dialer{
		URLs: []string{server.URL}, Post: func(callback func()) { posted <- callback },
		HandleError: func(err error) { t.Errorf("HandleError(%v) would replace the refusal", err) },
	}
	handler.connection = dialer.Dial(1, handler)
	// Both the refusal and the closure wait for the loop.
	handleRefusal, handleClosure := <-posted, <-posted
	handleRefusal()
	handleClosure()
}

func TestClientsOfOneGatewaySpreadOverAllOthers(t *testing.T) {
	const clientCount = 3000
	urls, secondURLCounts := []string{"a", "b", "c", "d"}, map[string]int{}
	for range clientCount {
		dialer := &Dialer{URLs: urls, FirstIndex: len(urls) + 2}
		var selected []string
		for attempt := range uint32(2 * len(urls)) {
			selected = append(selected, dialer.GetURL(attempt+1))
		}
		cycle := selected[:len(urls)]
		if cycle[0] != "c" || !slices.Equal(slices.Sorted(slices.Values(cycle)), urls) || !slices.Equal(cycle, selected[len(urls):]) {
			t.Fatalf("the attempts take %v, expected two equal cycles of %v that start with c", selected, urls)
		}
		secondURLCounts[cycle[1]]++
	}
	for _, url := range []string{"a", "b", "d"} {
		// The bound is over 9 standard deviations below the mean.
		if count := secondURLCounts[url]; count < clientCount/4 {
			t.Errorf("%d of %d second attempts take %s, expected about a third", count, clientCount, url)
		}
	}
}
