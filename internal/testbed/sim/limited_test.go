package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/sim/cpu"
)

func TestNodeWithTooFewCoresLowersQuality(t *testing.T) {
	t.Parallel()
	measureQuality := func(nodeCores float64) float64 {
		s, err := newSimulation(buildPlan(t, fmt.Sprintf(`{duration: 12s, cluster: {sfu_nodes: 1, node_cores: %g},
links: {good: `+goodLink+`}, rooms: [{size: 4, links: good, join: {over: 1s}}]}`, nodeCores)), Options{})
		if err != nil {
			t.Fatal(err)
		}
		// Expensive packets overload a node with a load that is cheap to simulate.
		costs := cpu.NativeCosts
		costs.Packet, s.costs = 100*time.Microsecond, &costs
		run, err := s.runPlan(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return *report.Build(run, report.Driver{Name: "sim"}).Links["good"].QualityMean
	}
	checkRange(t, "quality on 1 core", measureQuality(1), 0.8, 1)
	checkRange(t, "quality on 0.1 cores", measureQuality(0.1), 0.01, 0.5)
}

func TestSmallVMCostsDelayJoins(t *testing.T) {
	t.Parallel()
	measureFirstMedia := func(machine string) float64 {
		return findLatestFirstMedia(t, runScenario(t, `{duration: 4s, cluster: {sfu_nodes: 1, node_cores: 0.2, machine: `+machine+`},
links: {a: `+fixedLink+`}, rooms: [{count: 10, size: 2, links: a, join: {over: 0s}}]}`, Options{})).Seconds()
	}
	checkRange(t, "first media on small-vm over native", measureFirstMedia("small-vm")/measureFirstMedia("native"), 1.5, 20)
}

func TestLimitedNodeHasAWorkerForEachWholeCore(t *testing.T) {
	for keys, expected := range map[string]int{"node_cores: 0.5": 1, "node_cores: 1.4": 1, "node_cores: 3": 3} {
		if actual := len(newIdleCluster(t, keys).nodes[0].instance.routers); actual != expected {
			t.Errorf("%s: expected %d workers, actual %d", keys, expected, actual)
		}
	}
}

func TestUrgentInputOvertakesTheBacklogOfALimitedNode(t *testing.T) {
	s := newIdleCluster(t, "sfu_nodes: 1, node_cores: 0.51")
	node := s.nodes[0].instance.limited
	var ordinaryTime, urgentTime time.Duration
	for range 100 {
		node.postInput(controlInput{messageCost{handling: 5 * time.Millisecond}, func() { ordinaryTime = s.getElapsed() }})
	}
	node.postInput(controlInput{s.estimateEnvelope(&wire.Envelope{Heartbeat: &wire.Heartbeat{}}),
		func() { urgentTime = s.getElapsed() }})
	s.scheduler.RunFor(2 * time.Second)
	checkRange(t, "start of the last ordinary input", ordinaryTime, 990*time.Millisecond, 1100*time.Millisecond)
	checkRange(t, "start of the urgent input", urgentTime, 10*time.Millisecond, 30*time.Millisecond)
}

// TestRemovedSessionGetsNoAudioThatArrivesAfterTheCommand shows that order for the real worker.
func TestRestrictionPrecedesTheDatagramsOfALimitedWorker(t *testing.T) {
	for _, test := range []struct {
		command             mediaplane.Command
		expectedUnreadCount int
	}{{mediaplane.RemoveSession{}, 1}, {mediaplane.PromoteRoom{}, 0}} {
		w := newIdleCluster(t, "sfu_nodes: 1, node_cores: 0.5").nodes[0].instance.routers[0].host
		var unreadCounts []int
		now := w.loop.Now()
		w.loop.NewTimer(w.thread.queueCommand(test.command, now, func() { unreadCounts = append(unreadCounts, len(w.socketBuffer)) })).SetAt(now)
		w.socketBuffer = []datagram{{time: now, data: []byte{0}}}
		if w.runPass(now); !slices.Equal(unreadCounts, []int{test.expectedUnreadCount}) {
			t.Errorf("%T ran with %v unread datagrams, expected once with %d", test.command, unreadCounts, test.expectedUnreadCount)
		}
	}
}

// The CPU model of package controltest assumes this of the real workers.
func TestMediaContinuesWhileTheControlLoopIsBehind(t *testing.T) {
	t.Parallel()
	const lagTime = 5 * time.Second
	verdict := runModifiedScenario(t, `{duration: 7s, cluster: {sfu_nodes: 1, node_cores: 2}, links: {good: `+goodLink+`},
rooms: [{size: 2, cameras: 0, speaker_turn: 20s, links: good, join: {over: 1s}}]}`, func(s *simulation) {
		s.scheduler.NewTimer(func() {
			s.nodes[0].instance.limited.postInput(controlInput{messageCost{handling: time.Second}, func() {}})
		}).SetAt(startTime.Add(lagTime))
	})
	for _, listener := range verdict.Subjects {
		speaker := verdict.Subjects[1-listener.Index]
		speech := speaker.Record.Spoken.Clip(checker.Span{Start: lagTime, End: lagTime + time.Second})
		if lost := speech.Subtract(listener.Record.FindVoice(speaker.Index).OnTime); len(lost) > 0 {
			t.Errorf("%s lost the speech in %v, expected none", listener.Identity, lost)
		}
	}
}
