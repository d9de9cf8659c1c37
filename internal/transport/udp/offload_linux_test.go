//go:build !portableudp

package udp

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/latency"
)

func TestSteeringSelectsSocketBySource(t *testing.T) {
	const socketCount, clientCount, fillerCount = 4, 50, 1000
	for _, address := range []netip.AddrPort{loopback, netip.MustParseAddrPort("[::1]:0")} {
		t.Run(address.String(), func(t *testing.T) {
			random, routes := rand.New(rand.NewPCG(1, 2)), map[netip.AddrPort]int{}
			for range fillerCount {
				routes[netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(random.Uint32()))] = random.IntN(socketCount)
			}
			clients := make([]*net.UDPConn, clientCount)
			for i := range clients {
				clients[i] = listenStandard(t, address)
				routes[clients[i].LocalAddr().(*net.UDPAddr).AddrPort()] = i % socketCount
			}
			runner := newTestRunner(t)
			var sockets [socketCount]*Socket
			for i := range sockets {
				replyWithIndex := func(source netip.AddrPort, _ []byte) { sockets[i].Send(source, []byte{byte(i)}) }
				var err error
				if i == 0 {
					sockets[i], err = runner.Listen(Config{Address: address}, replyWithIndex)
				} else {
					sockets[i], err = runner.ListenShared(sockets[0], replyWithIndex)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			if err := sockets[0].SetSteering(routes); err != nil {
				t.Fatal(err)
			}
			startRunner(t, runner)
			for i, client := range clients {
				reply := []byte{0}
				_, _ = client.WriteToUDPAddrPort(reply, sockets[0].GetAddress())
				if _, err := client.Read(reply); err != nil || int(reply[0]) != i%socketCount {
					t.Errorf("client %d: expected socket %d, actual %d, error %v", i, i%socketCount, reply[0], err)
				}
			}
		})
	}
}

func TestDropCountReportsFullReceiveBuffer(t *testing.T) {
	const bufferSize, sentCount = 8192, 100
	runner, client := newTestRunner(t), listenStandard(t, loopback)
	socket, err := runner.Listen(Config{Address: loopback, BufferSize: bufferSize}, func(netip.AddrPort, []byte) {})
	if err != nil {
		t.Fatal(err)
	}
	for range sentCount {
		_, _ = client.WriteToUDPAddrPort(make([]byte, 1200), socket.GetAddress())
	}
	granted, _ := socket.GetReceiveBufferSize()
	if dropCount := socket.GetDropCount(); granted != bufferSize || dropCount == 0 || dropCount >= sentCount {
		t.Errorf("granted %d of %d bytes, dropped %d of %d datagrams", granted, bufferSize, dropCount, sentCount)
	}
	startRunner(t, runner)
}

func TestArrivalTimeExcludesWaitInSocketBuffer(t *testing.T) {
	const wait = 30 * time.Millisecond
	runner, client, delays := newTestRunner(t), listenStandard(t, loopback), make(chan time.Duration, 1)
	socket, err := runner.Listen(Config{Address: loopback}, func(netip.AddrPort, []byte) {
		delays <- runner.Loop.Now().Sub(runner.Loop.GetArrivalTime())
	})
	if err != nil {
		t.Fatal(err)
	}
	// The kernel turns timestamps on asynchronously.
	time.Sleep(10 * wait)
	_, _ = client.WriteToUDPAddrPort([]byte{0}, socket.GetAddress())
	time.Sleep(wait)
	var residenceTimes latency.Histogram
	runner.MeasureResidence(&residenceTimes)
	startRunner(t, runner)
	if actual := <-delays; actual < wait {
		t.Errorf("expected an input delay of at least %v, actual %v", wait, actual)
	}
	readings := make(chan latency.Histogram)
	runner.Post(func() { readings <- residenceTimes })
	if actual := <-readings; actual.GetCount() != 1 || actual.Sum < wait {
		t.Errorf("expected one residence time of at least %v, actual %+v", wait, actual)
	}
}

func TestPrefetcherGetsEachDatagramShortlyBeforeTheHandler(t *testing.T) {
	const datagramCount = 2*receiveBatchSize + 3
	runner, client, done := newTestRunner(t), listenStandard(t, loopback), make(chan struct{})
	var announced []byte
	socket, err := runner.Listen(Config{Address: loopback}, func(_ netip.AddrPort, packet []byte) {
		if index := int(packet[0]); index >= len(announced) || announced[index] != packet[0] || len(announced) > index+prefetchGroupSize {
			t.Errorf("datagram %d: expected it among the last %d announced, actual %v", index, prefetchGroupSize, announced)
		}
		if packet[0] == datagramCount-1 {
			close(done)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	socket.SetPrefetcher(func(group []Datagram) {
		for _, datagram := range group {
			announced = append(announced, datagram.Data...)
		}
	})
	for index := range byte(datagramCount) {
		_, _ = client.WriteToUDPAddrPort([]byte{index}, socket.GetAddress())
	}
	startRunner(t, runner)
	select {
	case <-done:
	case <-time.After(testTimeout):
		t.Fatalf("expected %d datagrams within %v", datagramCount, testTimeout)
	}
}
