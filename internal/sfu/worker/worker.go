// Package worker is a node's sans-IO media worker. It executes mediaplane
// commands, and binds each session's ICE, DTLS and SRTP to the forwarder. A
// Worker belongs to one event loop.
package worker

import (
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/pacer"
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
	// Router is needed only by a node with several workers.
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
func (singleWorkerRouter) RedirectByUsername([]byte, ice.Endpoint, []byte) bool { return false }
func (singleWorkerRouter) RedirectBySource(ice.Endpoint, []byte) bool           { return false }

// Worker holds the rooms of one event loop.
type Worker struct {
	config Config
	engine *forwarder.Engine
	rooms  map[mediaplane.RoomKey]*room
	// sessionsByUsername lists several sessions while two terms of a room overlap.
	sessionsByUsername map[string][]*session
	isMeasured         map[*session]bool
	endpoints          endpointTable
	totals             mediaplane.ProbeReply
	codec              ice.Codec
	lookahead          lookahead
	receiveBuffer      []byte
	sendBuffer         []byte
	relay              relayState
	strayPacer         pacer.Pacer
	// sampleTime and sampleCount are those of the latest QualitySampled.
	sampleTime  eventloop.Time
	sampleCount int
}

// New returns a Worker with no rooms.
func New(config Config) *Worker {
	if config.Router == nil {
		config.Router = singleWorkerRouter{}
	}
	engine := forwarder.NewEngine(config.Loop)
	engine.EnableShedding(config.ReadBusyTime)
	return &Worker{
		config:             config,
		engine:             engine,
		rooms:              map[mediaplane.RoomKey]*room{},
		sessionsByUsername: map[string][]*session{},
		isMeasured:         map[*session]bool{},
		endpoints:          endpointTable{sessions: map[ice.Endpoint]*session{}},
		receiveBuffer:      make([]byte, 0, MaxPacketSize),
		sendBuffer:         make([]byte, 0, 2*MaxPacketSize),
	}
}

// HandleCommand executes one command, given as a value.
func (w *Worker) HandleCommand(command mediaplane.Command) {
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		if w.rooms[command.Room] == nil {
			w.rooms[command.Room] = newRoom(w, command)
		}
	case mediaplane.SpreadRoom:
		w.runOnRoom(command.Room, func(r *room) { r.setWorkers(command.WorkerIndexes) })
	case mediaplane.Relay:
		if r := w.rooms[command.Room]; r != nil && r.isOwner() {
			r.media.HandleRelay(command.SourceIndex, command.Batch)
		}
	case mediaplane.SetSections:
		w.runOnRoom(command.Room, func(r *room) { r.setSections(command.Topology) })
	case mediaplane.ListenForRelayProbes:
		w.relay.probeRoute = &command.Route
	case mediaplane.SendRelayProbe:
		w.sendRelayProbe(command)
	case mediaplane.PromoteRoom:
		w.runOnRoom(command.Room, func(r *room) { r.promote(command.HasPreviousOwnerExited) })
	case mediaplane.SetProof:
		if r := w.rooms[command.Room]; r != nil && r.isOwner() {
			r.media.SetProof(command.Proof)
		}
	case mediaplane.StopVideo:
		if r := w.rooms[command.Room]; r != nil && r.isOwner() {
			r.media.StopVideo()
		}
	case mediaplane.CloseRoom:
		w.runOnRoom(command.Room, (*room).close)
		delete(w.rooms, command.Room)
	case mediaplane.CheckClients:
		w.runOnRoom(command.Room, (*room).checkClients)
	case mediaplane.PutSession:
		w.runOnRoom(command.Key.Room, func(r *room) { r.putSession(command) })
	case mediaplane.RemoveSession:
		if s := w.findSession(command.Key); s != nil {
			s.room.removeSession(s)
		}
	case mediaplane.MeasurePath:
		w.measurePath(command.Key)
	case mediaplane.StrayAudio:
		w.handleStrayAudio(command)
	case mediaplane.QueryStats:
		if s := w.findSession(command.Key); s != nil {
			w.config.Emit(mediaplane.SessionStats{Key: command.Key, RequestID: command.RequestID, Stats: s.getStats()})
		}
	case mediaplane.Probe:
		w.emitSamplesIfDue()
		w.engine.SetEgressShare(command.EgressShare)
		reply := w.totals
		reply.WorkerIndex, reply.Sequence = w.config.Index, command.Sequence
		reply.Forwarding, reply.LosslessTime = w.engine.Counters, w.engine.ExchangeLosslessTime(command.LosslessTime)
		reply.LargePacketTimes = w.engine.GetLargePacketTimes()
		if command.EgressShare.ReceiverLimit > 0 {
			reply.EgressDemands = w.engine.ListEgressDemands()
		}
		reply.BusyTime, reply.SheddingLevel = w.config.ReadBusyTime(), w.engine.UpdateShedding()
		reply.Backlog = w.engine.GetBacklog()
		w.config.Emit(reply)
	}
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
func (w *Worker) GetPacketCount() uint64 {
	return w.totals.PacketsIn + w.totals.PacketsOut + w.relay.packetCount
}
