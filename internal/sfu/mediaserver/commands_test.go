package mediaserver

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker/workertest"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

func waitForCount(t *testing.T, name string, count *atomic.Int64, expected int64) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); count.Load() < expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the count of %s is %d, expected %d", name, count.Load(), expected)
		}
	}
}

// The worker is busy when the command is sent, and all audio reaches its socket after that.
func TestRemovedSessionGetsNoAudioThatArrivesAfterTheCommand(t *testing.T) {
	server, err := Listen(Config{
		UDPAddress: loopback, WorkerCount: 1, Logger: slog.New(slog.DiscardHandler), Emit: func(mediaplane.Event) {},
	})
	failOnError(t, err)
	runUntilCleanup(t, server.Run)
	runner, err := udp.NewRunner(0)
	failOnError(t, err)
	certificate, err := dtls.NewCertificate()
	failOnError(t, err)
	room := mediaplane.RoomKey{Name: "room", Epoch: 1}
	server.Send(0, mediaplane.OpenRoom{Room: room})
	var keys [3]mediaplane.SessionKey
	var sentCounts, heardCounts [3]atomic.Int64
	var passesMedia atomic.Bool
	for i := range keys {
		keys[i] = mediaplane.SessionKey{Room: room, MemberID: protocol.MemberID(i + 1), SessionID: 1}
		var client *workertest.Client
		socket, err := runner.Listen(udp.Config{Address: loopback}, func(source netip.AddrPort, packet []byte) {
			client.HandlePacket(source, packet)
		})
		failOnError(t, err)
		client = workertest.NewClient(workertest.Config{
			Loop: runner.Loop, Suite: dtls.NewSuite(certificate, runner.Post), Key: keys[i],
			NodeFingerprint: server.GetFingerprint(), Nodes: []netip.AddrPort{server.GetUDPAddress()},
			HandleAudio: func(profile.Epoch) { heardCounts[i].Add(1) },
			Send: func(destination netip.AddrPort, packet []byte) {
				isMedia := packet[0]>>6 == 2
				if !isMedia || passesMedia.Load() {
					socket.Send(destination, packet)
				}
				if isMedia {
					sentCounts[i].Add(1)
				}
			},
		})
		server.Send(0, client.Description)
	}
	runUntilCleanup(t, runner.Run)
	for i := range keys {
		waitForCount(t, "packets sent after the handshake", &sentCounts[i], 10)
	}

	isBusy, resume := make(chan struct{}), make(chan struct{})
	server.shards[0].runner.Post(func() {
		close(isBusy)
		select {
		case <-resume:
		case <-t.Context().Done():
		}
	})
	<-isBusy
	server.Send(0, mediaplane.RemoveSession{Key: keys[0]})
	passesMedia.Store(true)
	waitForCount(t, "packets sent to the busy worker", &sentCounts[1], sentCounts[1].Load()+5)
	close(resume)
	waitForCount(t, "frames at a remaining member", &heardCounts[2], 25)
	if actual := heardCounts[0].Load(); actual > 0 {
		t.Fatalf("the removed member got %d frames, expected 0", actual)
	}
}
