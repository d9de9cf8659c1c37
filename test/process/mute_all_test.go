package process

import (
	"bytes"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

// BenchmarkMuteAll logs the time to a host's result, and until each of 1,000 members has been told of its own mute.
// The members have no media, and do not decode the roster, which would take most of the CPU. Run it with -benchtime 1x.
func BenchmarkMuteAll(b *testing.B) {
	b.Run("plain", func(b *testing.B) { measureMuteAll(b, websocket.CompressionDisabled) })
	// Browsers and the Go SDK negotiate compression.
	b.Run("compressed", func(b *testing.B) { measureMuteAll(b, websocket.CompressionNoContextTakeover) })
}

func measureMuteAll(b *testing.B, compression websocket.CompressionMode) {
	const memberCount = 1000
	cluster := startCluster(b, devcluster.Options{
		StoreCount: 3, GatewayCount: 2, SFUCount: 3, Settings: map[string]string{"sfu.max_participants": "5000"},
	})
	microphone, ctx := protocol.Publishing{Microphone: true}, b.Context()
	var joins, mutes sync.WaitGroup
	for index := range memberCount {
		claims := protocol.AccessClaims{Room: "standup", Identity: strconv.Itoa(index), Rights: protocol.Rights{CanPublish: true}}
		token, err := cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
		requireNoError(b, err)
		options := &websocket.DialOptions{CompressionMode: compression}
		socket, _, err := websocket.Dial(ctx, cluster.GatewayURLs[index%2]+protocol.SignallingPath, options) //nolint:bodyclose // Dial closes it.
		requireNoError(b, err)
		b.Cleanup(func() { _ = socket.CloseNow() })
		socket.SetReadLimit(-1)
		join := &protocol.Join{Token: token, RequestID: "join", Attempt: 1, Publishing: microphone, IsSignallingOnly: true}
		requireNoError(b, socket.Write(ctx, websocket.MessageText, protocol.ClientMessage{Join: join}.Encode()))
		readUntil := func(pattern string) {
			for {
				_, text, err := socket.Read(ctx)
				if err != nil {
					b.Errorf("member %d awaits %s: %v", index, pattern, err)
				}
				if err != nil || bytes.Contains(text, []byte(pattern)) {
					return
				}
			}
		}
		joins.Add(1)
		mutes.Go(func() {
			readUntil(`"joined"`)
			joins.Done()
			readUntil(fmt.Sprintf(`"identity":"%d","publishing":{"microphone":false`, index))
		})
	}
	joins.Wait()
	host := connectHost(b, cluster)
	startTime := time.Now()
	enforcement, err := host.MuteAll(ctx, microphone)
	requireNoError(b, err)
	resultDelay := time.Since(startTime)
	mutes.Wait()
	b.Logf("%+v after %s; all were told after %s", enforcement, resultDelay, time.Since(startTime))
}
