package udp

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"
)

const testTimeout = 10 * time.Second

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func newTestRunner(t testing.TB) *Runner {
	t.Helper()
	runner, err := NewRunner(0)
	if err != nil {
		t.Fatal(err)
	}
	return runner
}

func startRunner(t testing.TB, runner *Runner) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { runner.Run(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
}

func listenStandard(t testing.TB, address netip.AddrPort) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		t.Skipf("address %s is unavailable: %v", address, err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(testTimeout))
	return conn
}

func TestSendPreservesDatagramBoundariesAndOrder(t *testing.T) {
	sizes := []int{1200, 1200, 1200, 300, 1200, 40, 40, 900, 0, 900}
	for range 40 {
		sizes = append(sizes, 500)
	}
	for _, addresses := range [][2]string{{"127.0.0.1:0", "127.0.0.1:0"}, {"[::1]:0", "[::1]:0"}, {"[::ffff:127.0.0.1]:0", "127.0.0.1:0"}} {
		t.Run(addresses[0], func(t *testing.T) {
			client, runner := listenStandard(t, netip.MustParseAddrPort(addresses[1])), newTestRunner(t)
			var socket *Socket
			socket, err := runner.Listen(Config{Address: netip.MustParseAddrPort(addresses[0])}, func(source netip.AddrPort, packet []byte) {
				for i, size := range sizes {
					socket.Send(source, bytes.Repeat([]byte{packet[0] + byte(i)}, size))
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			startRunner(t, runner)
			_, _ = client.WriteToUDPAddrPort([]byte{7}, socket.GetAddress())
			buffer := make([]byte, 65536)
			for i, expected := range sizes {
				if size, err := client.Read(buffer); err != nil || !bytes.Equal(buffer[:size], bytes.Repeat([]byte{7 + byte(i)}, expected)) {
					t.Fatalf("datagram %d: expected size %d, actual %d, error %v", i, expected, size, err)
				}
			}
		})
	}
}

func TestInterleavedSendsReachEachSocketIntactAndInOrder(t *testing.T) {
	// Interleaving moves messages within the queue's storage, so these fill it several times.
	const receiverCount, packetCount = 3, 100
	runner, random := newTestRunner(t), rand.New(rand.NewPCG(1, 2))
	sender, _ := runner.Listen(Config{Address: loopback}, nil)
	var receivers [receiverCount]*Socket
	var expected [receiverCount][][]byte
	isCorrect := make(chan bool, packetCount)
	for i := range receivers {
		receivers[i], _ = runner.Listen(Config{Address: loopback}, func(_ netip.AddrPort, packet []byte) {
			isCorrect <- bytes.Equal(packet, expected[i][0])
			expected[i] = expected[i][1:]
		})
	}
	runner.Post(func() {
		for number := range packetCount {
			i, packet := random.IntN(receiverCount), bytes.Repeat([]byte{byte(number)}, 1000+100*random.IntN(2))
			expected[i] = append(expected[i], packet)
			sender.Send(receivers[i].GetAddress(), packet)
		}
	})
	startRunner(t, runner)
	for count := range packetCount {
		select {
		case ok := <-isCorrect:
			if !ok {
				t.Fatalf("datagram %d differs from the one sent", count)
			}
		case <-time.After(testTimeout):
			t.Fatalf("only %d of %d datagrams arrived", count, packetCount)
		}
	}
}

func TestPostWakesIdleRunnerAndTimersFire(t *testing.T) {
	runner := newTestRunner(t)
	startRunner(t, runner)
	for range 20 {
		fired := make(chan struct{})
		runner.Post(func() { runner.Loop.RunAfter(time.Millisecond, func() { close(fired) }) })
		select {
		case <-fired:
		case <-time.After(testTimeout):
			t.Fatal("timer did not fire")
		}
	}
}

func TestListenRefusesSharedPortOfAnotherServer(t *testing.T) {
	runner := newTestRunner(t)
	first, _ := runner.Listen(Config{Address: loopback}, nil)
	if _, err := runner.ListenShared(first, nil); err != nil {
		t.Fatal(err)
	}
	if _, err := runner.Listen(Config{Address: first.GetAddress()}, nil); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("expected an address-in-use error, actual %v", err)
	}
	startRunner(t, runner)
}
