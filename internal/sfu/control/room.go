package control

import (
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/protocol"
)

const (
	roomTickInterval = time.Second
	// A new room keeps capacity for its expected size for growthPeriod, or for
	// hintedGrowthPeriod if that size is from a token and so is more than a guess.
	growthPeriod       = 30 * time.Second
	hintedGrowthPeriod = 2 * time.Minute
	// emptyTimeout is how long an empty room keeps its owner, for a member who reloads the page.
	emptyTimeout = 5 * time.Second
	// verifyInterval spaces the writes by which an owner without clients learns
	// whether they have gone to a later owner that could not tell it.
	verifyInterval = 3 * time.Second
)

// ownedRoom is a room that this node owns, with its media sessions, standbys and load.
type ownedRoom struct {
	*room.Room
	node *Node
	key  mediaplane.RoomKey
	// name is key.Name without the section.
	name   string
	logger *slog.Logger
	// members holds the media side of each member of this section, and remoteMembers that of the other members of Room.
	remoteMembers sorted.Map[protocol.MemberID, *remoteMember]
	members       sorted.Map[protocol.MemberID, *member]
	speakers      *protocol.Speakers
	proof         proofState
	spread        *spread

	standbys *replication.Group
	move     *scheduler.Move
	// successionTime is when the room came from another owner, with or without its sessions, or 0.
	successionTime eventloop.Time
	// takeoverTime is when the room was taken from another node, or 0.
	takeoverTime eventloop.Time
	isFromDrain  bool
	// isAdopted means that this node chose the epoch without the store.
	isAdopted bool
	// wasMovedForLoss means that the previous owner blamed itself for loss that may be the clients' own.
	wasMovedForLoss bool
	// rejoinTime is that of any member's latest rejoin request.
	rejoinTime eventloop.Time

	// participantCount, reservedCount and hintedCount are the room's part of the node's sums.
	participantCount, reservedCount, hintedCount int
	isHinted                                     bool
	expectedCount                                int
	growthEndTime, occupiedTime                  eventloop.Time
	// attachedTime is when the room last had a client, or verified its ownership for lack of one.
	attachedTime eventloop.Time
	timer        *eventloop.Timer
	isClosed     bool
}

func (n *Node) addRoom(key mediaplane.RoomKey) *ownedRoom {
	name, index := schema.ParseSectionName(key.Name)
	r := &ownedRoom{
		node: n, key: key, name: name, logger: n.logger.With("room", name, "epoch", key.Epoch),
		growthEndTime: n.loop.Now().Add(growthPeriod), occupiedTime: n.loop.Now(), attachedTime: n.loop.Now(),
	}
	if key.Epoch > 1 {
		r.successionTime = n.loop.Now()
	}
	if index != 0 {
		r.logger = r.logger.With("section", index)
		r.openSpread().OpenPeer(0)
	}
	r.Room = room.New(key.Name, n.loop, roomOwner{r}, uint64(key.Epoch)<<replication.SerialBits)
	r.standbys = replication.NewGroup(replication.Config{
		Loop: n.loop, Network: n.config.Network, Logger: r.logger, Peers: n.peers, Archive: n.archive,
		RoomName: key.Name, Room: r.Room, Owner: n.newGrant(key.Epoch), HandleNewStandby: r.addStandbysToSessions,
	})
	r.timer = n.loop.RunAfter(roomTickInterval, r.runTick)
	n.rooms.Put(key.Name, r)
	return r
}

// openClaimedRoom starts to own a room without inheriting any session. previous is the header before the claim.
func (n *Node) openClaimedRoom(previous roster.Header, grant roster.Grant, writer *roster.Writer) *ownedRoom {
	r := n.addRoom(mediaplane.RoomKey{Name: previous.Room, Epoch: grant.Epoch})
	r.sendCommand(mediaplane.OpenRoom{Room: r.key})
	if previous.MemberCount > 0 || r.Section != 0 && previous.Owner.Address != "" {
		r.reportRecovery(previous.Owner)
	}
	r.installWriter(previous, writer)
	if previous.MemberCount > 0 {
		r.resetSpeakers()
	}
	if r.Section != 0 {
		r.spread.locateRoom()
	}
	return r
}

func (r *ownedRoom) reportRecovery(previousOwner roster.Grant) {
	n := r.node
	r.logger.Warn("room recovered without its standby", "previousOwner", previousOwner.Address)
	n.takeovers.addTakeover(Takeover{
		Time: n.loop.GetWallTime(), Room: r.name, Epoch: r.key.Epoch, PreviousOwner: previousOwner.Address,
	})
	r.announceOwnership()
}

// installWriter starts to write the roster, after a claim whose previous header was previous.
func (r *ownedRoom) installWriter(previous roster.Header, writer *roster.Writer) {
	writer.HandleFenced, writer.HandleLoss = r.yieldOwnership, r.reportLoss
	for _, superseded := range previous.ListHolders() {
		if superseded.Epoch == r.key.Epoch || r.node.getStandbyLink(r.key.Name, superseded.Epoch) != nil {
			continue
		}
		if superseded.Address != r.node.self.Address {
			r.sendLocation(superseded.Address)
		}
		if superseded != previous.Owner {
			r.standbys.GrantExpiryTime = r.node.loop.Now().Add(replication.GrantLifetime)
		}
	}
	lastID := r.getLastMemberID()
	r.InstallWriter(writer, r.node.config.Webhooks)
	if r.getLastMemberID() > lastID {
		// The replica lacked this member, so the term so far has not covered its media.
		r.proof.rosterTerm.Start = r.node.loop.Now()
	}
	r.updateCounts()
	r.RunDeferred()
	r.checkStandbys()
}

func (r *ownedRoom) getLastMemberID() protocol.MemberID {
	members := r.members.ListValues()
	if len(members) == 0 {
		return 0
	}
	return members[len(members)-1].State.Record.ID
}

// reserveGrowth keeps capacity for a new room to reach expectedCount.
func (r *ownedRoom) reserveGrowth(expectedCount int, isHinted bool) {
	r.expectedCount, r.isHinted = expectedCount, isHinted
	if isHinted {
		r.growthEndTime = r.node.loop.Now().Add(hintedGrowthPeriod)
	} else {
		r.node.growth.AddRoom(r.node.loop.Now())
	}
	r.updateCounts()
}

// updateCounts refreshes the room's part of the node's load. Joins in flight count.
func (r *ownedRoom) updateCounts() {
	n, participantCount := r.node, r.members.GetCount()
	switch {
	case r.Writer == nil || r.Section != 0:
	case r.spread == nil:
		participantCount = r.Writer.Staged.GetMemberCount()
	default:
		participantCount = r.countStagedMembers()[0]
	}
	reservedCount := max(participantCount, r.expectedCount)
	if r.isClosed {
		participantCount, reservedCount = 0, 0
	}
	if !r.isHinted && participantCount > r.participantCount {
		n.growth.AddJoins(n.loop.Now(), participantCount-r.participantCount)
	}
	n.participantCount += participantCount - r.participantCount
	n.reservedCount += reservedCount - r.reservedCount
	r.participantCount, r.reservedCount = participantCount, reservedCount
	n.workers.SetExpectedCount(r.key, r.expectedCount)
	if r.isHinted {
		n.hintedCount += reservedCount - participantCount - r.hintedCount
		r.hintedCount = reservedCount - participantCount
	}
	r.standbys.SetReservedCount(reservedCount)
}

func (r *ownedRoom) runTick() {
	now := r.node.loop.Now()
	// On a grid, the replications of many rooms share a write and a wake-up.
	r.timer.SetAt(now.Add(roomTickInterval - scheduler.MaintenanceInterval + 1).RoundUp(scheduler.MaintenanceInterval))
	if now > r.growthEndTime || r.participantCount >= r.expectedCount {
		r.expectedCount = 0
	}
	r.updateCounts()
	r.RunTick(r.node.store.failureTime)
	for _, member := range r.members.ListValues() {
		member.media.AddStandbys()
	}
	r.standbys.SendChanges()
	if r.spread != nil {
		r.spread.runTick()
	}
	if r.HasAttachments() {
		r.attachedTime = now
	} else if r.Writer != nil && !r.IsEmpty() && now.Sub(r.attachedTime) >= verifyInterval {
		r.attachedTime = now
		r.Writer.StageHeader()
	}
	if !r.IsEmpty() {
		r.occupiedTime = now
	} else if now.Sub(r.occupiedTime) >= emptyTimeout && !r.HasUndeliveredEvents() {
		r.release()
	}
}

// release gives up an empty room. Its log stays in the store, to answer delayed retries.
func (r *ownedRoom) release() {
	r.close(roster.Grant{}, 0)
	r.Writer.HandleCommit, r.Writer.HandleFenced = nil, func(roster.Grant) {}
	r.Writer.StageRelease()
	r.Writer.RunAfterCommit(r.archiveRoster)
	if r.HasUndeliveredEvents() {
		r.Writer.RunAfterCommit(r.requestAdoption)
	}
}

// yieldOwnership ends the term in favour of owner, which is zero if it is unknown.
func (r *ownedRoom) yieldOwnership(owner roster.Grant) {
	r.logger.Info("room yielded", "owner", owner.Address, "ownerEpoch", owner.Epoch)
	if r.Writer != nil {
		r.Writer.Close()
	}
	var closeDelay time.Duration
	if r.standbys.GetHandoverTarget() != nil {
		closeDelay = scheduler.HandoverOverlap
	} else {
		r.recordLostRoom()
	}
	r.close(owner, closeDelay)
}

// close ends the term, and the forwarding after closeDelay.
func (r *ownedRoom) close(owner roster.Grant, closeDelay time.Duration) {
	n := r.node
	r.isClosed = true
	r.timer.Stop()
	r.archiveRoster()
	links := r.standbys.Links
	r.standbys.Close(owner)
	for _, link := range links {
		if owner.Address != "" && link.Epoch > owner.Epoch {
			// This follows the release, so it reaches only a standby that is left to the successor.
			n.send(link.Address, &wire.Envelope{Location: &wire.Location{Room: r.key.Name, Owner: owner}})
		}
	}
	if r.spread != nil {
		r.spread.stopReceiving()
	}
	r.updateCounts()
	n.rooms.Delete(r.key.Name)
	for _, member := range r.members.ListValues() {
		member.media.Stop()
	}
	r.Close()
	n.sendToGateways(&wire.Envelope{Location: &wire.Location{Room: r.key.Name, Owner: owner, DeniedEpoch: r.key.Epoch}})
	if closeDelay == 0 {
		r.sendCommand(mediaplane.CloseRoom{Room: r.key})
	} else {
		n.loop.RunAfter(closeDelay, func() { r.sendCommand(mediaplane.CloseRoom{Room: r.key}) })
	}
}

func (r *ownedRoom) newLocationEnvelope() *wire.Envelope {
	return &wire.Envelope{Location: &wire.Location{Room: r.key.Name, Owner: r.node.newGrant(r.key.Epoch)}}
}

func (r *ownedRoom) announceOwnership() { r.node.sendToGateways(r.newLocationEnvelope()) }

func (r *ownedRoom) sendLocation(address string) { r.node.send(address, r.newLocationEnvelope()) }

func (r *ownedRoom) sendCommand(command mediaplane.Command) {
	r.node.workers.SendCommand(command)
}

// findSessionMember returns the member whose current session has key, or nil.
func (r *ownedRoom) findSessionMember(key mediaplane.SessionKey) *member {
	if m := r.members.Get(key.MemberID); m != nil && m.media.HasSession() && m.State.Session.ID == key.SessionID {
		return m
	}
	return nil
}
