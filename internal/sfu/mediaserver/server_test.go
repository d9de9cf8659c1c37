package mediaserver

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker/workertest"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func failOnError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runUntilCleanup(t *testing.T, run func(context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { run(t.Context()) })
	t.Cleanup(group.Wait)
}

// dialTCP returns the send function of an ICE-TCP connection whose datagrams are posted to runner.
func dialTCP(t *testing.T, address net.Addr, runner *udp.Runner, handle udp.Handler) func(netip.AddrPort, []byte) {
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address.String())
	failOnError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		var size uint16
		for binary.Read(conn, binary.BigEndian, &size) == nil {
			packet := make([]byte, size)
			_, _ = io.ReadFull(conn, packet)
			runner.Post(func() { handle(loopback, packet) })
		}
	}()
	return func(_ netip.AddrPort, packet []byte) {
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
	}
}

// Each room has one UDP and one TCP client, and the rooms cover every worker.
func TestEveryWorkerCarriesCallsOverUDPAndTCP(t *testing.T) {
	const workerCount, roomCount, expectedAudioCount = 3, 8, 25
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", loopback.String())
	failOnError(t, err)
	server, err := Listen(Config{
		UDPAddress: loopback, TCPListener: listener, WorkerCount: workerCount, Logger: slog.New(slog.DiscardHandler), Emit: func(mediaplane.Event) {},
	})
	failOnError(t, err)
	runUntilCleanup(t, server.Run)
	runner, err := udp.NewRunner(0)
	failOnError(t, err)
	certificate, err := dtls.NewCertificate()
	failOnError(t, err)
	satisfied := make(chan struct{}, 2*roomCount)
	for i := range 2 * roomCount {
		room := mediaplane.RoomKey{Name: fmt.Sprint("room", i/2), Epoch: 1}
		var client *workertest.Client
		handlePacket := func(source netip.AddrPort, packet []byte) { client.HandlePacket(source, packet) }
		socket, err := runner.Listen(udp.Config{Address: loopback}, handlePacket)
		failOnError(t, err)
		send, audioCount := socket.Send, 0
		if i%2 == 1 {
			send = dialTCP(t, listener.Addr(), runner, handlePacket)
		}
		client = workertest.NewClient(workertest.Config{
			Loop: runner.Loop, Suite: dtls.NewSuite(certificate, runner.Post), Send: send,
			Key:             mediaplane.SessionKey{Room: room, MemberID: protocol.MemberID(i + 1), SessionID: 1},
			NodeFingerprint: server.GetFingerprint(), Nodes: []netip.AddrPort{server.GetUDPAddress()},
			HandleAudio: func(profile.Epoch) {
				if audioCount++; audioCount == expectedAudioCount {
					satisfied <- struct{}{}
				}
			},
		})
		// Every second room has its two clients on different workers.
		firstIndex := i / 2 % workerCount
		workerIndex := (firstIndex + i%4/3) % workerCount
		server.Send(workerIndex, mediaplane.OpenRoom{Room: room})
		if workerIndex != firstIndex {
			spread := mediaplane.SpreadRoom{Room: room, WorkerIndexes: []int{firstIndex, workerIndex}}
			server.Send(firstIndex, spread)
			server.Send(workerIndex, spread)
		}
		server.Send(workerIndex, client.Description)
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

func TestListenWarnsAboutSmallBuffer(t *testing.T) {
	var log strings.Builder
	server, err := Listen(Config{UDPAddress: loopback, WorkerCount: 1, BufferSize: 1<<30 + 1, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	failOnError(t, err)
	runUntilCleanup(t, server.Run)
	for _, expected := range []string{"requested_bytes=1073741825", "granted_bytes=", getBufferSysctl()} {
		if !strings.Contains(log.String(), expected) {
			t.Errorf("log %q lacks %q", log.String(), expected)
		}
	}
}
