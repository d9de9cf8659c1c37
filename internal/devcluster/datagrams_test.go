package devcluster

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
)

func TestEgressQueueDelaysAndThenDrops(t *testing.T) {
	queue := EgressQueue{limit: 8 * bwe.Mbps}
	for index := 1; index <= 60; index++ {
		delay, isDropped := queue.AdmitPacket(0, 1000)
		if isDropped != (index > 50) || !isDropped && delay != time.Duration(index)*time.Millisecond {
			t.Fatalf("packet %d: delay %s, dropped %t", index, delay, isDropped)
		}
	}
}

func TestDatagramsBetweenNodesFollowThePathAndTheIsolation(t *testing.T) {
	const delay = 30 * time.Millisecond
	c := &Cluster{options: Options{IsPartitionable: true, ZoneRoundTrip: 2 * delay}}
	var sockets []*net.UDPConn
	for _, name := range []string{"source", "destination"} {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		process := &Process{Name: name, Location: Location{Zone: name}, cluster: c, MediaAddress: socket.LocalAddr().(*net.UDPAddr).AddrPort()}
		c.partition.addEndpoint(process, nil)
		if err := c.startDatagramRelay(process, netip.AddrPortFrom(loopback, 0)); err != nil {
			t.Fatal(err)
		}
		defer c.listeners[len(c.listeners)-1].Close()
		sockets, c.Processes = append(sockets, socket), append(c.Processes, process)
	}
	// This relay's goroutine is the test's own, so that the order of the datagrams and of the isolation is certain.
	relay := &datagramRelay{socket: sockets[0], destination: c.Processes[1], queues: map[*Process]chan delayedDatagram{}}
	_ = c.Processes[1].SetIsolation(Isolation{IsInboundBlocked: true})
	if relay.admitDatagram(c.Processes[0], []byte("blocked")); len(relay.queues) > 0 {
		t.Error("a datagram has passed the isolation")
	}
	_ = c.Processes[1].SetIsolation(Isolation{})
	startTime, buffer := time.Now(), make([]byte, 16)
	if _, err := sockets[0].WriteTo([]byte("passed"), c.listeners[1].(*net.UDPConn).LocalAddr()); err != nil {
		t.Fatal(err)
	}
	_ = sockets[1].SetReadDeadline(startTime.Add(time.Minute))
	size, err := sockets[1].Read(buffer)
	if elapsed := time.Since(startTime); err != nil || string(buffer[:size]) != "passed" || elapsed < delay {
		t.Errorf("expected a datagram after %v, actual %q after %v, error %v", delay, buffer[:size], elapsed, err)
	}
}
