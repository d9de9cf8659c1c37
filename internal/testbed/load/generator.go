package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/hugepage"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/udp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// loopTick batches a loop's timers and system calls. It adds up to this much to each emulated delay.
	loopTick = time.Millisecond
	// receiveInterval is between two polls of a loop's sockets. A packet enters its link as of its
	// kernel timestamp, so this delays only links that are shorter than the interval.
	receiveInterval = 3500 * time.Microsecond
	// deliveryWindow covers a node's burst on a fast link. It adds up to this much to a frame's measured delay.
	deliveryWindow = 4 * time.Millisecond
	// participantsPerLoop fills about a third of a core. Fuller loops batch better, but fall behind sooner.
	participantsPerLoop = 40
	// mediaWeight is the cost of a participant with media, in signalling-only participants.
	mediaWeight = 200
	// gcPercent spends memory on fewer collections, each of which delays the loops.
	gcPercent = 400
	// heapBytesPerParticipant includes the growth that gcPercent allows.
	heapBytesPerParticipant = 4 << 20
	// socketBufferSize holds a downlink of 20 Mbps during maxLag.
	socketBufferSize = 1 << 20
)

// generatorConfig describes the servers as clients see them.
type generatorConfig struct {
	plan           *scenario.Plan
	rooms          []*scenario.Room
	signallingURLs []string
	keyring        *protocol.Keyring
	// localAddress is the address to which media sockets bind.
	localAddress netip.Addr
	network      *serverNetwork
	loopCount    int
	// recordsSilences is for faults that the generator does not inject itself.
	recordsSilences bool
	// newClient is nil for the Go SDK.
	newClient ClientFactory
}

// generator runs the participants of a shard on real sockets.
type generator struct {
	config  generatorConfig
	loops   []*generatorLoop
	stop    context.CancelFunc
	running sync.WaitGroup
}

// startGenerator starts the event loops and opens the media sockets.
func startGenerator(config generatorConfig) (*generator, error) {
	var members []*scenario.Participant
	for _, room := range config.rooms {
		members = append(members, room.Members...)
	}
	if err := checkFileLimit(config.rooms); err != nil {
		return nil, err
	}
	if config.loopCount == 0 {
		config.loopCount = chooseLoopCount(config.rooms)
	}
	debug.SetGCPercent(gcPercent)
	hugepage.ReserveHeap(min(uint64(len(members))*heapBytesPerParticipant, hugepage.MaxServerBytes))
	certificate, err := dtls.NewCertificate()
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	g := &generator{config: config, stop: stop}
	presenters := listPresenters(config.rooms)
	presenterLoopCount := (len(presenters) + participantsPerLoop - 1) / participantsPerLoop
	for range config.loopCount + presenterLoopCount {
		runner, err := udp.NewRunner(loopTick)
		if err != nil {
			g.close()
			return nil, err
		}
		runner.SetReceiveInterval(receiveInterval)
		g.loops = append(g.loops, &generatorLoop{runner: runner, crypto: dtls.NewSuite(certificate, runner.Post), mediaActivity: activity{}, audioActivity: activity{}})
		g.running.Go(func() { runner.Run(ctx) })
	}
	for index, member := range members {
		loop := g.loops[index%config.loopCount]
		if presenterIndex := slices.Index(presenters, member); presenterIndex >= 0 {
			loop = g.loops[config.loopCount+presenterIndex%presenterLoopCount]
		}
		loop.hosts = append(loop.hosts, &host{member: member, loop: loop, config: &g.config})
	}
	if err := g.runOnHosts((*host).openSocket); err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

// scheduleParticipants creates the participants, which join at their planned times after start.
func (g *generator) scheduleParticipants(start eventloop.Time) error {
	return errors.Join(
		g.runOnHosts(func(h *host) (err error) {
			h.loop.start = start
			dialer := h.newDialer()
			config := harness.ParticipantConfig{
				Environment: sdk.Environment{Loop: h.loop.runner.Loop, Dialer: dialer, GatewayCount: len(dialer.URLs), Socket: h, Crypto: h.loop.crypto},
				Start:       start, Plan: g.config.plan, Member: h.member, Keyring: g.config.keyring, Pool: &h.loop.pool, DeliveryWindow: deliveryWindow,
			}
			if g.config.newClient != nil {
				config.NewClient = func(environment sdk.Environment, clientConfig sdk.Config) synthetic.Client {
					return g.config.newClient(h.member, h.loop.runner.Post, environment, clientConfig)
				}
			}
			h.participant, err = harness.NewParticipant(config)
			return err
		}),
		g.runOnLoops(func(loop *generatorLoop) error {
			loop.lag.start(loop.runner.Loop, start, start.Add(g.config.plan.Duration))
			return nil
		}),
	)
}

// finishParticipants ends every participant and returns the records.
func (g *generator) finishParticipants() ([]*checker.Record, error) {
	var mutex sync.Mutex
	var records []*checker.Record
	err := g.runOnHosts(func(h *host) error {
		record := h.participant.Finish()
		h.participant = nil
		mutex.Lock()
		defer mutex.Unlock()
		records = append(records, record)
		return h.err
	})
	return records, err
}

// getDialError returns a failure of a signalling connection, if there was one.
func (g *generator) getDialError() error {
	return g.runOnLoops(func(loop *generatorLoop) error { return loop.dialError })
}

func (g *generator) close() {
	_ = g.runOnHosts(func(h *host) error {
		if h.socket != nil {
			h.socket.Close()
		}
		return nil
	})
	g.stop()
	g.running.Wait()
}

func (g *generator) getEarliestStart() eventloop.Time {
	return eventloop.ReadClock().Add(setupTime + time.Duration(len(g.loops[0].hosts))*setupTimePerParticipant)
}

// runPlan executes the plan from start to its end.
func (g *generator) runPlan(ctx context.Context, start eventloop.Time, readRosters rosterReader) (*Result, error) {
	if err := g.scheduleParticipants(start); err != nil {
		return nil, err
	}
	getCalls := g.startRequests(ctx, start)
	err := sleepUntil(ctx, start.Add(g.config.plan.Duration))
	result := &Result{APICalls: getCalls()}
	if err == nil {
		result.FinalRosters, err = readRosters(ctx, g.config.rooms, func() time.Duration { return eventloop.ReadClock().Sub(start) })
	}
	var finishError error
	result.Records, finishError = g.finishParticipants()
	result.Lag = g.collectLag()
	return result, cmp.Or(err, finishError, g.checkReachable(result.Records))
}

// checkReachable returns an error if no gateway ever answered, since such a run would break no promise.
func (g *generator) checkReachable(records []*checker.Record) error {
	for _, record := range records {
		if record.History.MemberID != 0 || record.History.RefusalCount > 0 {
			return nil
		}
	}
	if err := g.getDialError(); err != nil {
		return fmt.Errorf("no participant reached a gateway: %w", err)
	}
	return nil
}

// Creating the participants takes at most setupTime, and setupTimePerParticipant for each of a loop's.
const (
	setupTime               = 100 * time.Millisecond
	setupTimePerParticipant = 300 * time.Microsecond
)
