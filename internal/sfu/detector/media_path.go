package detector

import (
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A node has a media fault if clients reach other nodes better than this one. Each finding compares two
// nodes' paths to the same client, so that a cause on the clients' side, or in the whole cluster, gives none.
const (
	// MinAffectedCount is the number of identities that a finding needs, so that one client cannot cause it.
	MinAffectedCount = 2
	// A finding from failed clients needs one more for each connectedPerFailedClient that have media. Some of a busy
	// node's clients always fail by their own links, and the rooms of a false finding bring those to the next node.
	connectedPerFailedClient = 16
	// Loss counts for at least minFaultDuration, since a node without rooms may seem healthy. Without
	// further evidence it ends after faultLifetime, and the node gets new rooms last for UnreliablePeriod.
	minFaultDuration = 15 * time.Second
	faultLifetime    = time.Minute
	// MoveCooldown is how long a planned move keeps a room from causing the next, since the cause may have moved with it.
	MoveCooldown = time.Minute
	// UnreliablePeriod is how long a node that was taken over alive gets new work last. It is now the
	// emptiest node, and would attract rooms and standby duty. A longer period idles a node after one pause.
	UnreliablePeriod = 2 * time.Minute
)

// MediaPath holds a node's findings about its own path to the clients.
type MediaPath struct {
	loop           *eventloop.Loop
	getRunningTime func() eventloop.RunningTime
	logger         *slog.Logger
	// inbound watches all datagrams, and outbound only those that acknowledge the node's own.
	inbound, outbound silenceDetector
	fault             mediaFault
	comparison        pathComparison
	sizeSuspicions    [forwarder.DirectionCount]sizeSuspicion
	connectedCount    int
	// handshakeTime is when a session last completed its handshake with this node.
	handshakeTime eventloop.Time
	// unreliableUntil is UnreliablePeriod after the end of the latest fault.
	unreliableUntil eventloop.Time
	// isRefuted is by the kind of fault. A finding of such a kind is ignored.
	isRefuted [wire.FaultCount]bool
}

// mediaFault is the finding that clients reach other nodes better than this one.
type mediaFault struct {
	// startTime is 0 while there is none.
	startTime, expiryTime eventloop.Time
	// isUnreachable means that most clients have no media, and isSilent that none answers at all. Any acknowledgement
	// beyond acknowledgementCount then ends the fault.
	isUnreachable, isSilent bool
	acknowledgementCount    uint64
	// With wire.FaultSizeLimit, large packets are lost in direction. Checks are small, so only a
	// large packet or expiryTime ends that fault.
	kind      wire.Fault
	direction forwarder.Direction
	// isWidespread means that a round has found a loss on most paths, in several rooms.
	isWidespread bool
	// canMove means that enough peers have no fault for this node to give up its rooms.
	canMove bool
	// isAccepted means that no trial stands against the finding any longer.
	isAccepted    bool
	failedClients failedClients
}

// failedClients are those that have reached only a standby since a new session last connected.
type failedClients struct {
	identities      map[string]bool
	firstRoom       string
	hasSeveralRooms bool
	// time is that of the latest.
	time eventloop.Time
}

// NewMediaPath returns a MediaPath without findings. getRunningTime reads a clock that stops while the process is stalled.
func NewMediaPath(loop *eventloop.Loop, getRunningTime func() eventloop.RunningTime, logger *slog.Logger) *MediaPath {
	return &MediaPath{loop: loop, getRunningTime: getRunningTime, logger: logger}
}

// HasFault reports whether clients reach other nodes better than this one.
func (p *MediaPath) HasFault() bool { return p.fault.startTime != 0 }

// IsUnreachable reports whether the node has a fault by which most clients get no packet through.
func (p *MediaPath) IsUnreachable() bool {
	return (p.fault.isUnreachable || p.fault.isSilent) && p.fault.kind != wire.FaultSizeLimit
}

// HandleProbeSuccess ends such a fault, because a client of another node has checked a new path to this one.
func (p *MediaPath) HandleProbeSuccess() {
	if p.IsUnreachable() {
		p.endFault()
	}
}

// IsUnreliable reports whether the node has a fault, or has had one within UnreliablePeriod.
func (p *MediaPath) IsUnreliable() bool { return p.HasFault() || p.loop.Now() < p.unreliableUntil }

// GetFault returns the kind of the fault. It is meaningful only while HasFault.
func (p *MediaPath) GetFault() wire.Fault { return p.fault.kind }

// IsWidespread reports whether the fault is a loss that most clients of several rooms have shown.
func (p *MediaPath) IsWidespread() bool {
	return p.fault.isWidespread && p.fault.kind == wire.FaultLoss
}

// IsOutOfService reports whether the node takes no rooms for its fault.
func (p *MediaPath) IsOutOfService() bool { return p.fault.canMove && p.fault.isAccepted }

// ShouldMoveTo reports whether a room leaves for a healthy standby with load. A full one is
// better than no media, and worse than lossy media.
func (p *MediaPath) ShouldMoveTo(load wire.Load) bool {
	return p.fault.canMove && (p.fault.isUnreachable || load.GetFreeCount() >= 0)
}

// TrialState is that of the moves for one kind of fault.
type TrialState struct{ IsOnTrial, IsRefuted bool }

// SetTrialState ends a fault of kind that the moves have refuted. One that the node's silence shows too remains.
func (p *MediaPath) SetTrialState(kind wire.Fault, state TrialState) {
	p.isRefuted[kind] = state.IsRefuted && !p.IsSilent()
	switch {
	case !p.HasFault() || p.fault.kind != kind:
	case p.isRefuted[kind]:
		p.fault = mediaFault{}
	case p.fault.canMove && !state.IsOnTrial:
		p.fault.isAccepted = true
	}
}

// AdvanceFault ends a fault that has expired or been refuted, and decides whether its rooms may move.
func (p *MediaPath) AdvanceFault(peers []*liveness.Peer) {
	fault, now := &p.fault, p.loop.Now()
	if p.HasFault() && (now >= fault.expiryTime || fault.isSilent && p.outbound.packetCount > fault.acknowledgementCount) {
		p.endFault()
	}
	isSettled := fault.kind != wire.FaultSizeLimit || now.Sub(fault.startTime) >= sizeMoveDelay
	fault.canMove = p.HasFault() && isSettled && areMostPeersHealthy(peers)
}

// areMostPeersHealthy reports whether at least one, and at least half, of the peers that
// could take rooms have no media fault.
func areMostPeersHealthy(peers []*liveness.Peer) bool {
	healthyCount, faultyCount := 0, 0
	for _, peer := range peers {
		switch {
		case !peer.IsUp(GrantLifetime) || peer.Load.IsDraining:
		case peer.Load.HasMediaFault:
			faultyCount++
		default:
			healthyCount++
		}
	}
	return healthyCount >= max(1, faultyCount)
}

func (p *MediaPath) reportFault(kind wire.Fault, isUnreachable bool) {
	fault, now := &p.fault, p.loop.Now()
	if p.isRefuted[kind] {
		return
	}
	if !p.HasFault() {
		fault.startTime, fault.isSilent, fault.acknowledgementCount = now, p.hasLostRoomsInSilence(), p.outbound.packetCount
		p.logger.Error("clients reach other nodes better than this one; check its firewall, advertised addresses and network", "unreachable", isUnreachable)
	}
	fault.expiryTime, fault.isUnreachable, fault.kind = now.Add(faultLifetime), isUnreachable, kind
}

func (p *MediaPath) endFault() {
	p.logger.Info("the media path shows no further fault")
	p.fault, p.unreliableUntil = mediaFault{}, p.loop.Now().Add(UnreliablePeriod)
}

// SetConnectedCount takes the number of clients whose media this node exchanges.
func (p *MediaPath) SetConnectedCount(count int) { p.connectedCount = count }

// RecordFailedClient takes a client that reaches only a standby. It reports a fault once there are
// enough of them, in several rooms, without a new session in between.
func (p *MediaPath) RecordFailedClient(room, identity string) {
	failed, now := &p.fault.failedClients, p.loop.Now()
	if now.Sub(failed.time) >= faultLifetime || failed.identities == nil {
		*failed = failedClients{identities: map[string]bool{}, firstRoom: room}
	}
	failed.identities[identity], failed.hasSeveralRooms, failed.time = true, failed.hasSeveralRooms || room != failed.firstRoom, now
	if count := len(failed.identities); failed.hasSeveralRooms && count >= MinAffectedCount+p.connectedCount/connectedPerFailedClient {
		p.reportFault(wire.FaultConnection, count > p.connectedCount)
	}
}

// RecordHandshake notes that a new session has connected.
func (p *MediaPath) RecordHandshake() {
	p.fault.failedClients, p.handshakeTime = failedClients{}, p.loop.Now()
}

// GetHandshakeTime returns the time of the latest RecordHandshake, or 0.
func (p *MediaPath) GetHandshakeTime() eventloop.Time { return p.handshakeTime }
