package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim/cpu"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
	"github.com/curvato/steadycall/protocol"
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
	// maxUnshardedRoomSize replaces the constant in tests, which changes the result.
	maxUnshardedRoomSize int
	// newClient replaces sdk.New in tests.
	newClient func(sdk.Environment, sdk.Config) synthetic.Client
}

// simulation is the state of one run. Partitions only read it.
type simulation struct {
	plan    *scenario.Plan
	options Options
	logger  *slog.Logger
	keyring *protocol.Keyring
	window  time.Duration
	// cpuPerPacket is what a worker reports without cluster.node_cores. With it, costs apply.
	cpuPerPacket time.Duration
	costs        *cpu.Costs
	// dropsDownlinkDatagram, if a test sets it, reports whether a datagram that a node sends at the given time of the run is lost.
	dropsDownlinkDatagram func(at time.Duration, source *process, memberIndex int, packet []byte) bool
	// scheduler orders every event of the control plane.
	scheduler *eventloop.Loop
	random    *rand.Rand
	// hasNeededOperator is that of checker.Run.
	hasNeededOperator bool

	store           *storeCluster
	nodes, gateways []*process
	processes       []*process
	processesByName map[string]*process
	partitions      []*partition
	runOrder        []*shard
	clients         []*client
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
	keyring, err := protocol.NewKeyring(protocol.Key{ID: "sim", Secret: make([]byte, protocol.MinSecretBytes)})
	if err != nil {
		return nil, err
	}
	s := &simulation{
		plan: plan, options: options, keyring: keyring, window: maxWindow, cpuPerPacket: defaultCPUPerPacket, processesByName: map[string]*process{},
		scheduler: eventloop.New(startTime.Add(-bootTime)), random: plan.Scenario.NewRandom(scenario.StreamServers, 0),
	}
	for _, member := range plan.Participants {
		s.window = max(minWindow, min(s.window, member.Up.Delay.Truncate(minWindow)))
	}
	if s.costs = &cpu.NativeCosts; plan.Scenario.Cluster.HasSmallVMs {
		s.costs = &cpu.SmallVMCosts
	}
	s.logger = s.newLogger()
	if err := s.createPartitions(); err != nil {
		return nil, err
	}
	s.startServers()
	return s, nil
}

func (s *simulation) runPlan(ctx context.Context) (*checker.Run, error) {
	// Faults take effect between windows, so that all three phases see them at one instant.
	faultLoop := eventloop.New(s.scheduler.Now())
	copies, requests := newCopyTracker(s), s.startRequests()
	injector := harness.StartFaults(harness.FaultConfig{Loop: faultLoop, Start: startTime, Plan: s.plan, Cluster: copies, ReadClock: faultLoop.Now})
	s.startOperator(injector)
	defaultThreadCount := min(runtime.GOMAXPROCS(0), 1+len(s.plan.Participants)/participantsPerThread)
	pool := newThreadPool(min(cmp.Or(s.options.ThreadCount, defaultThreadCount), len(s.runOrder)))
	defer pool.close()

	for end := startTime.Add(s.plan.Duration); s.scheduler.Now() < end; {
		faultLoop.RunDue(s.scheduler.Now())
		if _, err := injector.GetFaults(); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
		s.runWindow(pool, min(s.scheduler.Now().Add(s.window), end))
	}

	s.logTraffic(s.nodes)
	s.logTraffic(s.gateways)
	run := &checker.Run{Plan: s.plan, Records: make([]*checker.Record, len(s.clients))}
	run.Faults, _ = injector.GetFaults()
	run.APICalls, run.DestroyedRooms, run.StoreLosses = slices.Clone(requests.GetCalls()), copies.destroyedRooms, copies.storeLosses
	run.DestroyedMessages, run.HasNeededOperator = copies.destroyedMessages, s.hasNeededOperator
	pool.runTasks(len(s.partitions), func(index int) {
		for _, client := range s.partitions[index].clients {
			client.runUntil(s.scheduler.Now())
			run.Records[client.member.Index] = client.participant.Finish()
		}
	})
	run.FinalRosters = s.readFinalRosters(pool)
	return run, nil
}

func (s *simulation) runWindow(pool *threadPool, end eventloop.Time) {
	s.scheduler.RunUntil(end)
	if len(s.runOrder) == len(s.partitions) {
		// No datagram leaves its shard, so the phases need no barrier.
		pool.runTasks(len(s.runOrder), func(index int) {
			s.runOrder[index].runPhase(workerPhase, end)
			s.runOrder[index].runPhase(clientPhase, end)
		})
	} else {
		for current := range phaseCount {
			pool.runTasks(len(s.runOrder), func(index int) { s.runOrder[index].runPhase(current, end) })
		}
	}
	for _, partition := range s.partitions {
		for _, shard := range partition.shards {
			for _, message := range shard.outbox {
				s.scheduler.NewTimer(message.deliver).SetAt(max(message.time, end))
			}
			shard.outbox = slices.Delete(shard.outbox, 0, len(shard.outbox))
		}
	}
	for _, process := range s.processes {
		s.updateQueues(process)
		if i := process.instance; i != nil && i.limited != nil {
			i.limited.machine.ShareCores(s.window)
		}
	}
}

func (s *simulation) getElapsed() time.Duration { return s.scheduler.Now().Sub(startTime) }

func (s *simulation) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)))
}

func (s *simulation) forkRandom() *rand.Rand {
	return rand.New(rand.NewPCG(s.random.Uint64(), s.random.Uint64()))
}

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
		_, _ = fmt.Fprintf(s.options.Log, "time=%.4f %s %s %s\n", s.getElapsed().Seconds(), source, label, message[:min(len(message), maxTracedBytes)])
	}
}
