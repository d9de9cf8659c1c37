package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/hugepage"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/sdk/wsdialer"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/secure"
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
	config     generatorConfig
	httpClient *http.Client
	loops      []*generatorLoop
	stop       context.CancelFunc
	running    sync.WaitGroup
}

// generatorLoop is one thread of a generator.
type generatorLoop struct {
	runner *udp.Runner
	crypto secure.Suite
	pool   netem.BufferPool
	lag    lagMonitor
	hosts  []*host

	start           eventloop.Time
	mediaActivity   activity
	audioActivity   activity
	receivedPackets int
	sentPackets     int
	// dialError is the latest failure of a signalling connection.
	dialError error
}

// host is the real network of one participant.
type host struct {
	member      *scenario.Participant
	loop        *generatorLoop
	config      *generatorConfig
	socket      *udp.Socket
	participant *harness.Participant
	err         error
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
	g := &generator{config: config, httpClient: config.network.newHTTPClient(), stop: stop}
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

// listPresenters returns the cameras of large rooms that have few. They get loops of their own: an audience
// receives each frame at one instant, which would delay their packets as a queue on their uplinks does.
func listPresenters(rooms []*scenario.Room) (presenters []*scenario.Participant) {
	const minViewersPerCamera = 8
	for _, room := range rooms {
		cameras := slices.DeleteFunc(slices.Clone(room.Members), func(member *scenario.Participant) bool { return !member.HasCamera })
		if room.Size > participantsPerLoop && len(room.Members) >= minViewersPerCamera*len(cameras) {
			presenters = append(presenters, cameras...)
		}
	}
	return presenters
}

func chooseLoopCount(rooms []*scenario.Room) int {
	weight := 0
	for _, room := range rooms {
		if room.IsSignallingOnly {
			weight += room.Size
		} else {
			weight += room.Size * mediaWeight
		}
	}
	return min(weight/(participantsPerLoop*mediaWeight)+1, max(1, runtime.GOMAXPROCS(0)*3/4))
}

// runOnHosts calls action for each host, on its loop, and waits. A loop stops at its first error.
func (g *generator) runOnHosts(action func(*host) error) error {
	return g.runOnLoops(func(loop *generatorLoop) error {
		for _, host := range loop.hosts {
			if err := action(host); err != nil {
				return err
			}
		}
		return nil
	})
}

func (g *generator) runOnLoops(action func(*generatorLoop) error) error {
	results := make(chan error, len(g.loops))
	for _, loop := range g.loops {
		loop.runner.Post(func() { results <- action(loop) })
	}
	var firstError error
	for range g.loops {
		if err := <-results; firstError == nil {
			firstError = err
		}
	}
	return firstError
}

// visitLoops calls visit on one loop after the other, so that it may share variables.
func (g *generator) visitLoops(visit func(*generatorLoop)) {
	done := make(chan struct{})
	for _, loop := range g.loops {
		loop.runner.Post(func() {
			visit(loop)
			done <- struct{}{}
		})
		<-done
	}
}

// schedule creates the participants, which join at their planned times after start.
func (g *generator) schedule(start eventloop.Time) error {
	return errors.Join(
		g.runOnHosts(func(h *host) (err error) {
			dialer := &wsdialer.Dialer{
				URLs: g.config.signallingURLs, FirstIndex: h.member.Index, Post: h.loop.runner.Post, HTTPClient: g.httpClient,
				HandleError: func(err error) { h.loop.dialError = err },
			}
			h.loop.start = start
			config := harness.ParticipantConfig{
				Environment: sdk.Environment{Loop: h.loop.runner.Loop, Dialer: dialer, Socket: h, Crypto: h.loop.crypto},
				Start:       start, Plan: g.config.plan, Member: h.member, Keyring: g.config.keyring, Pool: &h.loop.pool, DeliveryWindow: deliveryWindow,
				ChangeAddress: func() { h.err = errors.Join(h.err, h.openSocket()) },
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

// finish ends every participant and returns the records.
func (g *generator) finish() ([]*checker.Record, error) {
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

// openSocket binds a new port before it releases the previous one.
func (h *host) openSocket() error {
	if h.member.Room.IsSignallingOnly {
		return nil
	}
	socket, err := h.loop.runner.Listen(udp.Config{Address: netip.AddrPortFrom(h.config.localAddress, 0), BufferSize: socketBufferSize}, h.handleDatagram)
	if err != nil {
		return fmt.Errorf("open the media socket of participant %d: %w", h.member.Index, err)
	}
	if h.socket != nil {
		h.socket.Close()
	}
	h.socket = socket
	return nil
}

func (h *host) handleDatagram(source netip.AddrPort, payload []byte) {
	if h.participant == nil {
		return
	}
	now := h.loop.runner.Loop.Now()
	h.loop.receivedPackets++
	if h.config.recordsSilences {
		h.loop.recordActivity(source, payload, h.config.plan.Duration)
	}
	switch node := h.config.network.nodes[source]; {
	case node == nil:
		h.participant.HandleDatagram(source, payload)
	case node.outbound.isBlocked.Load():
		h.participant.HandleBlockedDatagram(payload)
	default:
		delay, isDropped := node.egress.admitPacket(now, netem.GetIPPacketSize(source, len(payload)))
		h.participant.HandleEgressDatagram(source, payload, delay, isDropped)
	}
}

// SendDatagram implements sdk.Socket.
func (h *host) SendDatagram(destination netip.AddrPort, payload []byte) {
	if node := h.config.network.nodes[destination]; node == nil || !node.inbound.isBlocked.Load() {
		h.loop.sentPackets++
		h.socket.Send(destination, payload)
	}
}
