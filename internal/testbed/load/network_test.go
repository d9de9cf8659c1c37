package load

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/udp"
)

func TestOnlyMediaOfAnotherRegionIsDelayedAndLost(t *testing.T) {
	const roundTrip, packetCount = 200 * time.Millisecond, 10_000
	cluster := &scenario.Cluster{RegionLoss: 0.1, Regions: []scenario.Region{
		{RoundTrips: []time.Duration{0, roundTrip}}, {RoundTrips: []time.Duration{roundTrip, 0}},
	}}
	for clientRegion, expected := range []struct {
		delay                      time.Duration
		minDropCount, maxDropCount int
	}{{0, 0, 0}, {roundTrip / 2, 800, 1200}} {
		loop := eventloop.New(0)
		h := &host{
			member: &scenario.Participant{Region: clientRegion}, loop: &generatorLoop{runner: &udp.Runner{Loop: loop}},
			config: &generatorConfig{network: &serverNetwork{cluster: cluster}},
		}
		deliveryCount, dropCount := 0, 0
		line := netem.NewDelayLine(loop, &h.loop.pool, func(_ []byte, isDropped bool) {
			if time.Duration(loop.Now()) == expected.delay {
				deliveryCount++
			}
			if isDropped {
				dropCount++
			}
		})
		for range packetCount {
			h.getRoute(netip.AddrPort{}, &serverLink{}).passDatagram(line, nil, []byte{0})
		}
		loop.RunFor(time.Second)
		if deliveryCount != packetCount || dropCount < expected.minDropCount || dropCount > expected.maxDropCount {
			t.Errorf("client in region %d: expected %+v, actual %d packets with that delay and %d dropped",
				clientRegion, expected, deliveryCount, dropCount)
		}
	}
}

func TestSignallingCrossesTheNetworkOfItsGateway(t *testing.T) {
	const roundTrip, messageBytes = 200 * time.Millisecond, 948
	cluster := &scenario.Cluster{Regions: []scenario.Region{
		{RoundTrips: []time.Duration{0, roundTrip}}, {RoundTrips: []time.Duration{roundTrip, 0}},
	}}
	for name, test := range map[string]struct {
		clientRegion int
		rateLimit    bwe.Bitrate
		expected     time.Duration
	}{
		"own region":   {0, 0, 0},
		"other region": {1, 0, roundTrip},
		// With its headers, the message takes 10 ms in each direction.
		"rate limit": {0, 800 * bwe.Kbps, 20 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &localProcess{Process: &devcluster.Process{}}
			gateway.link.process = gateway.Process
			gateway.setImpairment(0, test.rateLimit)
			socket, gatewayEnd := net.Pipe()
			isClosed := make(chan struct{})
			go func() {
				_, _ = io.Copy(gatewayEnd, gatewayEnd)
				close(isClosed)
			}()
			network := &serverNetwork{cluster: cluster, hasShapers: test.rateLimit > 0}
			connection, start := network.wrapConnection(socket, test.clientRegion, &gateway.link), time.Now()
			message := make([]byte, messageBytes)
			_, _ = connection.Write(message)
			if _, err := io.ReadFull(connection, message); err != nil || time.Since(start) != test.expected {
				t.Errorf("%s: expected the echo after %s, actual %s and error %v", name, test.expected, time.Since(start), err)
			}
			_ = connection.Close()
			<-isClosed
			time.Sleep(time.Second)
		})
	}
}
