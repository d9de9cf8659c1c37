package process

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

func TestGoSDKKeepsMediaAndDataThroughCrashes(t *testing.T) {
	cluster, sender, receiver := startCall(t)
	gateways := cluster.GetProcesses(config.RoleGateway)
	const messageCount = 90
	for index := range messageCount {
		requireNoError(t, sender.SendData("chat", fmt.Sprint(index)))
		switch index {
		case 20:
			findOwner(t, cluster).Kill()
		case 60:
			receiver.waitForMedia(t)
			restartProcesses(t, gateways...)
		}
	}
	waitUntil(t, "every data message", func() bool { return len(getMemberEvents[client.DataReceived](receiver)) >= messageCount })
	for index, event := range getMemberEvents[client.DataReceived](receiver) {
		if event.Data.Text != fmt.Sprint(index) {
			t.Fatalf("data message %d has text %q", index, event.Data.Text)
		}
	}
	if takeovers, rejoins := getMemberEvents[client.TakenOver](receiver), getMemberEvents[client.Rejoining](receiver); len(takeovers) != 1 || len(rejoins) != 0 {
		t.Errorf("takeovers %v and rejoins %v, expected one and none", takeovers, rejoins)
	}
	requireNoError(t, sender.Leave(t.Context()))
	waitUntil(t, "a roster of one", func() bool { return len(receiver.GetMembers()) == 1 })
	if err := sender.SendData("chat", "late"); !errors.Is(err, client.ErrClosed) {
		t.Errorf("SendData after Leave: expected ErrClosed, actual %v", err)
	}
}

func TestInvalidInputIsRefusedAndDisturbsNoCall(t *testing.T) {
	cluster, sender, receiver := startCall(t)
	for token, expected := range map[string]protocol.ErrorCode{
		"not-a-token": protocol.ErrorInvalidToken, signRoomToken(t, cluster, "eve", -time.Hour): protocol.ErrorTokenExpired,
	} {
		_, err := client.Connect(t.Context(), client.Options{URLs: cluster.GatewayURLs, Token: token})
		if refusal, ok := errors.AsType[*protocol.Error](err); !ok || refusal.Code != expected {
			t.Errorf("Connect: expected code %s, actual error %v", expected, err)
		}
	}
	for message, expected := range map[string]protocol.ErrorCode{
		`{"join":`: protocol.ErrorBadRequest, `{"join": {"name": "` + strings.Repeat("x", 1<<20) + `"}}`: protocol.ErrorTooLarge,
	} {
		if refusal := sendRawMessage(t, cluster.GatewayURLs[0], message); refusal.Code != expected || refusal.Message == "" {
			t.Errorf("message of %d bytes: expected code %s, actual %+v", len(message), expected, refusal)
		}
	}
	expectCountedDrops(t, findOwner(t, cluster))

	receiver.waitForMedia(t)
	for _, member := range []*sdkMember{sender, receiver} {
		count := len(getMemberEvents[client.Rejoining](member)) + len(getMemberEvents[client.TakenOver](member)) + len(getMemberEvents[client.SignallingChanged](member))
		if count > 0 || len(member.GetMembers()) != 2 {
			t.Errorf("%d interruptions and roster %v, expected none and two members", count, member.GetMembers())
		}
	}
}

func sendRawMessage(t *testing.T, gatewayURL, message string) *protocol.Error {
	t.Helper()
	socket, _, err := websocket.Dial(t.Context(), gatewayURL+protocol.SignallingPath, nil) //nolint:bodyclose // Dial closes the body.
	requireNoError(t, err)
	defer socket.CloseNow()
	requireNoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(message)))
	var reply protocol.ServerMessage
	for reply.Error == nil {
		_, encoded, err := socket.Read(t.Context())
		requireNoError(t, err)
		requireNoError(t, json.Unmarshal(encoded, &reply))
	}
	return reply.Error
}

func expectCountedDrops(t *testing.T, node *devcluster.Process) {
	t.Helper()
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(node.MediaAddress))
	requireNoError(t, err)
	defer socket.Close()
	// A short datagram, then invalid STUN, DTLS and RTP, and an oversized datagram.
	packets := [][]byte{{0x80}, make([]byte, 40), bytes.Repeat([]byte{22}, 100), bytes.Repeat([]byte{0x90}, 100), bytes.Repeat([]byte{0xff}, 9000)}
	for _, packet := range packets {
		_, err := socket.Write(packet)
		requireNoError(t, err)
	}
	waitUntil(t, "a counted drop for each packet", func() bool {
		status, err := node.GetStatus(t.Context())
		requireNoError(t, err)
		dropped := status.SFU.Workers[0].Dropped
		return dropped.Malformed+dropped.UnknownAddress >= uint64(len(packets))
	})
}
