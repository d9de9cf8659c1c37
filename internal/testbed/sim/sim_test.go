package sim

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func buildPlan(t *testing.T, text string) *scenario.Plan {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func runScenario(t *testing.T, text string, options Options) *checker.Run {
	t.Helper()
	run, err := Run(t.Context(), buildPlan(t, text), options)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestResultIsIndependentOfThreadCount(t *testing.T) {
	const text = `
duration: 16s
cluster: {sfu_nodes: 4, zones: 2, node_egress: 3Mbps}
links:
  weak:
    rtt: [20ms, 160ms]
    jitter: 10ms
    loss: [2%, 8%]
    down: {swing: {min: 300kbps, max: 2Mbps, every: [1s, 3s]}}
    up: {rate: 800kbps}
rooms:
  - {count: 6, size: {2: 1, 4: 1}, links: weak, join: {over: 2s}, stay: [5s, 20s], replace: true}
faults:
  - {at: 4s, action: kill, target: "sfu:busiest", recover_after: 2s}
  - {at: 6s, action: wipe, target: "store:leader", recover_after: 1s}
  - {at: 7s, action: pause, target: "sfu:busiest", recover_after: 1s}
  - {at: 9s, action: crash, target: "gateway:busiest", recover_after: 2s}
  - {at: 10s, action: rebind, target: "client:random", count: 3}
  - {at: 12s, action: drain, target: "sfu:busiest"}
`
	var expectedLog, actualLog bytes.Buffer
	expected := runScenario(t, text, Options{ThreadCount: 1, Log: &expectedLog})
	actual := runScenario(t, text, Options{ThreadCount: 4, Log: &actualLog})
	if !slices.ContainsFunc(expected.Records, func(record *checker.Record) bool { return len(record.Paths) > 1 }) {
		t.Fatal("no participant's media moved to another node")
	}
	if !reflect.DeepEqual(expected, actual) {
		t.Error("1 and 4 threads gave different records")
	}
	if !bytes.Equal(expectedLog.Bytes(), actualLog.Bytes()) {
		t.Error("1 and 4 threads gave different logs")
	}
}

func TestShardedResultIsIndependentOfThreadCount(t *testing.T) {
	const text = `
duration: 8s
cluster: {sfu_nodes: 4, section_size: 3}
links: {a: {rtt: [20ms, 80ms], loss: 1%, down: {rate: 700kbps}, up: {rate: 500kbps}}}
rooms:
  - {size: 8, cameras: 1, links: a, join: {over: 1s}}
  - {size: 2, cameras: 0, links: a, join: {over: 1s}}
faults:
  - {at: 3s, action: kill, target: "sfu:busiest", recover_after: 2s}
  - {at: 6s, action: rate-limit, rate: 2Mbps, target: "sfu:busiest", recover_after: 1s}
`
	expected := runScenario(t, text, Options{ThreadCount: 1, maxUnshardedRoomSize: 4})
	actual := runScenario(t, text, Options{ThreadCount: 4, maxUnshardedRoomSize: 4})
	if !slices.ContainsFunc(expected.Records, func(record *checker.Record) bool { return len(record.Paths) > 1 }) {
		t.Fatal("no participant's media moved to another node")
	}
	if !reflect.DeepEqual(expected, actual) {
		t.Error("1 and 4 threads gave different records")
	}
	for _, violations := range actual.Check().Listed {
		for _, violation := range violations {
			t.Error(violation)
		}
	}
}

// newIdleSimulation returns a simulation at time 0, of which the caller advances only the control plane.
func newIdleSimulation(t *testing.T) *simulation {
	t.Helper()
	s, err := newSimulation(buildPlan(t, `{duration: 1s, cluster: {sfu_nodes: 1, node_egress: 8Mbps},
links: {a: {rtt: 20ms, down: {rate: 1Mbps}, up: {rate: 1Mbps}}}, rooms: [{size: 1, links: a}]}`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	s.scheduler.RunUntil(startTime)
	return s
}

func holdFault(t *testing.T, s *simulation, name string, action scenario.Action, duration time.Duration) {
	t.Helper()
	if err := s.ApplyFault(name, scenario.Fault{Action: action}); err != nil {
		t.Fatal(err)
	}
	s.scheduler.RunAfter(duration, func() {
		if err := s.UndoFault(name, scenario.Fault{Action: action}); err != nil {
			t.Error(err)
		}
	})
}

// meshRecorder logs the input from gateway-0 or gateway-1, with whole seconds.
type meshRecorder struct {
	sim    *simulation
	events *[]string
}

func (r meshRecorder) recordEvent(address, event string) {
	if address != "sfu-0" {
		*r.events = append(*r.events, fmt.Sprintf("%s %s at %s", address, event, r.sim.getElapsed().Truncate(time.Second)))
	}
}

func (r meshRecorder) HandleEnvelope(address string, _ *wire.Envelope) {
	r.recordEvent(address, "is heard")
}
func (r meshRecorder) HandleDisconnect(address string) { r.recordEvent(address, "is lost") }

// Retransmissions after a 2 s outage arrive at 3 s.
func TestMeshBehavesLikeTCP(t *testing.T) {
	for action, expected := range map[scenario.Action][]string{
		scenario.ActionKill:           {"gateway-1 is lost at 0s"},
		scenario.ActionCrash:          {"gateway-1 is lost at 3s"},
		scenario.ActionPause:          {"gateway-0 is heard at 2s"},
		scenario.ActionIsolate:        {"gateway-0 is heard at 3s"},
		scenario.ActionIsolateInbound: {"gateway-0 is heard at 3s"},
	} {
		s := newIdleSimulation(t)
		var actual []string
		sender, receiver := s.gateways[0].instance, s.gateways[1].instance
		sender.handler, receiver.handler = meshRecorder{s, &actual}, meshRecorder{s, &actual}
		sender.Send("gateway-1", &wire.Envelope{})
		s.scheduler.RunFor(10 * time.Millisecond)
		actual = nil

		holdFault(t, s, "gateway-1", action, 2*time.Second)
		sender.Send("gateway-1", &wire.Envelope{})
		s.scheduler.RunFor(4 * time.Second)
		if !slices.Equal(actual, expected) {
			t.Errorf("%s: expected %q, actual %q", action, expected, actual)
		}
	}
}

func TestStoreCommitsSomeRequestsAfterTheirTimeout(t *testing.T) {
	const requestCount = 100
	s := newIdleSimulation(t)
	instance := s.gateways[0].instance
	client := &storeClient{cluster: s.store, instance: instance, endpoint: s.store.leader.index + 1}
	holdFault(t, s, s.store.leader.name, scenario.ActionKill, time.Minute)
	timeoutCount, initialKeyCount := 0, s.store.database.GetKeyCount()
	instance.handleInput(func() {
		for index := range requestCount {
			client.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: fmt.Sprint("test/", index)}}},
				func(_ store.Result, err error) {
					if errors.Is(err, store.ErrUnknownOutcome) {
						timeoutCount++
					}
				})
		}
	})
	s.scheduler.RunFor(2 * time.Second)
	commitCount := s.store.database.GetKeyCount() - initialKeyCount
	if timeoutCount != requestCount || commitCount < requestCount/10 || commitCount >= requestCount {
		t.Errorf("expected %d timeouts and some commits, actual %d and %d", requestCount, timeoutCount, commitCount)
	}
}

func TestStoreWithoutQuorumWaitsForEveryMember(t *testing.T) {
	s := newIdleSimulation(t)
	for index, member := range s.store.members {
		holdFault(t, s, member.name, scenario.ActionKill, time.Duration(1+5*index)*time.Second)
	}
	for _, expected := range []bool{false, false, true} {
		if s.scheduler.RunFor(5 * time.Second); s.store.isAvailable() != expected {
			t.Errorf("at %s: expected availability %t", s.getElapsed(), expected)
		}
	}
}

func TestEgressQueueDropsTheExcess(t *testing.T) {
	s := newIdleSimulation(t)
	for range 10 {
		// Twice the cap of 10,000 bytes a window.
		s.partitions[0].workers[0].egressBytes = 20_000
		s.updateQueues(s.nodes[0])
	}
	if expected := (impairment{interfaceBuffer, 0.5}); s.nodes[0].egress != expected {
		t.Errorf("expected %+v, actual %+v", expected, s.nodes[0].egress)
	}
}
