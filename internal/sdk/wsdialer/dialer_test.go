package wsdialer

import (
	"net/http"
	"net/http/httptest"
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
