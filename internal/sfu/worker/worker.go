// Package worker is a node's sans-IO media worker. It executes mediaplane
// commands, and binds each session's ICE, DTLS and SRTP to the forwarder. A
// Worker belongs to one event loop.
package worker

import (
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// MaxPacketSize is the largest datagram that a Worker accepts.
const MaxPacketSize = 1500

// Config configures a Worker. No callback may call back into the Worker.
type Config struct {
	Index  int
	Loop   *eventloop.Loop
	Random *rand.Rand
	Suite  secure.Suite
	// Send transmits one datagram, which is valid only during the call.
	Send func(destination ice.Endpoint, packet []byte)
	// Emit receives events as values. The driver fills in ProbeReply's ResidenceTimes and SocketOverflow.
	Emit func(event mediaplane.Event)
	// ReadBusyTime returns the time that the loop has spent not waiting.
	ReadBusyTime func() time.Duration
	// Router is needed only by a node with several workers, and by a room with several sections.
	Router Router
}

// Router distributes a node's datagrams among its workers.
type Router interface {
	// SetRoute reports what this worker expects from endpoint.
	SetRoute(endpoint ice.Endpoint, route Route)
	// SetUsername reports whether this worker has a session with a local ICE username fragment.
	SetUsername(username string, isPresent bool)
	// SendRelay queues relay as a command for another worker, in order.
	SendRelay(workerIndex int, relay mediaplane.Relay)
	// SendToLocalSections queues relay as a command for every worker of this node, in order.
	SendToLocalSections(relay mediaplane.SectionRelay)
	// SendToNodes does the same for other nodes, with one write to each. relays is valid only during the call.
	SendToNodes(relays []mediaplane.OutgoingRelay)
	// RedirectByUsername and RedirectBySource offer a datagram that belongs to no
	// session of this worker, and report whether another worker took a copy.
	RedirectByUsername(username []byte, source ice.Endpoint, packet []byte) bool
	RedirectBySource(source ice.Endpoint, packet []byte) bool
}

// Route is the traffic that a worker expects from an endpoint.
type Route uint8

// The routes.
const (
	RouteNone Route = iota
	RouteChecks
	RouteMedia
)

type singleWorkerRouter struct{}

func (singleWorkerRouter) SetRoute(ice.Endpoint, Route)                         {}
func (singleWorkerRouter) SetUsername(string, bool)                             {}
func (singleWorkerRouter) SendRelay(int, mediaplane.Relay)                      {}
func (singleWorkerRouter) SendToLocalSections(mediaplane.SectionRelay)          {}
func (singleWorkerRouter) SendToNodes([]mediaplane.OutgoingRelay)               {}
func (singleWorkerRouter) RedirectByUsername([]byte, ice.Endpoint, []byte) bool { return false }
func (singleWorkerRouter) RedirectBySource(ice.Endpoint, []byte) bool           { return false }

// Worker holds the rooms of one event loop.
type Worker struct {
	config Config
	engine *forwarder.Engine
	rooms  map[mediaplane.RoomKey]*room
	// ownedSections indexes the rooms that forward by their name without the section.
	ownedSections map[string][]*room
	// sessionsByUsername lists several sessions while two terms of a room overlap.
	sessionsByUsername map[string][]*session
	endpoints          endpointTable
	totals             mediaplane.ProbeReply
	codec              ice.Codec
	lookahead          lookahead
	receiveBuffer      []byte
	sendBuffer         []byte
	// outgoingRelays holds the batches of all rooms until relayTimer fires, at the end of the loop's pass.
	outgoingRelays []mediaplane.OutgoingRelay
	relayTimer     *eventloop.Timer
}

// New returns a Worker with no rooms.
func New(config Config) *Worker {
	if config.Router == nil {
		config.Router = singleWorkerRouter{}
	}
	engine := forwarder.NewEngine(config.Loop)
	engine.EnableShedding(config.ReadBusyTime)
	w := &Worker{
		config:             config,
		engine:             engine,
		rooms:              map[mediaplane.RoomKey]*room{},
		ownedSections:      map[string][]*room{},
		sessionsByUsername: map[string][]*session{},
		endpoints:          endpointTable{sessions: map[ice.Endpoint]*session{}},
		receiveBuffer:      make([]byte, 0, MaxPacketSize),
		sendBuffer:         make([]byte, 0, 2*MaxPacketSize),
	}
	w.relayTimer = config.Loop.NewTimer(w.flushRelays)
	return w
}

// HandleCommand executes one command, given as a value.
func (w *Worker) HandleCommand(command mediaplane.Command) {
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		if w.rooms[command.Room] == nil {
			w.rooms[command.Room] = newRoom(w, command)
		}
	case mediaplane.SpreadRoom:
		w.runOnRoom(command.Room, func(r *room) { r.setSpread(command) })
	case mediaplane.Relay:
		if r := w.rooms[command.Room]; r != nil && r.isOwner() {
			r.media.HandleRelay(command.Batch, 0)
		}
	case mediaplane.SectionRelay:
		w.handleSectionRelay(command)
	case mediaplane.SetProof:
		if r := w.rooms[command.Room]; r != nil && r.isOwner() {
			r.media.SetProof(command.Proof)
		}
	case mediaplane.PromoteRoom:
		w.runOnRoom(command.Room, (*room).promote)
	case mediaplane.CloseRoom:
		w.runOnRoom(command.Room, (*room).close)
		delete(w.rooms, command.Room)
	case mediaplane.CheckClients:
		w.runOnRoom(command.Room, (*room).checkClients)
	case mediaplane.MeasurePaths:
		w.runOnRoom(command.Room, (*room).measurePaths)
	case mediaplane.PutSession:
		w.runOnRoom(command.Key.Room, func(r *room) { r.putSession(command) })
	case mediaplane.RemoveSession:
		if s := w.findSession(command.Key); s != nil {
			s.room.removeSession(s)
		}
	case mediaplane.QueryStats:
		if s := w.findSession(command.Key); s != nil {
			w.config.Emit(mediaplane.SessionStats{Key: command.Key, RequestID: command.RequestID, Stats: s.getStats()})
		}
	case mediaplane.Probe:
		w.engine.SetEgressLimit(command.EgressLimit)
		w.engine.ExtendDeliveryTerm(command.Delivery.Lossless)
		reply := w.totals
		reply.Delivery = reply.Delivery.Merge(w.engine.GetDeliveryTimes())
		reply.WorkerIndex, reply.Sequence = w.config.Index, command.Sequence
		reply.Forwarding, reply.EgressDemand = w.engine.Counters, w.engine.GetEgressDemand()
		reply.BusyTime, reply.SheddingLevel = w.config.ReadBusyTime(), w.engine.UpdateShedding()
		w.config.Emit(reply)
	}
}

func (w *Worker) handleSectionRelay(relay mediaplane.SectionRelay) {
	for _, r := range w.ownedSections[relay.Room] {
		clockOffset, isKnown := r.spread.Topology.ClockOffsets[relay.Incarnation]
		if isKnown && r.section != relay.Batch.Source.Section {
			r.media.HandleRelay(relay.Batch, clockOffset)
		}
	}
}

func (w *Worker) queueRelay(relay mediaplane.OutgoingRelay) {
	w.totals.RelayBytesOut += uint64(len(relay.Addresses) * relay.Batch.EstimateSize())
	w.outgoingRelays = append(w.outgoingRelays, relay)
	w.relayTimer.SetAfter(0)
}

func (w *Worker) flushRelays() {
	w.config.Router.SendToNodes(w.outgoingRelays)
	clear(w.outgoingRelays)
	w.outgoingRelays = w.outgoingRelays[:0]
}

// Close ends every term, which frees handshakes in progress.
func (w *Worker) Close() {
	for _, r := range w.rooms {
		r.close()
	}
	clear(w.rooms)
}

func (w *Worker) runOnRoom(key mediaplane.RoomKey, action func(*room)) {
	if r := w.rooms[key]; r != nil {
		action(r)
	}
}

func (w *Worker) findSession(key mediaplane.SessionKey) *session {
	if r := w.rooms[key.Room]; r != nil {
		if s := r.sessionsByMember[key.MemberID]; s != nil && s.description.Key == key {
			return s
		}
	}
	return nil
}

func (w *Worker) sendDatagram(destination ice.Endpoint, packet []byte) {
	w.totals.PacketsOut++
	w.totals.BytesOut += uint64(len(packet))
	w.config.Send(destination, packet)
}

// GetPacketCount returns the number of datagrams received and sent.
func (w *Worker) GetPacketCount() uint64 { return w.totals.PacketsIn + w.totals.PacketsOut }
