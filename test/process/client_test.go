package process

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/config"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

// sdkMember is a user of the public Go SDK, with everything that it has received.
type sdkMember struct {
	*client.Room

	mutex                  sync.Mutex
	events                 []client.Event
	audioCount, videoCount int
}

func signRoomToken(t *testing.T, cluster *devcluster.Cluster, identity string, lifetime time.Duration) string {
	t.Helper()
	token, err := cluster.Keyring.SignAccessToken(protocol.AccessClaims{
		Room: "standup", Identity: identity, Rights: protocol.Rights{CanPublish: true, CanSubscribe: true, CanSendData: true},
	}, time.Now().Add(lifetime))
	requireNoError(t, err)
	return token
}

func connectMember(t *testing.T, cluster *devcluster.Cluster, identity string) *sdkMember {
	t.Helper()
	member := &sdkMember{}
	record := func(change func()) {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		change()
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var err error
	member.Room, err = client.Connect(ctx, client.Options{
		URLs: cluster.GatewayURLs, Token: signRoomToken(t, cluster, identity, time.Hour),
		Publishing: protocol.Publishing{Microphone: true, Camera: true},
		Camera:     client.VideoConfig{Layers: []client.Layer{{Width: 320, Height: 180, MaxBitrate: 150_000}}},
		HandleEvent: func(_ *client.Room, event client.Event) {
			record(func() { member.events = append(member.events, event) })
		},
		HandleAudioFrame: func(*client.Room, *client.ReceivedAudio) { record(func() { member.audioCount++ }) },
		HandleVideoFrame: func(*client.Room, *client.ReceivedVideo) { record(func() { member.videoCount++ }) },
	})
	requireNoError(t, err)
	t.Cleanup(member.Close)
	return member
}

func getMemberEvents[T client.Event](member *sdkMember) (events []T) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	for _, event := range member.events {
		if typed, ok := event.(T); ok {
			events = append(events, typed)
		}
	}
	return events
}

// sendMedia sends speech and a camera until the room ends.
func (m *sdkMember) sendMedia() {
	keyframeHeader := binary.LittleEndian.AppendUint32([]byte{0x10, 0, 0, 0x9d, 0x01, 0x2a}, 180<<16|320)
	for range time.Tick(20 * time.Millisecond) {
		target, err := m.PollEncoderTarget(protocol.SourceCamera)
		if err != nil {
			return
		}
		_ = m.SendAudio(client.AudioFrame{Level: 25, IsVoice: true, Data: bytes.Repeat([]byte{0x78}, 80)})
		frame := client.VideoFrame{Source: protocol.SourceCamera, IsKeyframe: target.IsKeyframe, CaptureTime: client.ReadClock(), Data: bytes.Repeat([]byte{0x11}, 300)}
		if target.IsKeyframe {
			copy(frame.Data, keyframeHeader)
		}
		if !target.IsDropped && target.Bitrates[0] > 0 {
			_ = m.SendVideo(frame)
		}
	}
}

func (m *sdkMember) waitForMedia(t *testing.T) {
	t.Helper()
	m.mutex.Lock()
	m.audioCount, m.videoCount = 0, 0
	m.mutex.Unlock()
	waitUntil(t, "one second of audio and video", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return m.audioCount >= 50 && m.videoCount >= 50
	})
}

// startCall returns a protected call in which sender's media reaches receiver.
func startCall(t *testing.T) (cluster *devcluster.Cluster, sender, receiver *sdkMember) {
	t.Helper()
	cluster = startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 2})
	sender, receiver = connectMember(t, cluster, "ada"), connectMember(t, cluster, "bob")
	go sender.sendMedia()
	requireNoError(t, receiver.Subscribe(protocol.Tile{Track: protocol.Track{MemberID: sender.GetMemberID(), Source: protocol.SourceCamera}, Height: 180}))
	receiver.waitForMedia(t)
	for _, member := range []*sdkMember{sender, receiver} {
		waitUntil(t, "a standby", func() bool { return len(getMemberEvents[client.ProtectionChanged](member)) > 0 })
	}
	return cluster, sender, receiver
}

func findOwner(t *testing.T, cluster *devcluster.Cluster) *devcluster.Process {
	t.Helper()
	nodes := cluster.GetProcesses(config.RoleSFU)
	return nodes[slices.IndexFunc(nodes, func(node *devcluster.Process) bool {
		status, err := node.GetStatus(t.Context())
		return err == nil && len(status.SFU.OwnedRooms) > 0
	})]
}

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
