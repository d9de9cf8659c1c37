package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/curvato/steadycall/protocol"
)

func TestLeaveFailsIfADataMessageWasNotAcknowledged(t *testing.T) {
	// This gateway removes the member in place of an echo.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, nil)
		if err != nil {
			return
		}
		defer socket.CloseNow()
		for err == nil {
			var message protocol.ClientMessage
			switch err = wsjson.Read(t.Context(), socket, &message); {
			case message.Join != nil, message.Resume != nil:
				err = wsjson.Write(t.Context(), socket, protocol.ServerMessage{Joined: &protocol.Joined{MemberID: 1, Rights: protocol.Rights{CanSendData: true}}})
			case message.Data != nil:
				err = wsjson.Write(t.Context(), socket, protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorLeft, IsFatal: true}})
			}
		}
	}))
	defer server.Close()
	room, err := Connect(t.Context(), Options{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	if err := room.SendData("", "text"); err != nil {
		t.Fatal(err)
	}
	if err := room.Leave(t.Context()); !errors.Is(err, ErrDataUnconfirmed) {
		t.Errorf("expected ErrDataUnconfirmed, actual %v", err)
	}
}
