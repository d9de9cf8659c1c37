package control

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"

	"github.com/curvato/steadycall/internal/cluster/calls"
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
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/lookup"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/move"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/section"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/sfu/spread"
	"github.com/curvato/steadycall/internal/sfu/storeaccess"
)

// Config configures a Node.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Store   store.Store
	Workers mediaplane.Workers
	// Random supplies ICE passwords, so it must be a CSPRNG in
	// production. It must differ for each start of the process.
	Random *rand.Rand
	Logger *slog.Logger
	// Name is the operator's name for the node.
	Name string
	// Address is the advertised cluster address. It is unique in the cluster.
	Address string
	// Zone is the failure zone. A standby is in another zone whenever one exists.
	Zone string
	// Region is empty in a cluster without regions.
	Region     string
	Candidates []mediaplane.Candidate
	// RelayAddress is where other nodes reach the media port.
	RelayAddress netip.AddrPort
	// Fingerprint is that of the DTLS certificate: "sha-256 AB:CD:...".
	Fingerprint string
	// ExpectsData makes an empty store a loss, and never a first installation.
	ExpectsData bool
	// MaxParticipants is the admission limit; 0 derives it from the worker count.
	MaxParticipants int
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
	// SectionSize, if a test sets it, spreads every larger room over sections of that size.
	SectionSize int
	// DataRates is the cluster's budget for data messages.
	DataRates datalog.Rates
	// DataKey encrypts those messages in the store.
	DataKey datakey.Key
	// PostRoomEvent, if it is set, makes one attempt to deliver an event of a room
	// that this node owns, and later calls done on Loop.
	PostRoomEvent func(event outbox.Event, done func(isRetryable bool, err error))
	// HandleSurge, if it is set, is called when a takeover or a burst of joins is about to add many sessions.
	HandleSurge func()
}

// maintenanceInterval paces the work that no event triggers: load measurement,
// the choice of peers, standby health and drains.
const maintenanceInterval = scheduler.MeasurementInterval

// Node is the control plane of one process. All its methods run on Config.Loop.
type Node struct {
	config Config
	loop   *eventloop.Loop
	logger *slog.Logger
	// self is the node's record in the registry.
	self        registry.Node
	store       *storeaccess.Access
	monitor     *liveness.Monitor
	clock       *storeclock.Reader
	registry    *registry.View
	retirements *registry.Retirements
	distances   *placement.Distances
	workers     *scheduler.Pool
	cluster     *detector.Cluster
	mediaPath   *detector.MediaPath
	peers       *replication.Peers
	payloads    *replication.Payloads
	dataKeys    *datakey.Keeper
	restarts    *scheduler.RestartQueue[*session.Session]
	bursts      scheduler.BurstMeter
	moves       *move.Planner

	rooms        sorted.Map[string, *ownedRoom]
	standbyRooms sorted.Map[string, *standbyRoom]
	ownerWatches sorted.Map[string, *ownerWatch]
	gateways     *gatewaylink.Links
	lookups      *lookup.Service
	renewer      *lookup.Renewer
	scanner      *cleanup.Scanner
	archive      *generation.Archive
	history      *calls.History
	dismissals   dismissals
	idleClaims   claimQueue
	pathProbes   pathProbes
	rosters      *room.Service
	sections     *section.Service
	spread       *spread.Service
	// These are the sums over rooms. replicatedCount is reservedCount for those with a standby.
	participantCount, audioOnlyCount, reservedCount, hintedCount, replicatedCount int
	growth                                                                        placement.GrowthForecast
	capacities                                                                    placement.CapacityHistory

	startTime        eventloop.Time
	maintenanceTimer *eventloop.Timer
	// gatewayLossTime is when no gateway last reached this node, and servedTime when it was
	// last not alone in that. Both are on the monitor's running clock.
	gatewayLossTime, servedTime eventloop.RunningTime
	// gatewayTime is when a gateway last did, on that clock, or 0.
	gatewayTime eventloop.RunningTime
	// hasRegistered means that the store has had the record of self. Before that, the node claims no room.
	isRegistering, hasRegistered bool
	// unlistedPeers holds, by address, the latest heartbeat of nodes that have registered since the store failed.
	unlistedPeers sorted.Map[string, unlistedPeer]
	// isExiting means that the node has announced its exit.
	isExiting bool
	takeovers takeoverLog
	// unreliableUntil ends the detector.UnreliablePeriod after this node last lost a room unplanned.
	unreliableUntil eventloop.Time
	refusalCount    uint64
	// regionProblem is the latest error of registry.CheckRegions, or empty.
	regionProblem string
	// regionReplyTimes holds, for each region with a node that is not retired, its latest reply or when it became known.
	regionReplyTimes map[string]eventloop.RunningTime
}

// New starts a Node, which registers itself in the store.
func New(config Config) *Node {
	n := &Node{
		config: config, loop: config.Loop, logger: config.Logger, distances: placement.NewDistances(config.Region),
		startTime: config.Loop.Now(),
		self: registry.Node{
			Name: config.Name, Address: config.Address, Zone: config.Zone, Region: config.Region,
			Incarnation: config.Random.Uint64() | 1, Candidates: config.Candidates,
		},
	}
	n.monitor = liveness.New(n.loop, config.Network, n.handleTick)
	n.gateways = gatewaylink.New(gatewaylink.Config{Loop: n.loop, Monitor: n.monitor, Network: config.Network})
	n.openStore()
	n.clock = storeclock.NewReader(n.loop, n.store.Guard)
	n.clock.Start()
	n.retirements = registry.NewRetirements(n.loop, n.store, n.handleRetirement)
	n.startReplication()
	n.dataKeys = datakey.NewKeeper(n.loop, n.store.Guard, n.logger, config.DataKey)
	n.history = calls.NewHistory(n.loop, n.logger)
	n.rosters = room.NewService(room.Config{
		Node: calls.Node{Name: config.Name, Region: config.Region}, History: n.history,
		Loop: n.loop, GetRunningTime: n.monitor.GetRunningTime, Gateways: n.gateways, NewGrant: n.newGrant,
		Clock: n.clock, GetGeneration: n.store.GetOpenRecord, IsStoreFailing: n.store.IsFailing,
		IsStoreRecovering: func() bool { return n.store.IsRecovering() || n.monitor.IsStalling() },
		IsRegionCutOff:    n.isRegionCutOff, GetPartitionAge: n.getPartitionAge,
		SettleOutage: func() { n.creditOutage(0) }, TrackRetirement: n.trackRetirement, SendDismissal: n.sendDismissal,
		DataRates: config.DataRates, DataKeys: &n.dataKeys.Keyring, GetMirror: n.payloads.GetMirror, PostEvent: config.PostRoomEvent,
	})
	n.mediaPath = detector.NewMediaPath(n.loop, n.monitor.GetRunningTime, n.logger)
	n.startScheduler()
	n.registry = registry.WatchCell(n.store, n.logger, config.Address, n.handleRegistryChange)
	n.cluster = &detector.Cluster{
		Loop: n.loop, Monitor: n.monitor, Network: config.Network, Registry: n.registry, Random: config.Random,
		Region: config.Region, Zone: config.Zone, ListGateways: n.gateways.Describe,
	}
	n.startPlanner()
	n.sections = section.NewService(section.Config{
		Loop: n.loop, Random: config.Random, Candidates: config.Candidates, Fingerprint: config.Fingerprint,
		Workers: n.workers, Restarts: n.restarts, HandleBacklog: n.handleSurge,
		RecordStart: func() { n.bursts.RecordStart(n.loop.Now(), config.Workers.GetCount()) },
		Monitor:     n.monitor, Cluster: n.cluster, MediaPath: n.mediaPath, GetDrainTime: n.moves.GetDrainTime,
		GetSuspicionTime: func() eventloop.RunningTime { return n.renewer.GetSuspicionTime() },
		Store:            n.store.GetUnguarded(), IsStoreFailing: n.store.IsFailing,
	})
	n.maintenanceTimer = n.loop.RunAfter(maintenanceInterval, n.runMaintenance)
	n.startSpread()
	n.startLookups()
	return n
}

func (n *Node) runMaintenance() {
	n.maintenanceTimer.SetAt(n.loop.Now().Add(maintenanceInterval / 2).RoundUp(maintenanceInterval))
	n.workers.MeasureLoad(n.getOccupancy())
	n.capacities.AddSample(n.loop.Now(), n.getResources().GetRoomCapacity().Count)
	n.updateWatches()
	n.checkGateways()
	n.store.CheckIsolation()
	n.moveUnservedRooms()
	n.checkMediaPath()
	n.renewIfPartitioned()
	n.peers.UpdateCutOffPeers()
	n.spread.Prober.ProbePeers(n.monitor.ListPeers())
	for _, room := range n.rooms.ListValues() {
		room.standbys.CheckStandbys()
		room.roster.AdvanceEnforcement()
		room.repairPaths()
		room.mover.Advance()
		room.media.CheckSupersession()
		room.media.ReclaimClients()
	}
	n.idleClaims.startClaims()
	n.moves.Advance()
}

func (n *Node) send(address string, envelope *wire.Envelope) {
	n.config.Network.Send(address, envelope)
}

func (n *Node) newGrant(epoch profile.Epoch) roster.Grant {
	return roster.Grant{Address: n.self.Address, Incarnation: n.self.Incarnation, Epoch: epoch}
}

func (n *Node) getRoom(name string, epoch profile.Epoch) *ownedRoom {
	if room := n.rooms.Get(name); room != nil && room.key.Epoch == epoch {
		return room
	}
	return nil
}

func (n *Node) getSessionMember(key mediaplane.SessionKey) *section.Member {
	if room := n.getRoom(key.Room.Name, key.Room.Epoch); room != nil {
		return room.media.GetSessionMember(key)
	}
	return nil
}

func (n *Node) getStandbyRoom(key mediaplane.RoomKey) *standbyRoom {
	if standby := n.standbyRooms.Get(key.Name); standby != nil && standby.key == key {
		return standby
	}
	return nil
}

func (n *Node) getStandbyLink(name string, epoch profile.Epoch) *replication.Link {
	if room := n.rooms.Get(name); room != nil {
		return room.standbys.GetLink(epoch)
	}
	return nil
}

// getKnownOwner returns the owner of a room that this node owns or stands by for, and otherwise zero.
func (n *Node) getKnownOwner(name string) roster.Grant {
	if room := n.rooms.Get(name); room != nil {
		return n.newGrant(room.key.Epoch)
	}
	if standby := n.standbyRooms.Get(name); standby != nil {
		return standby.owner
	}
	return roster.Grant{}
}

func (n *Node) isRoomHeld(name string) bool { return n.getKnownOwner(name).Address != "" }

// yieldRoom ends this node's role in a room if owner supersedes it.
func (n *Node) yieldRoom(name string, owner roster.Grant) {
	if room := n.rooms.Get(name); room != nil && owner.Epoch > room.key.Epoch {
		room.handleLaterOwner(owner)
	}
	if standby := n.standbyRooms.Get(name); standby != nil && owner.Epoch > standby.owner.Epoch {
		standby.close()
	}
}

// handleTick runs every liveness.TickInterval.
func (n *Node) handleTick() {
	n.checkOwners()
	n.checkSizeLimits()
	for _, r := range n.rooms.ListValues() {
		r.sections.RunTick()
		r.media.UpdateBeaconProof()
	}
}

// recordInput notes a message from the process at address.
func (n *Node) recordInput(address string) {
	peer := n.monitor.GetPeer(address)
	if peer != nil {
		peer.InputTime = n.loop.Now()
	}
	n.sections.RecordInput(peer == nil && n.gateways.Get(address) != nil)
}
