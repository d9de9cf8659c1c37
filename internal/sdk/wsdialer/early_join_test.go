package wsdialer

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/protocol"
)

func TestOnlyASmallFirstJoinTravelsInTheUpgradeRequest(t *testing.T) {
	texts := make(chan []byte, 2)
	// The server selects no subprotocol, like one behind a proxy that removes them.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket, err := websocket.Accept(writer, request, nil); err == nil {
			defer socket.CloseNow()
			_, text, _ := socket.Read(t.Context())
			texts <- protocol.DecodeEarlyJoin(request.Header.Get("Sec-WebSocket-Protocol"))
			texts <- text
		}
	}))
	defer server.Close()
	for _, test := range []struct {
		join    protocol.Join
		isEarly bool
	}{
		{protocol.Join{Token: "token", Attempt: 1}, true},
		{protocol.Join{Token: "token", Attempt: 2}, false},
		{protocol.Join{Token: strings.Repeat("x", protocol.MaxEarlyJoinBytes), Attempt: 1}, false},
	} {
		dialer := &Dialer{URLs: []string{server.URL}, Post: func(func()) {}, SendsEarlyJoin: true}
		message, connection := &protocol.ClientMessage{Join: &test.join}, dialer.Dial(test.join.Attempt, &closingHandler{})
		connection.Send(message)
		early, first := <-texts, <-texts
		connection.Close()
		if bytes.Contains(early, []byte(`"early":true`)) != test.isEarly || !bytes.Equal(first, message.Encode()) {
			t.Errorf("the early join is %q and the first message %.80q, expected isEarly %t and the join", early, first, test.isEarly)
		}
	}
}
