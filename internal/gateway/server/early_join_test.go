package server

import (
	"testing"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/protocol"
)

func TestEarlyJoinPrecedesTheFirstMessage(t *testing.T) {
	server := startTestServer(t, 1)
	join := &protocol.ClientMessage{Join: &protocol.Join{Token: "token", Name: "Åsa?>>", Attempt: 1}}
	options := &websocket.DialOptions{Subprotocols: protocol.EncodeEarlyJoin(join)}
	client, _, err := websocket.Dial(server.ctx, server.url, options) //nolint:bodyclose // Dial owns the body.
	server.requireNoError(err)
	defer client.CloseNow()
	if actual := client.Subprotocol(); actual != protocol.Subprotocol {
		t.Errorf("the selected subprotocol is %q, expected %q", actual, protocol.Subprotocol)
	}
	server.exchangeMessage(client, join.Encode(), join.ToEarlyJoin().Encode())
}
