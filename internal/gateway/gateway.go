// Package gateway is the sans-IO core of the gateway role. It checks tokens,
// finds or places each room's owner, and relays signalling. It holds no state
// that a client cannot rebuild at another gateway.
package gateway

import (
	"log/slog"
	"maps"
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/unauthenticated"
	"github.com/curvato/steadycall/protocol"
)

// Config configures a Gateway. Every field but the two functions, ExpectsData and Region is required.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Store   store.Store
	// CheckStoreMembers calls done on Loop.
	CheckStoreMembers func(done func([]store.MemberStatus))
	// IsStoreWaitingAfterColdStart reports that most store members wait, and that no running process has used the store.
	IsStoreWaitingAfterColdStart func() bool
	// Random must differ for each start of the process.
	Random  *rand.Rand
	Logger  *slog.Logger
	Keyring *protocol.Keyring
	// MaxConnections is the number of members' connections at which joins are refused.
	MaxConnections int
	// ExpectsData makes an empty store a loss, and never a first installation.
	ExpectsData bool
	// Region is empty in a cluster without regions.
	Region string
}

// Gateway is one gateway process. All its methods run on Config.Loop.
type Gateway struct {
	config   Config
	loop     *eventloop.Loop
	monitor  *liveness.Monitor
	store    *generation.Guard
	registry *registry.View
	regions  regionMap
	links    sorted.Map[string, *nodeLink]
	// knownNodes holds, by address, the nodes that are or recently were registered.
	knownNodes       sorted.Map[string, *knownNode]
	registryReadTime eventloop.Time
	// linkList caches links.ListValues for placement.
	linkList    []*nodeLink
	routes      map[string]*route
	attachments map[uint64]*Connection
	adminCalls  map[uint64]*adminCall
	fragments   fragmentCache
	// queuedReads has an entry for each room whose roster is being read, with the requests that wait for the next read.
	queuedReads map[string][]rosterCallback
	roomScanner *roster.Scanner
	// allocationTime is that of the latest allocateDataBudget.
	allocationTime eventloop.Time
	// unlinked holds the addresses that wait for their first heartbeat, and dialCount counts those of this tick.
	unlinked  []string
	dialCount int
	// isMarkingLostNode is set while a write of markLostNode is in flight.
	isMarkingLostNode bool
	// idempotencyKey is set during RunWithIdempotencyKey.
	idempotencyKey string
	// lastID numbers connections, links, attachments and admin calls. It starts
	// at random, so that a restarted gateway repeats no ID.
	lastID          uint64
	connectionCount int
	// routedCount counts the connections whose token has been accepted, and unauthenticated holds the others.
	routedCount     int
	unauthenticated unauthenticated.Set
	// sweepTime is that of the latest heartbeats to all nodes, and alertBudgetTime when the alerts sent so far are paid off.
	sweepTime, alertBudgetTime eventloop.Time
	// directoryTime is that of the latest directory request, and replyTime, on the
	// monitor's running clock, that of the latest heartbeat reply from any node.
	directoryTime eventloop.Time
	replyTime     eventloop.RunningTime
	// lookupFailureTime is when a node last could not use the store for a Locate.
	lookupFailureTime eventloop.Time
	// statusRequestTime is when the latest heartbeat that a node has answered was sent.
	statusRequestTime         eventloop.Time
	startTime, firstReplyTime eventloop.Time
	silenceTimer              *eventloop.Timer
	// silenceReportTime is the earliest time of the next report of silent owners.
	silenceReportTime eventloop.Time
	errorCounts       map[protocol.ErrorCode]uint64
	// roomOwners holds, by room, the link that has it in roomVersions.
	roomOwners map[string]*nodeLink
	// announcedOwners holds, by room, the owner that has announced a takeover within announcementLifetime.
	announcedOwners map[string]roster.Grant
	// dataKeyDigest is that of dataKeys.
	dataKeys      datakey.Set
	dataKeyDigest uint64
}

// New starts a Gateway.
func New(config Config) *Gateway {
	g := &Gateway{
		config: config, loop: config.Loop, lastID: config.Random.Uint64() >> 1,
		announcedOwners: map[string]roster.Grant{},
		routes:          map[string]*route{}, roomOwners: map[string]*nodeLink{}, attachments: map[uint64]*Connection{}, adminCalls: map[uint64]*adminCall{},
		errorCounts: map[protocol.ErrorCode]uint64{}, queuedReads: map[string][]rosterCallback{},
	}
	g.regions.distances = placement.NewDistances(config.Region)
	g.unauthenticated.Limit = max(minUnauthenticatedLimit, config.MaxConnections/4)
	g.monitor = liveness.New(g.loop, config.Network, g.checkLinks)
	g.monitor.Region = config.Region
	g.silenceTimer = g.loop.NewTimer(g.reportSilentRooms)
	g.openStore()
	g.registry = registry.Watch(g.store, config.Logger, g.handleRegistryChange)
	// A store without nodes stays unchanged, as a backup and a restore expect.
	storeclock.StartAdvancing(g.loop, g.store, func() bool { return len(g.registry.ListNodes()) > 0 })
	g.startRetiredRecordCleanup()
	g.loop.RunEvery(inactiveDialInterval, g.dialInactiveNodes)
	return g
}

// HandleEnvelope implements wire.Handler.
func (g *Gateway) HandleEnvelope(address string, envelope *wire.Envelope) {
	switch {
	case envelope.Delivery != nil:
		if envelope.Delivery.IsCapacityRefusal {
			g.errorCounts[protocol.ErrorNoCapacity]++
		}
		if link := g.links.Get(address); link != nil && envelope.Delivery.IsData() {
			link.countDelivery(envelope.Delivery)
		}
		for _, id := range envelope.Delivery.AttachmentIDs {
			if connection := g.attachments[id]; connection != nil {
				connection.handleDelivery(envelope.Delivery)
			}
		}
	case envelope.Attached != nil:
		members := g.links.Get(address).decodeSnapshot(envelope.Attached)
		if connection := g.attachments[envelope.Attached.AttachmentID]; connection != nil {
			connection.handleAttached(envelope.Attached, members)
		}
	case envelope.SnapshotPart != nil:
		g.links.Get(address).handleSnapshotPart(envelope.SnapshotPart)
	case envelope.ReleasedSnapshots != nil:
		g.links.Get(address).releaseSnapshots(envelope.ReleasedSnapshots)
	case envelope.DataKeys != nil:
		g.addDataKeys(envelope.DataKeys.Keys)
	case envelope.Replacement != nil:
		if connection := g.attachments[envelope.Replacement.AttachmentID]; connection != nil {
			connection.handleReplacement(envelope.Replacement)
		}
	case envelope.HeartbeatReply != nil:
		g.monitor.HandleReply(address, envelope.HeartbeatReply)
		g.measureDistance(address, envelope.HeartbeatReply)
		g.replyTime = g.monitor.GetRunningTime()
		if link := g.links.Get(address); link != nil {
			link.handleReply(envelope.HeartbeatReply)
		}
	case envelope.InterimReply != nil:
		g.monitor.HandleInterimReply(address, envelope.InterimReply)
	case envelope.Location != nil:
		g.notifyPreviousOwner(envelope.Location)
		g.recordAnnouncement(address, envelope.Location)
		g.handleLocation(address, envelope.Location)
	case envelope.Directory != nil:
		g.openLink(address)
		for index := range envelope.Directory.Locations {
			g.handleLocation(address, &envelope.Directory.Locations[index])
		}
	case envelope.Query != nil:
		g.relayQuery(envelope.Query)
	case envelope.Holding != nil:
		g.config.Network.Send(envelope.Holding.Relay.Resolver, envelope)
	case envelope.WitnessRequest != nil:
		g.monitor.HandleWitnessRequest(address, envelope.WitnessRequest)
	case envelope.Alert != nil:
		g.handleAlert(envelope.Alert)
	case envelope.AdminReply != nil:
		if call := g.adminCalls[envelope.AdminReply.ID]; call != nil {
			call.handleReply(*envelope.AdminReply)
		}
	}
}

// HandleDisconnect implements wire.Handler.
func (g *Gateway) HandleDisconnect(address string) {
	link := g.links.Get(address)
	if link != nil {
		link.resetID()
	}
	g.monitor.HandleDisconnect(address)
	if link != nil {
		link.updateState()
	}
}

// SetSaturated tells the nodes whether writes to clients wait for the CPU. Meanwhile they time out no member that was last connected here.
func (g *Gateway) SetSaturated(isSaturated bool) { g.monitor.IsSaturated = isSaturated }

// Status is a snapshot of a Gateway.
type Status struct {
	// IsReady means that a node answers, even one that drains, or that the whole cluster waits for an operator.
	IsReady bool
	// NodeCount counts the forwarding nodes that answer and are not draining.
	NodeCount       int
	ConnectionCount int
	// GenerationWait is empty unless joins wait after a loss of the store.
	GenerationWait string `json:",omitempty"`
	// StoreWait is empty unless the store waits for its members after a cold start.
	StoreWait string `json:",omitempty"`
	// RegionProblem describes the region settings that contradict each other, or is empty.
	RegionProblem string `json:",omitempty"`
	// LostNodes are those that do not answer and are not retired.
	LostNodes []NodeIdentity
	// ErrorCounts counts the errors that the gateway itself has sent to clients, and the owners' refusals for capacity.
	ErrorCounts map[protocol.ErrorCode]uint64
}

// GetStatus returns a snapshot.
func (g *Gateway) GetStatus() Status {
	status := Status{ConnectionCount: g.connectionCount, ErrorCounts: maps.Clone(g.errorCounts), LostNodes: g.listUnretiredLostNodes()}
	status.GenerationWait, status.RegionProblem = g.store.DescribeWait(), g.regions.problem
	for _, link := range g.linkList {
		if link.acceptsRooms() {
			status.NodeCount++
		}
	}
	g.updateReadiness(&status)
	return status
}

func (g *Gateway) allocateID() uint64 {
	g.lastID++
	return g.lastID
}
