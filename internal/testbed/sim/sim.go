// Package sim runs a scenario in virtual time, on the production gateway core,
// node control plane, media workers and client core. The store, the machines, the networks
// and the cryptography are models. One seed gives one result on any number of threads.
//
// Time advances in windows of three phases: the control plane (gateways,
// control loops and store) on one thread; then the media workers; then the
// clients. A message to a later phase arrives within the same window. One to an
// earlier phase waits for the next window, which is never longer than a client's
// one-way delay. The clients of some rooms and the workers that may serve them form
// a shard, so media never crosses shards, and they run in parallel.
// A window skips the workers and clients that are not due.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
)

// startTime is time 0 of every plan. The servers start bootTime earlier.
const (
	startTime = eventloop.Time(1_800_000_000 * time.Second)
	bootTime  = 2 * time.Second
)

// A longer window needs fewer barriers between threads, but delays each event
// from a worker to its control loop by up to its length.
const (
	minWindow = time.Millisecond
	maxWindow = 10 * time.Millisecond
)

// participantsPerThread keeps small scenarios on few threads, where a barrier would cost more than it gains.
const participantsPerThread = 12

// Options change how a run executes and what it logs, never its result.
type Options struct {
	// ThreadCount is the number of threads; 0 chooses it from the plan's size.
	ThreadCount int
	// Log, if set, receives the servers' logs at LogLevel and above, in virtual time.
	Log      io.Writer
	LogLevel slog.Level
	// TracedRoom names a room whose signalling and worker messages are logged.
	TracedRoom string
}

// simulation is the state of one run. Shards only read it.
type simulation struct {
	*servers.Cluster
	plan    *scenario.Plan
	options Options
	window  time.Duration

	nodes, gateways  []*servers.Process
	shards, runOrder []*shard
	clients          []*client
	// finalStatuses has the status of each running node at the end of the plan, before the clients close.
	finalStatuses map[string]control.Status
}

// Run executes plan and returns its record.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*checker.Run, error) {
	s, err := newSimulation(plan, options)
	if err != nil {
		return nil, err
	}
	return s.runPlan(ctx)
}

func newSimulation(plan *scenario.Plan, options Options) (*simulation, error) {
	s := &simulation{plan: plan, options: options, window: maxWindow}
	for _, member := range plan.Participants {
		s.window = max(minWindow, min(s.window, member.Up.Delay.Truncate(minWindow)))
	}
	cluster := plan.Scenario.Cluster
	config := servers.Config{
		Loop: eventloop.New(startTime.Add(-bootTime)), Random: plan.Scenario.NewRandom(scenario.StreamServers, 0),
		Logger: s.newLogger(), ZoneCount: cluster.Zones, ZoneRoundTrip: cluster.ZoneRTT, Costs: servers.NativeCosts,
	}
	if cluster.Machine == scenario.MachineSmallVM {
		config.Costs = servers.SmallVMCosts
	}
	var err error
	s.Cluster, err = servers.New(config)
	if err != nil {
		return nil, err
	}
	s.startServers()
	s.scheduleRollbackImages()
	return s, s.createShards()
}

func (s *simulation) startServers() {
	cluster := s.plan.Scenario.Cluster
	configureNode := func(instance *servers.Instance, config *control.Config) {
		config.Workers, config.Fingerprint = s.startWorkers(instance)
		config.MaxParticipants, config.EgressLimit = cluster.NodeMaxParticipants, cluster.NodeEgress
		config.SectionSize = cluster.NodeSectionSize
	}
	for index := range cluster.SFUNodes {
		node := s.AddNode(encodeAddress(nodeNetwork, index, 0), configureNode)
		s.nodes, node.CoreCount = append(s.nodes, node), cluster.NodeCores
	}
	for range cluster.Gateways {
		s.gateways = append(s.gateways, s.AddGateway(func(*gateway.Config) {}))
	}
	for _, process := range slices.Concat(s.nodes, s.gateways) {
		// Staggered starts keep the processes' periodic timers out of phase.
		s.Loop.RunAfter(s.DrawDuration(0, bootTime/2), process.Restart)
	}
}

func (s *simulation) scheduleRollbackImages() {
	for _, fault := range s.plan.Faults {
		if fault.Action == scenario.ActionRollback {
			s.Loop.NewTimer(func() {
				image := s.Database.Clone()
				s.Loop.NewTimer(func() { s.RollbackImage = image }).SetAt(startTime.Add(fault.At - 1))
			}).SetAt(startTime.Add(max(0, fault.At-scenario.RollbackAge) - 1))
		}
	}
}

func (s *simulation) runPlan(ctx context.Context) (*checker.Run, error) {
	// Faults take effect between windows, so that all three phases see them at one instant.
	faultLoop := eventloop.New(s.Loop.Now())
	injector := harness.StartFaults(harness.FaultConfig{
		Loop: faultLoop, Start: startTime, Plan: s.plan, Cluster: s, ReadClock: faultLoop.Now,
	})
	defaultThreadCount := min(runtime.GOMAXPROCS(0), 1+len(s.plan.Participants)/participantsPerThread)
	pool := newThreadPool(min(cmp.Or(s.options.ThreadCount, defaultThreadCount), len(s.shards)))
	defer pool.close()

	run := &checker.Run{Plan: s.plan, Records: make([]*checker.Record, len(s.clients)), StoreOutages: checker.Spans{}}
	s.HandleOutage = func(start, end eventloop.Time) {
		run.StoreOutages.Add(checker.Span{Start: start.Sub(startTime), End: end.Sub(startTime)})
	}
	for end := startTime.Add(s.plan.Duration); s.Loop.Now() < end; {
		faultLoop.RunDue(s.Loop.Now())
		if _, err := injector.GetFaults(); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
		s.runWindow(pool, min(s.Loop.Now().Add(s.window), end))
	}

	s.LogTraffic(s.nodes, s.plan.Duration)
	s.LogTraffic(s.gateways, s.plan.Duration)
	run.Faults, _ = injector.GetFaults()
	s.extendDrains(run.Faults)
	s.recordFinalStatuses()
	if s.HasLostData {
		// A quorum does not show when the nodes have finished restoring the store.
		run.StoreOutages, s.HandleOutage = nil, nil
	}
	pool.runTasks(len(s.shards), func(index int) {
		for _, client := range s.shards[index].clients {
			client.runUntil(s.Loop.Now())
			run.Records[client.member.Index] = client.participant.Finish()
		}
	})
	run.FinalRosters = s.readFinalRosters(pool)
	return run, nil
}

// extendDrains moves the end of each drain that outlasted its recover_after to the node's restart.
func (s *simulation) extendDrains(faults []checker.Fault) {
	for index := range faults {
		fault := &faults[index]
		for _, node := range s.nodes {
			exitIndex, _ := slices.BinarySearch(node.ExitTimes, startTime.Add(fault.At))
			if fault.IsDrain() && slices.Contains(fault.Nodes, node.Address) && exitIndex < len(node.ExitTimes) {
				fault.RecoverAt = max(fault.RecoverAt, node.ExitTimes[exitIndex].Sub(startTime))
			}
		}
	}
}

func (s *simulation) runWindow(pool *threadPool, end eventloop.Time) {
	s.Loop.RunUntil(end)
	pool.runTasks(len(s.shards), func(index int) { s.runOrder[index].runWindow(end) })
	for _, shard := range s.shards {
		for _, message := range shard.outbox {
			s.Loop.NewTimer(message.deliver).SetAt(max(message.time, end))
		}
		clear(shard.outbox)
		shard.outbox = shard.outbox[:0]
		for _, worker := range shard.activeHosts {
			worker.instance.Process.AddMediaBytes(worker.ingressBytes, worker.egressBytes)
		}
	}
	s.EndWindow(s.window)
}

func (s *simulation) getElapsed() time.Duration { return s.Loop.Now().Sub(startTime) }

// newLogger returns a logger for the control plane's phase that prints virtual time.
func (s *simulation) newLogger() *slog.Logger {
	if s.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.options.Log, &slog.HandlerOptions{
		Level: s.options.LogLevel,
		ReplaceAttr: func(groups []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey && len(groups) == 0 {
				return slog.String(slog.TimeKey, fmt.Sprintf("%.4f", s.getElapsed().Seconds()))
			}
			return attribute
		},
	}))
}

// traceMessage logs a JSON message without the quoting that a log attribute would add.
func (s *simulation) traceMessage(source, label string, message []byte) {
	const maxTracedBytes = 600
	if s.options.Log != nil {
		_, _ = fmt.Fprintf(s.options.Log, "time=%.4f %s %s %s\n",
			s.getElapsed().Seconds(), source, label, message[:min(len(message), maxTracedBytes)])
	}
}
