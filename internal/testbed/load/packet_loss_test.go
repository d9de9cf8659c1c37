package load

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/udp"
)

// packetCounter counts the datagrams that leave one direction of a nodeRoute.
type packetCounter struct{ passedCount, droppedCount int }

func (c *packetCounter) countPacket(_ []byte, isDropped bool) {
	if isDropped {
		c.droppedCount++
	} else {
		c.passedCount++
	}
}

func TestPacketLossDropsItsShareOfWhatItsNodeSends(t *testing.T) {
	const packetCount = 20_000
	addresses := map[string]netip.AddrPort{
		"target": netip.MustParseAddrPort("127.0.0.1:1"), "other": netip.MustParseAddrPort("127.0.0.1:2"),
	}
	for _, share := range []float64{0.05, 0.8, 1} {
		fault := scenario.Fault{Action: scenario.ActionPacketLoss, Share: share}
		cluster := &localCluster{processes: map[string]*localProcess{}, network: serverNetwork{
			nodes: map[netip.AddrPort]*serverLink{}, cluster: &scenario.Cluster{}, hasShapers: isShaping(fault),
		}}
		loop := eventloop.New(0)
		h := &host{
			member: &scenario.Participant{}, loop: &generatorLoop{runner: &udp.Runner{Loop: loop}},
			config: &generatorConfig{network: &cluster.network}, participant: &harness.Participant{},
		}
		for name, address := range addresses {
			process := &localProcess{Process: &devcluster.Process{}}
			process.link.process = process.Process
			cluster.processes[name], cluster.network.nodes[address] = process, &process.link
		}
		checkDrops := func(phase, name string, expectedShare float64) {
			t.Helper()
			var down, up packetCounter
			route := h.getRoute(addresses[name], &cluster.processes[name].link)
			route.down = netem.NewDelayLine(loop, &h.loop.pool, down.countPacket)
			route.up = netem.NewDelayLine(loop, &h.loop.pool, up.countPacket)
			for range packetCount {
				h.handleDatagram(addresses[name], []byte{0})
				h.SendDatagram(addresses[name], []byte{0})
			}
			loop.RunFor(time.Second)
			// A correct draw exceeds 7 standard deviations once in 10^11 runs.
			expected, tolerance := expectedShare*packetCount, 7*math.Sqrt(packetCount*expectedShare*(1-expectedShare))
			if math.Abs(float64(down.droppedCount)-expected) > tolerance || down.passedCount+down.droppedCount != packetCount ||
				up != (packetCounter{passedCount: packetCount}) {
				t.Errorf("share %g, %s, %s node: it sent %+v and received %+v, expected %.0f ± %.0f drops of what it sent",
					share, phase, name, down, up, expected, tolerance)
			}
		}
		checkDrops("before the fault", "target", 0)
		if err := cluster.ApplyFault("target", fault); err != nil {
			t.Fatal(err)
		}
		checkDrops("during the fault", "target", share)
		checkDrops("during the fault", "other", 0)
		if err := cluster.UndoFault("target", fault); err != nil {
			t.Fatal(err)
		}
		checkDrops("after the fault", "target", 0)
	}
}
