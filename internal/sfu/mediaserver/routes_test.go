package mediaserver

import (
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker/workertest"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

// Each client replaces its predecessor on one socket, and alternates between the workers.
func TestReusedClientAddressMovesToAnotherWorker(t *testing.T) {
	const workerCount, clientCount = 2, 3
	// The replica of a session shows that its handshake has completed.
	connected := make(chan protocol.MemberID, 1000)
	server, err := Listen(Config{UDPAddress: loopback, WorkerCount: workerCount, Logger: slog.New(slog.DiscardHandler), Emit: func(event mediaplane.Event) {
		if change, isReplica := event.(mediaplane.ReplicaChanged); isReplica {
			connected <- change.Key.MemberID
		}
	}})
	failOnError(t, err)
	runUntilCleanup(t, server.Run)
	runner, err := udp.NewRunner(0)
	failOnError(t, err)
	certificate, err := dtls.NewCertificate()
	failOnError(t, err)
	var current *workertest.Client
	socket, err := runner.Listen(udp.Config{Address: loopback}, func(source netip.AddrPort, packet []byte) { current.HandlePacket(source, packet) })
	failOnError(t, err)
	runUntilCleanup(t, runner.Run)
	for index := range clientCount {
		key := mediaplane.SessionKey{Room: mediaplane.RoomKey{Name: fmt.Sprint("room", index), Epoch: 1}, MemberID: protocol.MemberID(index + 1), SessionID: 1}
		runner.Post(func() {
			var client *workertest.Client
			client = workertest.NewClient(workertest.Config{
				Loop: runner.Loop, Suite: dtls.NewSuite(certificate, runner.Post), Key: key,
				NodeFingerprint: server.GetFingerprint(), Nodes: []netip.AddrPort{server.GetUDPAddress()}, HandleAudio: func(profile.Epoch) {},
				Send: func(destination netip.AddrPort, packet []byte) {
					if client == current {
						socket.Send(destination, packet)
					}
				},
			})
			current = client
			server.Send(index%workerCount, mediaplane.OpenRoom{Room: key.Room})
			server.Send(index%workerCount, client.Description)
		})
		// The earlier session keeps the address for 30 s.
		timeout := time.After(20 * time.Second)
		for memberID := protocol.MemberID(0); memberID != key.MemberID; {
			select {
			case memberID = <-connected:
			case <-timeout:
				t.Fatalf("client %d has not connected", index)
			}
		}
	}
}
