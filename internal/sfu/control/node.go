// Package control is the sans-IO control plane of a forwarding node: admission,
// rosters, session signalling, replication and takeover.
package control

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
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
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
	// HandleRoomEvent, if it is set, receives the events of the rooms that this
	// node owns, after their commit. A crash just after a commit loses them.
	HandleRoomEvent func(event RoomEvent)
	// HandleSurge, if it is set, is called when a takeover or a burst of joins is about to add many sessions.
	HandleSurge func()
}

// maintenanceInterval paces the work that no event triggers: load measurement,
// the choice of peers, standby health and drains.
const maintenanceInterval = 200 * time.Millisecond

// Node is the control plane of one process. All its methods run on Config.Loop.
type Node struct {
	config Config
	loop   *eventloop.Loop
	logger *slog.Logger
	// self is the node's record in the registry.
	self       registry.Node
	store      *observedStore
	monitor    *liveness.Monitor
	registry   *registry.View
	workers    *workerPool
	peers      *peerSet
	restarts   *restartQueue
	starts     *startQueue
	startMeter startMeter
	// inboundSilence watches all datagrams, and outboundSilence only those that acknowledge the node's own.
	inboundSilence, outboundSilence silenceDetector

	rooms        sorted.Map[string, *room]
	standbyRooms sorted.Map[string, *standbyRoom]
	ownerWatches sorted.Map[string, *ownerWatch]
	gateways     sorted.Map[string, *gatewayLink]
	lookups      map[string]*lookup
	archive      *restoration.Archive
	// participantCount, reservedCount and hintedCount are the sums over rooms.
	participantCount, reservedCount, hintedCount int
	growth                                       placement.GrowthForecast

	maintenanceTimer *eventloop.Timer
	// heardTime is that of the latest message from any process, on the monitor's running clock.
	heardTime eventloop.Time
	// backoffEndTime is until when, on that clock, a peer may seem silent because this node was cut off.
	backoffEndTime eventloop.Time
	// clientSilenceTime is when a gateway last reported that the clients of an owner for which this node stands by have no media.
	clientSilenceTime eventloop.Time
	isRegistering     bool
	drain             *drain
	takeovers         takeoverLog
	// takeoverTime is that of the latest unplanned takeover.
	takeoverTime eventloop.Time
	// inheritedCount counts the members of that takeover and of those just before it.
	inheritedCount int
	// unreliableUntil ends the unreliablePeriod after this node last lost a room unplanned.
	unreliableUntil eventloop.Time
	refusalCount    uint64
	rejoinCount     uint64
}

// New starts a Node, which registers itself in the store.
func New(config Config) *Node {
	n := &Node{
		config: config, loop: config.Loop, logger: config.Logger, lookups: map[string]*lookup{},
		self: registry.Node{
			Name: config.Name, Address: config.Address, Zone: config.Zone,
			Incarnation: config.Random.Uint64() | 1, Candidates: config.Candidates,
		},
	}
	n.monitor = liveness.New(n.loop, config.Network, n.checkOwners)
	n.openStore()
	n.inboundSilence = silenceDetector{node: n}
	n.outboundSilence = silenceDetector{node: n}
	n.restarts, n.starts = newRestartQueue(n), newStartQueue(n)
	n.workers = newWorkerPool(n)
	n.peers = &peerSet{node: n, assignedCounts: [wire.MaxStandbys]map[string]int{{}, {}}}
	n.registry = registry.WatchCell(n.store, n.logger, config.Address, n.handleRegistryChange)
	n.maintenanceTimer = n.loop.RunAfter(maintenanceInterval, n.runMaintenance)
	n.startCleanup()
	return n
}

// HandleEnvelope implements wire.Handler.
func (n *Node) HandleEnvelope(address string, envelope *wire.Envelope) {
	now := n.monitor.GetRunningTime()
	if n.heardTime != 0 && n.isDeaf() {
		n.backoffEndTime = now.Add(min(now.Sub(n.heardTime), maxBackoffPeriod))
	}
	n.heardTime = now
	switch {
	case envelope.Heartbeat != nil:
		n.handleHeartbeat(address, envelope.Heartbeat)
	case envelope.HeartbeatReply != nil:
		n.monitor.HandleReply(address, envelope.HeartbeatReply)
		n.store.MergeStatus(envelope.HeartbeatReply.Store)
		n.handlePeerReply(address, envelope.HeartbeatReply.Load)
	case envelope.WitnessRequest != nil:
		n.monitor.HandleWitnessRequest(address, envelope.WitnessRequest)
	case envelope.WitnessReply != nil:
		if watch := n.ownerWatches.Get(envelope.WitnessReply.Request.Address); watch != nil {
			watch.handleVerdict(address, envelope.WitnessReply)
		}
	case envelope.Alert != nil:
		n.sendToGateways(envelope)
	case envelope.StoreStatus != nil:
		n.store.MergeStatus(*envelope.StoreStatus)
	case envelope.Locate != nil:
		n.store.MergeStatus(envelope.Locate.Store)
		n.handleLocate(address, envelope.Locate)
	case envelope.Location != nil:
		n.yieldRoom(envelope.Location.Room, envelope.Location.Owner)
	case envelope.Query != nil:
		n.handleQuery(address, envelope.Query.Room)
	case envelope.IsDirectoryRequest:
		n.sendDirectory(address)
	case envelope.SilentRooms != nil:
		n.handleSilentRooms(envelope.SilentRooms)
	case envelope.Holding != nil:
		if lookup := n.lookups[envelope.Holding.Room]; lookup != nil {
			lookup.handleHolding(address, envelope.Holding.Owner)
		}
	case envelope.Attach != nil:
		n.handleAttach(address, envelope.Attach)
	case envelope.Request != nil:
		if attachment := n.getAttachment(address, envelope.Request.AttachmentID); attachment != nil && attachment.member != nil {
			attachment.member.handleRequest(&envelope.Request.Message)
		}
	case envelope.Detach != nil:
		if attachment := n.getAttachment(address, envelope.Detach.AttachmentID); attachment != nil {
			attachment.close()
		}
	case envelope.Replication != nil:
		n.handleReplication(address, envelope.Replication)
	case envelope.ReplicationAck != nil:
		if standby := n.getStandbyLink(envelope.ReplicationAck.Room, envelope.ReplicationAck.StandbyEpoch); standby != nil {
			standby.handleAck(envelope.ReplicationAck)
		}
	case envelope.StandbyPath != nil:
		if standby := n.getStandbyLink(envelope.StandbyPath.Key.Room.Name, envelope.StandbyPath.Key.Room.Epoch); standby != nil {
			standby.handlePath(envelope.StandbyPath)
		}
	case envelope.AdminRequest != nil:
		n.handleAdminRequest(address, envelope.AdminRequest)
	}
}

// HandleDisconnect implements wire.Handler.
func (n *Node) HandleDisconnect(address string) {
	n.monitor.HandleDisconnect(address)
	if link := n.gateways.Get(address); link != nil {
		link.breakLink()
	}
	if watch := n.ownerWatches.Get(address); watch != nil {
		watch.checkOwner()
	}
	for _, name := range slices.Sorted(maps.Keys(n.lookups)) {
		n.lookups[name].handleHolding(address, roster.Grant{})
	}
}

// HandleEvent takes an event from a media worker.
func (n *Node) HandleEvent(event mediaplane.Event) {
	switch event := event.(type) {
	case mediaplane.ProbeReply:
		n.workers.handleProbeReply(event)
	case mediaplane.SessionStats:
		n.workers.handleStats(event)
	case mediaplane.PathChanged:
		if session := n.getSession(event.Key); session != nil {
			session.handlePathChange(event)
		} else if standby := n.getStandbyRoom(event.Key.Room); standby != nil {
			standby.handlePathChange(event)
		}
	case mediaplane.ReplicaChanged:
		if session := n.getSession(event.Key); session != nil {
			session.handleReplica(event.Replica)
		}
	case mediaplane.SlotsChanged:
		if session := n.getSession(event.Key); session != nil {
			session.handleSlots(event.Slots)
		}
	case mediaplane.EncodingsChanged:
		if session := n.getSession(event.Key); session != nil {
			session.encodings = &event.Encodings
			session.member.send(protocol.ServerMessage{Encodings: session.encodings})
		}
	case mediaplane.SpeakersChanged:
		if room := n.getRoom(event.Room.Name, event.Room.Epoch); room != nil {
			room.handleSpeakers(event.Speakers)
		}
	case mediaplane.ClientsResponded:
		if standby := n.getStandbyRoom(event.Room); standby != nil {
			standby.handleClientResponse()
		}
	}
}

func (n *Node) runMaintenance() {
	n.maintenanceTimer.SetAt(n.loop.Now().Add(maintenanceInterval / 2).RoundUp(maintenanceInterval))
	n.workers.measureLoad()
	n.peers.updateWatches()
	n.checkGateways()
	for _, room := range n.rooms.ListValues() {
		room.checkStandbys()
		room.advanceMove()
		room.redirectIfSuperseded()
	}
	switch {
	case n.drain != nil:
		n.drain.advance()
	case n.monitor.IsStarved():
		n.shedRoom()
	default:
		n.moveExcessRoom()
		n.peers.rebalance()
	}
}

// isDeaf reports whether no message has arrived from any process for longer than the heartbeats allow.
func (n *Node) isDeaf() bool { return n.monitor.GetRunningTime().Sub(n.heardTime) > standbyTimeout/2 }

func (n *Node) send(address string, envelope *wire.Envelope) {
	n.config.Network.Send(address, envelope)
}

func (n *Node) newGrant(epoch profile.Epoch) roster.Grant {
	return roster.Grant{Address: n.self.Address, Incarnation: n.self.Incarnation, Epoch: epoch}
}

func (n *Node) getRoom(name string, epoch profile.Epoch) *room {
	if room := n.rooms.Get(name); room != nil && room.key.Epoch == epoch {
		return room
	}
	return nil
}

func (n *Node) getSession(key mediaplane.SessionKey) *session {
	if room := n.getRoom(key.Room.Name, key.Room.Epoch); room != nil {
		return room.getSession(key)
	}
	return nil
}

func (n *Node) getStandbyRoom(key mediaplane.RoomKey) *standbyRoom {
	if standby := n.standbyRooms.Get(key.Name); standby != nil && standby.key == key {
		return standby
	}
	return nil
}

func (n *Node) getStandbyLink(name string, epoch profile.Epoch) *standbyLink {
	if room := n.rooms.Get(name); room != nil {
		for _, link := range room.standbys {
			if link.Epoch == epoch {
				return link
			}
		}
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
		room.yield(owner)
	}
	if standby := n.standbyRooms.Get(name); standby != nil && owner.Epoch > standby.owner.Epoch {
		standby.close()
	}
}
