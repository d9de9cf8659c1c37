package control

import (
	"log/slog"
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/lookup"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/session"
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
	Zone       string
	Candidates []mediaplane.Candidate
	// Fingerprint is that of the DTLS certificate: "sha-256 AB:CD:...".
	Fingerprint string
	// MaxParticipants is the admission limit; 0 derives it from the worker count.
	MaxParticipants int
	// SectionSize is the number of members after which a room spans a further node; 0 derives it.
	SectionSize int
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
	// Webhooks, if it is set, delivers the events of the rooms that this node owns.
	Webhooks *room.Webhooks
	// HandleSurge, if it is set, is called when a takeover or a burst of joins is about to add many sessions.
	HandleSurge func()
}

// Node is the control plane of one process. All its methods run on Config.Loop.
type Node struct {
	// Responder is for the driver, which calls it for each heartbeat and each worker's ProbeReply.
	Responder *liveness.Responder

	config Config
	loop   *eventloop.Loop
	logger *slog.Logger
	// self is the node's record in the registry.
	self     registry.Node
	store    *observedStore
	monitor  *liveness.Monitor
	registry *registry.View
	workers  *scheduler.Pool
	peers    *replication.PeerSet
	restarts *session.RestartQueue
	starts   *scheduler.StartQueue
	// inboundSilence watches all datagrams, and outboundSilence only those that acknowledge the node's own.
	inboundSilence  detector.MediaSilence
	outboundSilence detector.OutboundSilence
	sharedLoss      detector.SharedLoss
	peerLoss        detector.PeerLoss
	comparison      detector.Comparison
	reachability    detector.Reachability
	quarantine      detector.Quarantine

	rooms        sorted.Map[string, *ownedRoom]
	standbyRooms sorted.Map[string, *standbyRoom]
	ownerWatches sorted.Map[string, *ownerWatch]
	gateways     *gatewaylink.Set
	resolver     *lookup.Resolver
	archive      *restoration.Archive
	// participantCount, reservedCount and hintedCount are the sums over rooms.
	participantCount, reservedCount, hintedCount int
	growth                                       placement.GrowthForecast

	maintenanceTimer *eventloop.Timer
	// receiveTime is that of the latest message from any process, on the monitor's running clock.
	receiveTime eventloop.Time
	// inputTime is the same on the loop's clock.
	inputTime eventloop.Time

	isRegistering bool
	drain         *drain
	histograms    *quality.Histograms
	takeovers     takeoverLog
	// takeoverTime is that of the latest unplanned takeover.
	takeoverTime eventloop.Time
	relocations  relocations
	// unreliableUntil ends the unreliablePeriod after this node last lost a room unplanned.
	unreliableUntil eventloop.Time
	refusalCount    uint64
	rejoinCount     uint64
}

// New starts a Node, which registers itself in the store.
func New(config Config) *Node {
	n := &Node{
		histograms: quality.NewHistograms(),
		Responder:  liveness.NewResponder(config.Workers.GetCount()),
		config:     config, loop: config.Loop, logger: config.Logger,
		self: registry.Node{
			Name: config.Name, Address: config.Address, Zone: config.Zone,
			Incarnation: config.Random.Uint64() | 1, Candidates: config.Candidates,
		},
	}
	n.monitor = liveness.New(n.loop, config.Network, n.runTick)
	n.openStore()
	n.gateways = gatewaylink.NewSet(n.loop, n.monitor)
	n.resolver = lookup.NewResolver(lookup.Config{
		Loop: n.loop, Network: config.Network, Store: n.store, Monitor: n.monitor, Logger: n.logger, Self: n.self,
	}, lookupHost{n})
	n.workers = scheduler.NewPool(scheduler.Config{
		Loop: n.loop, Workers: config.Workers, Responder: n.Responder,
		MaxParticipants: config.MaxParticipants, EgressLimit: config.EgressLimit, HandleSurge: config.HandleSurge,
	})
	n.restarts, n.starts = session.NewRestartQueue(n.loop, config.Workers.GetCount()), scheduler.NewStartQueue(n.workers)
	n.peers = replication.NewPeerSet(n.self, n.monitor)
	n.registry = registry.WatchCell(n.store, n.logger, config.Address, n.handleRegistryChange)
	n.maintenanceTimer = n.loop.RunAfter(scheduler.MaintenanceInterval, n.runMaintenance)
	scanner := &cleanup.Scanner{
		Loop: n.loop, Store: n.store, Registry: n.registry, Logger: n.logger, AdoptRoom: n.adoptRoom,
	}
	scanner.StartScans()
	n.publishState()
	return n
}

// runTick runs every liveness.TickInterval.
func (n *Node) runTick() {
	for _, watch := range n.ownerWatches.ListValues() {
		watch.checkOwner()
	}
	for _, r := range n.rooms.ListValues() {
		r.updateProof()
	}
	if n.rooms.GetCount() > 0 {
		// Their replies lead to publishState.
		n.workers.SendProbes()
	} else {
		n.publishState()
	}
}

// publishState updates what the node's heartbeat replies say.
func (n *Node) publishState() {
	state := liveness.NodeState{Reply: wire.HeartbeatReply{
		Incarnation: n.self.Incarnation, IsOffLoop: true, Load: n.getLoad(),
		Store: n.store.GetStatus(), HasUnwrittenCopies: n.archive.HasUnwrittenCopies(),
	}}
	for _, link := range n.gateways.ListLinks() {
		if link.IsBroken {
			state.BrokenLinkIDs = append(state.BrokenLinkIDs, link.ID)
		} else {
			state.GatewayAddresses = append(state.GatewayAddresses, link.Address)
		}
	}
	n.Responder.Publish(n.loop.Now(), state)
}

// runMaintenance does the work that no event triggers.
func (n *Node) runMaintenance() {
	n.maintenanceTimer.SetAt(n.loop.Now().Add(scheduler.MaintenanceInterval / 2).RoundUp(scheduler.MaintenanceInterval))
	n.workers.MeasureLoad(n.participantCount)
	n.updateWatches()
	n.gateways.CheckLinks(n.store.hasRecentlyFailed(), n.sendDirectory)
	n.measureRequestedPaths()
	n.updateQuarantine()
	for _, room := range n.rooms.ListValues() {
		room.checkStandbys()
		room.advanceMove()
		room.redirectIfSuperseded()
		if room.spread != nil {
			room.spread.runMaintenance()
		}
	}
	switch {
	case n.drain != nil:
		n.drain.moveRooms()
	case n.quarantine.GetCause() != "":
		n.evacuateRooms()
	default:
		n.relocateSection()
		n.moveExcessRoom()
		n.rebalanceStandbys()
	}
}

// hasNoClusterInput reports whether no message has arrived from any process for longer than the heartbeats allow.
func (n *Node) hasNoClusterInput() bool {
	return n.monitor.GetRunningTime().Sub(n.receiveTime) > replication.StandbyTimeout/2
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

func (n *Node) findSessionMember(key mediaplane.SessionKey) *member {
	if room := n.getRoom(key.Room.Name, key.Room.Epoch); room != nil {
		return room.findSessionMember(key)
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
		return room.standbys.FindLink(func(link *replication.Link) bool { return link.Epoch == epoch })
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

// yieldRoom ends this node's role in a room if owner supersedes it.
func (n *Node) yieldRoom(name string, owner roster.Grant) {
	if room := n.rooms.Get(name); room != nil && owner.Epoch > room.key.Epoch {
		room.yieldOwnership(owner)
	}
	if standby := n.standbyRooms.Get(name); standby != nil && owner.Epoch > standby.owner.Epoch {
		standby.close()
	}
}
