package servers

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const startTime = eventloop.Time(1_800_000_000 * time.Second)

type testCluster struct {
	*Cluster
	gateways []*Process
}

// newTestCluster returns a store and four idle gateways in three zones, at startTime.
func newTestCluster(t *testing.T) *testCluster {
	t.Helper()
	cluster, err := New(Config{
		Loop: eventloop.New(startTime.Add(-2 * time.Second)), Random: rand.New(rand.NewPCG(1, 2)),
		Logger: slog.New(slog.DiscardHandler), ZoneCount: 3,
	})
	if err != nil {
		t.Fatal(err)
	}
	c := &testCluster{Cluster: cluster}
	for index := range 4 {
		c.gateways = append(c.gateways, c.AddGateway(func(*gateway.Config) {}))
		c.gateways[index].Restart()
	}
	c.Loop.RunUntil(startTime)
	return c
}

func (c *testCluster) getElapsed() time.Duration { return c.Loop.Now().Sub(startTime) }

func holdFault(t *testing.T, c *testCluster, name string, action scenario.Action, duration time.Duration) {
	t.Helper()
	if err := c.ApplyFault(name, scenario.Fault{Action: action}); err != nil {
		t.Fatal(err)
	}
	c.Loop.RunAfter(duration, func() {
		if err := c.UndoFault(name, scenario.Fault{Action: action}); err != nil {
			t.Error(err)
		}
	})
}

// meshRecorder logs the input from gateway-0 or gateway-1, with whole seconds.
type meshRecorder struct {
	cluster *testCluster
	events  *[]string
}

func (r meshRecorder) recordEvent(address, event string) {
	*r.events = append(
		*r.events,
		fmt.Sprintf("%s %s at %s", address, event, r.cluster.getElapsed().Truncate(time.Second)),
	)
}

func (r meshRecorder) HandleEnvelope(address string, _ *wire.Envelope) {
	r.recordEvent(address, "is heard")
}
func (r meshRecorder) HandleDisconnect(address string) { r.recordEvent(address, "is lost") }

// Retransmissions after a 2 s outage arrive at 3 c.
func TestMeshBehavesLikeTCP(t *testing.T) {
	for action, expected := range map[scenario.Action][]string{
		scenario.ActionKill:           {"gateway-1 is lost at 0s"},
		scenario.ActionCrash:          {"gateway-1 is lost at 3s"},
		scenario.ActionPause:          {"gateway-0 is heard at 2s"},
		scenario.ActionIsolate:        {"gateway-0 is heard at 3s"},
		scenario.ActionIsolateInbound: {"gateway-0 is heard at 3s"},
	} {
		c := newTestCluster(t)
		var actual []string
		sender, receiver := c.gateways[0].Instance, c.gateways[1].Instance
		sender.handler, receiver.handler = meshRecorder{c, &actual}, meshRecorder{c, &actual}
		sender.Send("gateway-1", &wire.Envelope{})
		c.Loop.RunFor(10 * time.Millisecond)
		actual = nil

		holdFault(t, c, "gateway-1", action, 2*time.Second)
		sender.Send("gateway-1", &wire.Envelope{})
		c.Loop.RunFor(4 * time.Second)
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: expected %q, actual %q", action, expected, actual)
		}
	}
}

func TestStoreCommitsSomeRequestsAfterTheirTimeout(t *testing.T) {
	const requestCount = 100
	c := newTestCluster(t)
	instance := c.gateways[0].Instance
	client := &storeClient{instance: instance, endpoint: c.leader.Index + 1}
	holdFault(t, c, c.leader.Address, scenario.ActionKill, time.Minute)
	timeoutCount, initialKeyCount := 0, c.Database.GetKeyCount()
	instance.Post(func() {
		for index := range requestCount {
			client.Execute(
				store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: fmt.Sprint("test/", index)}}},
				func(_ store.Result, err error) {
					if errors.Is(err, store.ErrUnknownOutcome) {
						timeoutCount++
					}
				},
			)
		}
	})
	c.Loop.RunFor(2 * time.Second)
	commitCount := c.Database.GetKeyCount() - initialKeyCount
	if timeoutCount != requestCount || commitCount < requestCount/10 || commitCount >= requestCount {
		t.Errorf("expected %d timeouts and some commits, actual %d and %d", requestCount, timeoutCount, commitCount)
	}
}

func TestStoreWithoutQuorumWaitsForEveryMember(t *testing.T) {
	c := newTestCluster(t)
	for index, member := range c.members {
		holdFault(t, c, member.Address, scenario.ActionKill, time.Duration(1+5*index)*time.Second)
	}
	for _, expected := range []bool{false, false, true} {
		c.Loop.RunFor(5 * time.Second)
		if c.HasQuorum() != expected {
			t.Errorf("at %s: expected availability %t", c.getElapsed(), expected)
		}
	}
}

func TestEgressQueueDropsTheExcess(t *testing.T) {
	process := &Process{egressCapacity: 8 * bwe.Mbps, rateLimit: 20 * bwe.Mbps}
	for range 10 {
		// Twice the cap of 10,000 bytes a window.
		process.AddMediaBytes(0, 20_000)
		process.drainQueues(10 * time.Millisecond)
	}
	if expected := (Impairment{interfaceBuffer, 0.5}); process.GetEgress() != expected {
		t.Errorf("expected %+v, actual %+v", expected, process.GetEgress())
	}
}

func TestZoneRoundTripDelaysConnectionsAndCommits(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	c := newTestCluster(t)
	c.ZoneRoundTrip = roundTrip
	actual := map[string]time.Duration{}
	recordEvent := func(name string) { actual[name] = c.getElapsed().Truncate(roundTrip / 2) }
	c.connect(
		c.gateways[0],
		c.gateways[3],
		0,
		c.gateways[0].Instance.runHandshake,
		func(*Socket) { recordEvent("accepted in the zone") },
	)
	c.connect(c.gateways[0], c.gateways[1], 0, c.gateways[0].Instance.runHandshake, func(accepted *Socket) {
		recordEvent("accepted")
		accepted.Send(0, func() { recordEvent("answered") })
	})
	c.leader = c.members[2]
	client := &storeClient{instance: c.gateways[0].Instance, endpoint: 1}
	client.instance.Post(func() {
		client.Execute(store.Transaction{}, func(store.Result, error) { recordEvent("committed") })
	})
	c.Loop.RunFor(time.Second)
	expected := map[string]time.Duration{
		"accepted in the zone": 0, "accepted": roundTrip * 5 / 2, "answered": 3 * roundTrip, "committed": 3 * roundTrip,
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}

func TestPacketLossDelaysThatShareOfMessages(t *testing.T) {
	c := newTestCluster(t)
	connection := c.connect(c.gateways[0], c.gateways[1], 0, c.gateways[0].Instance.runHandshake, func(*Socket) {})
	if err := c.ApplyFault("gateway-0", scenario.Fault{Action: scenario.ActionPacketLoss, Share: 0.25}); err != nil {
		t.Fatal(err)
	}
	lateCount := 0
	for range 400 {
		hasArrived, sendTime := false, c.getElapsed()
		connection.Send(0, func() { hasArrived = true })
		for !hasArrived {
			c.Loop.RunFor(10 * time.Millisecond)
		}
		if c.getElapsed()-sendTime >= minRetransmissionTimeout {
			lateCount++
		}
	}
	if lateCount < 70 || lateCount > 130 {
		t.Errorf("expected about 100 of 400 messages to be retransmitted, actual %d", lateCount)
	}
}

func TestConnectionThatIsClosedInItsHandshakeIsNotAccepted(t *testing.T) {
	c := newTestCluster(t)
	holdFault(t, c, "gateway-1", scenario.ActionPause, time.Second)
	socket := c.connect(c.gateways[0], c.gateways[1], 0, c.gateways[0].Instance.runHandshake, func(*Socket) {
		t.Fatal("the connection was accepted")
	})
	c.Loop.RunAfter(time.Second/2, socket.Close)
	c.Loop.RunFor(2 * time.Second)
}
