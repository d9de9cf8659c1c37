package process

import (
	"bytes"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

// rawMembers have no media, and decode nothing, which would take most of the CPU.
type rawMembers struct {
	sockets []*websocket.Conn
	// lastInputMicros is the time of the latest message that was not a heartbeat.
	lastInputMicros, refusalCount atomic.Int64
}

func (m *rawMembers) addMember(b *testing.B, cluster *devcluster.Cluster) {
	index := len(m.sockets)
	claims := protocol.AccessClaims{Room: "standup", Identity: strconv.Itoa(index), Rights: protocol.GetDefaultRights()}
	token, err := cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
	requireNoError(b, err)
	socket, _, err := websocket.Dial(b.Context(), cluster.GatewayURLs[index%2]+protocol.SignallingPath, nil) //nolint:bodyclose // Dial closes it.
	requireNoError(b, err)
	b.Cleanup(func() { _ = socket.CloseNow() })
	socket.SetReadLimit(-1)
	m.sockets = append(m.sockets, socket)
	join := &protocol.Join{Token: token, RequestID: "join", Attempt: 1, IsSignallingOnly: true}
	requireNoError(b, socket.Write(b.Context(), websocket.MessageText, protocol.ClientMessage{Join: join}.Encode()))
	go func() {
		var text bytes.Buffer
		for {
			_, reader, err := socket.Reader(b.Context())
			if text.Reset(); err == nil {
				_, err = text.ReadFrom(reader)
			}
			if err != nil || bytes.Contains(text.Bytes()[:min(text.Len(), 80)], []byte(`"error"`)) {
				m.refusalCount.Add(1)
				return
			}
			if !bytes.HasPrefix(text.Bytes(), []byte(`{"heartbeat"`)) {
				m.lastInputMicros.Store(time.Now().UnixMicro())
			}
		}
	}()
}

func (m *rawMembers) sendFromAll(b *testing.B, message protocol.ClientMessage) {
	for _, socket := range m.sockets {
		requireNoError(b, socket.Write(b.Context(), websocket.MessageText, message.Encode()))
	}
}

// measureRequest logs the time until send returns, and until the last message that precedes a second of silence.
func (m *rawMembers) measureRequest(b *testing.B, name string, send func()) {
	startTime := time.Now()
	m.lastInputMicros.Store(startTime.UnixMicro())
	send()
	resultDelay := time.Since(startTime)
	for time.Since(time.UnixMicro(m.lastInputMicros.Load())) < time.Second {
		time.Sleep(100 * time.Millisecond)
	}
	if count := m.refusalCount.Load(); count > 0 {
		b.Fatalf("after %s, %d members were refused or disconnected", name, count)
	}
	fmt.Printf("%d members, %s: returned after %d ms, all told after %d ms\n",
		len(m.sockets), name, resultDelay.Milliseconds(), time.UnixMicro(m.lastInputMicros.Load()).Sub(startTime).Milliseconds())
	m.sendFromAll(b, protocol.ClientMessage{Ping: &protocol.Ping{}})
}

// BenchmarkModeration times each request in a small and a large room. Run it with -benchtime 1x.
func BenchmarkModeration(b *testing.B) {
	for _, memberCount := range []int{6, 1000} {
		b.Run(strconv.Itoa(memberCount), func(b *testing.B) {
			cluster := startCluster(b, devcluster.Options{
				StoreCount: 3, GatewayCount: 2, SFUCount: 3, Settings: map[string]string{"sfu.max_participants": "5000"},
			})
			members, api := &rawMembers{}, admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}
			measureCall := func(name string, values ...string) {
				members.measureRequest(b, name, func() {
					requireNoError(b, api.Call(b.Context(), &struct{}{}, name, append([]string{"standup"}, values...)...))
				})
			}
			members.measureRequest(b, "first join", func() { members.addMember(b, cluster) })
			measureCall("enable-waiting-room")
			members.measureRequest(b, "waiting joins", func() {
				for range memberCount - 1 {
					members.addMember(b, cluster)
				}
			})
			measureCall("admit", "1")
			measureCall("admit-all")
			measureCall("lock")
			measureCall("set-room-attributes", `{"topic": "budget"}`)
			measureCall("demote", "1", "publish")
			measureCall("promote", "1", "publish")
			measureCall("block", "1", "microphone")
			measureCall("raise-hand", "1")
			measureCall("send-data", "text", "", "")
			measureCall("block-all", "microphone")
			measureCall("unblock-all", "microphone")
			members.measureRequest(b, "a hand from each", func() {
				members.sendFromAll(b, protocol.ClientMessage{Command: &protocol.Command{Sequence: 1, Action: protocol.ActionRaiseHand}})
			})
			measureCall("lower-all-hands")
			members.measureRequest(b, "a reaction from each", func() {
				members.sendFromAll(b, protocol.ClientMessage{Reaction: &protocol.Reaction{Kind: "👏"}})
			})
		})
	}
}
