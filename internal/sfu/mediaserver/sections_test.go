package mediaserver

import (
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker/workertest"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

// Each room has two sections with one client each. The rooms cover every worker, and the last has both on one node.
func TestSectionsExchangeAudioOnTheMediaPort(t *testing.T) {
	const workerCount, roomCount, expectedAudioCount = 3, 4, 25
	var servers [2]*Server
	for index := range servers {
		server, err := Listen(Config{
			UDPAddress: loopback, WorkerCount: workerCount, Logger: slog.New(slog.DiscardHandler), Emit: func(mediaplane.Event) {},
		})
		failOnError(t, err)
		servers[index] = server
		runUntilCleanup(t, server.Run)
	}
	runner, err := udp.NewRunner(0)
	failOnError(t, err)
	certificate, err := dtls.NewCertificate()
	failOnError(t, err)
	satisfied := make(chan struct{}, 2*roomCount)
	for roomIndex := range roomCount {
		nodeIndexes := [2]int{0, 1 - roomIndex/(roomCount-1)}
		var sections [2]relay.Section
		for index, nodeIndex := range nodeIndexes {
			sections[index].Endpoint = relay.Endpoint{
				Index: index, Epoch: 1, Address: servers[nodeIndex].GetUDPAddress(), Key: relay.Key{byte(nodeIndex)},
			}
		}
		for index, nodeIndex := range nodeIndexes {
			server, room := servers[nodeIndex], mediaplane.RoomKey{Name: fmt.Sprint(roomIndex, "/", index), Epoch: 1}
			var client *workertest.Client
			socket, err := runner.Listen(udp.Config{Address: loopback}, func(source netip.AddrPort, packet []byte) {
				client.HandlePacket(source, packet)
			})
			failOnError(t, err)
			audioCount := 0
			client = workertest.NewClient(workertest.Config{
				Loop: runner.Loop, Suite: dtls.NewSuite(certificate, runner.Post), Send: socket.Send,
				Key:             mediaplane.SessionKey{Room: room, MemberID: protocol.MemberID(2*roomIndex + index + 1), SessionID: 1},
				NodeFingerprint: server.GetFingerprint(), Nodes: []netip.AddrPort{server.GetUDPAddress()},
				HandleAudio: func(profile.Epoch) {
					if audioCount++; audioCount == expectedAudioCount {
						satisfied <- struct{}{}
					}
				},
			})
			topology := relay.Topology{Name: fmt.Sprint(roomIndex), Own: sections[index].Endpoint, Others: sections[1-index : 2-index]}
			for _, command := range []mediaplane.Command{
				mediaplane.OpenRoom{Room: room}, mediaplane.SetSections{Room: room, Topology: topology}, client.Description,
			} {
				server.Send((roomIndex+index)%workerCount, command)
			}
		}
	}
	runUntilCleanup(t, runner.Run)
	for count := range 2 * roomCount {
		select {
		case <-satisfied:
		case <-time.After(30 * time.Second):
			t.Fatalf("only %d of %d clients received audio", count, 2*roomCount)
		}
	}
}
