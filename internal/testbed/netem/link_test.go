package netem

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const ms = time.Millisecond

// testLink sends numbered packets of 1,250 bytes with IP headers: 10 ms at 1 Mbps.
type testLink struct {
	*Link
	loop      *eventloop.Loop
	packet    []byte
	sentCount uint32
	sequences []uint32
	arrivals  []time.Duration
}

func newTestLink(parameters scenario.Link) *testLink {
	link := &testLink{loop: eventloop.New(0), packet: make([]byte, 1250-28)}
	link.Link = NewLink(Config{
		Loop: link.loop, Link: parameters, Random: rand.New(rand.NewPCG(1, 2)), Pool: &BufferPool{},
		Deliver: func(_ netip.AddrPort, packet []byte) {
			link.sequences = append(link.sequences, binary.BigEndian.Uint32(packet))
			link.arrivals = append(link.arrivals, time.Duration(link.loop.Now()).Round(time.Microsecond))
		},
	})
	return link
}

func (l *testLink) sendPackets(count int, interval time.Duration) {
	for range count {
		binary.BigEndian.PutUint32(l.packet, l.sentCount)
		l.sentCount++
		l.Send(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 1), l.packet)
		l.loop.RunFor(interval)
	}
}

func newConstantRate(rate bwe.Bitrate) scenario.RateSchedule {
	return scenario.RateSchedule{{Rate: rate}}
}

func TestQueuedPacketsFollowRateChangesAndOutages(t *testing.T) {
	link := newTestLink(scenario.Link{Delay: 100 * ms, Rate: scenario.RateSchedule{
		{At: 0, Rate: bwe.Mbps}, {At: 15 * ms, Rate: bwe.Mbps / 2}, {At: 35 * ms}, {At: time.Second, Rate: bwe.Mbps}, {At: 1010 * ms},
	}})
	link.sendPackets(5, 0)
	link.loop.RunFor(time.Hour)
	if expected := []time.Duration{110 * ms, 125 * ms, 1105 * ms}; !slices.Equal(link.arrivals, expected) {
		t.Errorf("arrivals: expected %v, actual %v", expected, link.arrivals)
	}
}

func TestBurstIsCutToBufferSize(t *testing.T) {
	for _, test := range []struct {
		parameters    scenario.Link
		expectedCount int
		expectedLast  time.Duration
	}{
		{scenario.Link{Queue: 305 * ms}, 30, 300 * ms},
		{scenario.Link{Queue: 20 * ms}, minQueuePackets, 100 * ms},
		{scenario.Link{Queue: 305 * ms, Policer: 55 * ms}, 5, 0},
	} {
		test.parameters.Rate = newConstantRate(bwe.Mbps)
		link := newTestLink(test.parameters)
		link.sendPackets(100, 0)
		link.loop.RunFor(time.Second)
		if len(link.arrivals) != test.expectedCount || slices.Max(link.arrivals) != test.expectedLast {
			t.Errorf("%+v: expected %d packets by %s, actual %v", test.parameters, test.expectedCount, test.expectedLast, link.arrivals)
		}
	}
}

func TestLossHasConfiguredRateAndBurstLength(t *testing.T) {
	for _, burstLength := range []float64{1, 2, 5} {
		link := newTestLink(scenario.Link{Rate: newConstantRate(100 * bwe.Mbps), Loss: 0.05, BurstLength: burstLength})
		link.sendPackets(200_000, ms)
		lostCount, burstCount := float64(int(link.sentCount)-len(link.sequences)), 0.0
		for index := 1; index < len(link.sequences); index++ {
			if link.sequences[index] != link.sequences[index-1]+1 {
				burstCount++
			}
		}
		loss, meanBurst := lostCount/float64(link.sentCount), lostCount/burstCount
		if math.Abs(loss-0.05) > 0.004 || math.Abs(meanBurst/burstLength-1) > 0.08 {
			t.Errorf("burstLength %g: actual loss %g and mean burst %g", burstLength, loss, meanBurst)
		}
	}
}

func TestOnlyReorderChangesPacketOrder(t *testing.T) {
	for _, reorder := range []float64{0, 0.1} {
		link := newTestLink(scenario.Link{Rate: newConstantRate(100 * bwe.Mbps), Jitter: 10 * ms, Reorder: reorder})
		link.sendPackets(1000, ms)
		link.loop.RunFor(20 * ms)
		if len(link.sequences) != 1000 || slices.IsSorted(link.sequences) != (reorder == 0) {
			t.Errorf("reorder %g: %d packets arrived, in order: %t", reorder, len(link.sequences), slices.IsSorted(link.sequences))
		}
	}
}

func TestTCPFlowFillsQueueUntilItStops(t *testing.T) {
	link := newTestLink(scenario.Link{
		Rate: newConstantRate(2 * bwe.Mbps), Delay: 50 * ms, Queue: 300 * ms, TCPFlow: scenario.Interval{End: 60 * time.Second},
	})
	link.sendPackets(70, time.Second)
	var delays []time.Duration
	for index, sequence := range link.sequences {
		delays = append(delays, link.arrivals[index]-time.Duration(sequence)*time.Second)
	}
	during, after := delays[10:50], delays[len(delays)-1]
	if slices.Min(during) < 100*ms || slices.Max(during) < 300*ms || after != 55*ms {
		t.Errorf("expected a standing queue and then 55ms, actual delays %v", delays)
	}
}

func TestStreamRetransmitsAcrossOutageInOrder(t *testing.T) {
	link := newTestLink(scenario.Link{Delay: 50 * ms, Rate: scenario.RateSchedule{{At: 0}, {At: 500 * ms, Rate: bwe.Mbps}}})
	stream := link.NewStream()
	var actual []time.Duration
	for range 3 {
		stream.Send(func() { actual = append(actual, time.Duration(link.loop.Now())) })
		link.loop.RunFor(600 * ms)
	}
	// The first message is sent at 0, 300 and 900 ms, and blocks the second.
	if expected := []time.Duration{950 * ms, 950 * ms, 1250 * ms}; !slices.Equal(actual, expected) {
		t.Errorf("arrivals: expected %v, actual %v", expected, actual)
	}
}

func TestSendDoesNotAllocate(t *testing.T) {
	link := newTestLink(scenario.Link{Rate: newConstantRate(5 * bwe.Mbps), Delay: 50 * ms, Queue: 300 * ms, Jitter: 5 * ms, Loss: 0.05, Reorder: 0.05})
	link.config.Deliver = func(netip.AddrPort, []byte) {}
	link.sendPackets(10_000, ms)
	if allocations := testing.AllocsPerRun(1000, func() { link.sendPackets(1, ms) }); allocations > 0 {
		t.Errorf("expected no allocation, actual %g a packet", allocations)
	}
}

func TestDeliveryWindowKeepsArrivalTimes(t *testing.T) {
	link := newTestLink(scenario.Link{Delay: 100 * ms, Queue: time.Second, Rate: newConstantRate(10 * bwe.Mbps)})
	var deliveries []time.Duration
	link.config.DeliveryWindow = 2500 * time.Microsecond
	link.config.Deliver = func(netip.AddrPort, []byte) {
		link.arrivals = append(link.arrivals, time.Duration(link.loop.GetArrivalTime()).Round(time.Microsecond))
		deliveries = append(deliveries, time.Duration(link.loop.Now()).Round(time.Microsecond))
	}
	// The packets have waited 3 ms in a socket.
	link.loop.RunFor(3 * ms)
	link.loop.SetInputDelay(3 * ms)
	for range 5 {
		link.SendDelayed(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 1), link.packet, 0)
	}
	link.loop.RunFor(time.Second)
	if expected := []time.Duration{101 * ms, 102 * ms, 103 * ms, 104 * ms, 105 * ms}; !slices.Equal(link.arrivals, expected) {
		t.Errorf("arrivals: expected %v, actual %v", expected, link.arrivals)
	}
	if expected := []time.Duration{103 * ms, 103 * ms, 103 * ms, 105 * ms, 105 * ms}; !slices.Equal(deliveries, expected) {
		t.Errorf("deliveries: expected %v, actual %v", expected, deliveries)
	}
}
