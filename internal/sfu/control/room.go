package control

import (
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/move"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/section"
	"github.com/curvato/steadycall/internal/sfu/spread"
	"github.com/curvato/steadycall/protocol"
)

const (
	roomTickInterval = detector.ReplicationInterval
	// A new room keeps capacity for its expected size for growthPeriod, or for
	// hintedGrowthPeriod if that size is from a token and so is more than a guess.
	growthPeriod       = 30 * time.Second
	hintedGrowthPeriod = 2 * time.Minute
	// maxReplicationLag is how much later than a new room those that peers admitted with it may reach their standbys.
	// The room counts as unreplicated for that long. A longer time refuses more of a surge that would have fitted.
	maxReplicationLag = 500 * time.Millisecond
	// emptyTimeout is how long an empty room keeps its owner, for a member who reloads the page.
	emptyTimeout = 5 * time.Second
)

// ownedRoom is a room that this node owns. It connects the roster to the members' media, the standbys and the node's load.
type ownedRoom struct {
	node     *Node
	key      mediaplane.RoomKey
	logger   *slog.Logger
	roster   *room.Room
	media    *section.Section
	standbys *replication.Group
	// sections is hub in section 0, which is the room itself. In a further section, hub is nil.
	sections spread.Coordinator
	hub      *spread.Hub
	mover    *move.Room
	// takeover is zero unless the room has come from a replica.
	takeover section.Takeover
	// isRecovered means that it was claimed with members and without one.
	isRecovered bool
	// isClaimQueued means that the claim of its takeover waits in Node.idleClaims.
	isClaimQueued bool
	sizeLimit     detector.RoomSizeLimit
	dampedUntil   eventloop.Time
	holders       holderHistory
	// unsentCalls wait for sendCallsToHub.
	unsentCalls []*calls.Call
	// clientLosses is from the latest complete survey.
	clientLosses detector.ClientLosses

	// These counts are the room's part of the node's sums.
	participantCount, audioOnlyCount, reservedCount, hintedCount, replicatedCount int

	isHinted                    bool
	expectedCount               int
	growthEndTime, occupiedTime eventloop.Time
	// replicationLagEndTime is maxReplicationLag after the claim of a new room.
	replicationLagEndTime eventloop.Time
	reservation           reservationCheck
	timer                 *eventloop.Timer
	isClosed              bool
}

func (n *Node) addRoom(key mediaplane.RoomKey) *ownedRoom {
	name, index := schema.ParseSectionName(key.Name)
	logger := n.logger.With("room", name, "epoch", key.Epoch)
	if index != 0 {
		logger = logger.With("section", index)
	}
	r := &ownedRoom{
		node: n, key: key, logger: logger,
		growthEndTime: n.loop.Now().Add(growthPeriod), occupiedTime: n.loop.Now(),
	}
	r.standbys = r.newStandbyGroup()
	r.roster = n.rosters.NewRoom(key.Name, key.Epoch, r.logger, roomHost{r}, r.standbys)
	r.media = section.New(n.sections, key, r.logger, r.roster, r.standbys)
	r.startCoordinator()
	r.mover = r.newMover()
	r.timer = n.loop.RunAfter(roomTickInterval, r.runTick)
	n.rooms.Put(key.Name, r)
	return r
}

// openClaimedRoom starts to own a room without inheriting any session. previous is the header before the claim.
func (n *Node) openClaimedRoom(previous roster.Header, grant roster.Grant, writer *roster.Writer) *ownedRoom {
	r := n.addRoom(mediaplane.RoomKey{Name: previous.Room, Epoch: grant.Epoch})
	r.sendCommand(mediaplane.OpenRoom{Room: r.key})
	if previous.MemberCount > 0 {
		r.logger.Warn("room recovered without its standby", "previousOwner", previous.Owner.Address)
		n.takeovers.addTakeover(Takeover{Time: n.loop.GetWallTime(), Room: r.key.Name, Epoch: r.key.Epoch, PreviousOwner: previous.Owner.Address})
		r.media.ExtendClusterTerm()
		r.isRecovered = true
		r.announceOwnership()
	}
	r.roster.ReconcileMembers(writer, func() {
		r.installWriter(previous, writer)
		if previous.MemberCount > 0 {
			r.media.AwaitSenders()
		}
	})
	return r
}

// installWriter follows the commit of the claim, which has replaced previous.
func (r *ownedRoom) installWriter(previous roster.Header, writer *roster.Writer) {
	writer.HandleFenced, writer.HandleLoss = r.yieldOwnership, r.reportLoss
	r.roster.SetWriter(writer)
	if previous.MemberCount > 0 {
		r.holders.inheritanceTime = r.node.monitor.GetRunningTime()
	}
	for _, link := range r.standbys.ListLinks() {
		// The previous owner may have dropped an adopted standby just before its failure.
		if link.IsDropped() {
			link.MarkDeclined()
		}
		r.roster.HandleHolderAck(link.Grant, link.GetAckedVersion())
	}
	for _, superseded := range previous.ListHolders() {
		if superseded.Epoch == r.key.Epoch || r.node.getStandbyLink(r.key.Name, superseded.Epoch) != nil {
			continue
		}
		if superseded.Address != r.node.self.Address {
			r.sendLocation(superseded.Address)
		}
	}
	r.announceClaim(previous.Owner)
	r.roster.LoadRoster()
	r.sections.RunTick()
	// A generation may have opened during the claim.
	r.continueHistory(previous)
	r.node.idleClaims.startClaims()
}

// reserveGrowth keeps capacity for a new room to reach expectedCount.
func (r *ownedRoom) reserveGrowth(expectedCount int, isHinted bool) {
	r.expectedCount, r.isHinted = expectedCount, isHinted
	r.replicationLagEndTime = r.node.loop.Now().Add(maxReplicationLag)
	if isHinted {
		r.growthEndTime = r.node.loop.Now().Add(hintedGrowthPeriod)
	} else {
		r.node.growth.AddRoom(r.node.loop.Now())
	}
	r.updateCounts()
	if isHinted && expectedCount > 0 && r.hub != nil {
		r.startReservationCheck()
	}
}

// getHintLifetime returns the time until the reservation of the room's size hint ends, or 0 if it has none.
func (r *ownedRoom) getHintLifetime() time.Duration {
	if !r.isHinted || r.expectedCount == 0 {
		return 0
	}
	return max(1, r.growthEndTime.Sub(r.node.loop.Now()))
}

// updateCounts refreshes the room's part of the node's load. Joins in flight count.
func (r *ownedRoom) updateCounts() {
	n, participantCount := r.node, r.roster.GetParticipantCount()
	reservedCount := max(participantCount, r.expectedCount)
	if r.isClosed {
		participantCount, reservedCount = 0, 0
	}
	if !r.isHinted && participantCount > r.participantCount {
		n.growth.AddJoins(n.loop.Now(), participantCount-r.participantCount)
	}
	n.participantCount += participantCount - r.participantCount
	n.reservedCount += reservedCount - r.reservedCount
	audioOnlyCount := min(participantCount, r.roster.GetAudioOnlyCount())
	n.audioOnlyCount += audioOnlyCount - r.audioOnlyCount
	r.participantCount, r.audioOnlyCount, r.reservedCount = participantCount, audioOnlyCount, reservedCount
	replicatedCount := 0
	if len(r.standbys.ListLinks()) > 0 && n.loop.Now() >= r.replicationLagEndTime {
		replicatedCount = reservedCount
	}
	n.replicatedCount += replicatedCount - r.replicatedCount
	r.replicatedCount = replicatedCount
	n.workers.SetExpectedCount(r.key, r.expectedCount)
	if r.isHinted {
		n.hintedCount += reservedCount - participantCount - r.hintedCount
		r.hintedCount = reservedCount - participantCount
	}
	r.standbys.UpdateLoads()
}

func (r *ownedRoom) runTick() {
	now := r.node.loop.Now()
	// On a grid, the replications of many rooms share a write and a wake-up.
	r.timer.SetAt(now.Add(roomTickInterval - maintenanceInterval + 1).RoundUp(maintenanceInterval))
	if now > r.growthEndTime || r.participantCount >= r.expectedCount {
		r.expectedCount = 0
	} else if r.hub != nil && r.hub.IsNeeded() {
		r.expectedCount = min(r.expectedCount, r.node.getSectionLimits().SectionSize)
	}
	r.updateCounts()
	r.roster.RunTick()
	r.standbys.SendChanges()
	r.media.RunTick()
	r.roster.VerifyOwnership()
	if !r.roster.IsEmpty() || r.sections.IsNeeded() {
		r.occupiedTime = now
	} else if now.Sub(r.occupiedTime) >= emptyTimeout {
		r.expectedCount = 0
		r.releaseIfSettled()
	}
}

// releaseIfSettled gives up an empty room, unless its webhook events or a request of the server API still need this owner.
func (r *ownedRoom) releaseIfSettled() {
	if r.roster.GetOutbox().IsEmpty() && !r.roster.HasWaitingRestriction() {
		r.release()
	}
}

// release gives up an empty room.
func (r *ownedRoom) release() {
	r.close(roster.Grant{}, 0)
	r.roster.StageRelease()
	r.roster.GetWriter().RunAfterCommit(r.archiveRoster)
}

// yieldOwnership ends the term in favour of owner, which is zero if it is unknown.
func (r *ownedRoom) yieldOwnership(owner roster.Grant) {
	r.logger.Info("room yielded", "owner", owner.Address, "ownerEpoch", owner.Epoch)
	r.node.mediaPath.HandleRoomLoss()
	if r.roster.GetWriter() != nil {
		r.roster.GetWriter().Close()
	}
	var closeDelay time.Duration
	if r.mover.GetMove().Target != nil {
		closeDelay = move.HandoverOverlap
	} else {
		r.node.unreliableUntil = r.node.loop.Now().Add(detector.UnreliablePeriod)
	}
	r.close(owner, closeDelay)
}

// close ends the term, and the forwarding of audio after closeDelay.
func (r *ownedRoom) close(owner roster.Grant, closeDelay time.Duration) {
	n := r.node
	r.isClosed = true
	r.timer.Stop()
	r.roster.Close()
	r.media.Close()
	r.sections.Close()
	r.archiveRoster()
	r.standbys.Close(owner)
	r.updateCounts()
	n.rooms.Delete(r.key.Name)
	r.mover.Close()
	n.gateways.SendToAll(&wire.Envelope{Location: &wire.Location{Room: r.key.Name, Owner: owner, DeniedEpoch: r.key.Epoch}})
	if closeDelay == 0 {
		r.sendCommand(mediaplane.CloseRoom{Room: r.key})
	} else {
		r.sendCommand(mediaplane.StopVideo{Room: r.key})
		n.closeRoomAfter(closeDelay, r.key)
	}
}

func (r *ownedRoom) newLocationEnvelope() *wire.Envelope {
	return &wire.Envelope{Location: &wire.Location{Room: r.key.Name, Owner: r.node.newGrant(r.key.Epoch)}}
}

func (r *ownedRoom) announceOwnership() {
	envelope := r.newLocationEnvelope()
	envelope.Location.IsTakeover = true
	r.node.gateways.SendToAll(envelope)
}

// announceClaim has the gateways tell previousOwner of this node's committed claim, unless it has handed the room over.
func (r *ownedRoom) announceClaim(previousOwner roster.Grant) {
	if r.takeover.PreviousOwner != "" || r.isRecovered {
		envelope := r.newLocationEnvelope()
		envelope.Location.PreviousOwner = previousOwner
		r.node.gateways.SendToAll(envelope)
	}
}

func (r *ownedRoom) sendLocation(address string) { r.node.send(address, r.newLocationEnvelope()) }

func (r *ownedRoom) sendCommand(command mediaplane.Command) {
	r.node.workers.SendCommand(command)
}

// roomHost implements room.Host.
type roomHost struct{ room *ownedRoom }

func (h roomHost) HandleUnreplicatedMember(id protocol.MemberID, isResuming bool) {
	h.room.media.HandleUnreplicatedMember(id, isResuming)
}

func (h roomHost) HandleCountChange() { h.room.updateCounts() }

func (h roomHost) AdmitRoom(request *wire.Attach, refuse func(*protocol.Error)) bool {
	return !h.room.reservation.needsAdmission || h.room.deferJoinFromOtherRegion(request) || h.room.admitFirstJoin(request, refuse)
}

func (h roomHost) IsDeferringJoins() bool {
	return h.room.mover.IsPending() || h.room.reservation.isPending
}
