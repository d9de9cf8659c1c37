package control

import (
	"time"

	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// secondStandbySequenceLead puts the second standby's transport sequence numbers after those of the first, which can have
// a later replica and can have taken over unnoticed. A client reports no packet below a number that it has reported.
const secondStandbySequenceLead = 6144

// standbyRoom is the replica of a room for which this node holds the standby's grant.
type standbyRoom struct {
	node     *Node
	key      mediaplane.RoomKey
	owner    roster.Grant
	watch    *ownerWatch
	evidence *detector.Replica
	// otherStandby takes over before this node if isSecond, and otherwise becomes its standby. It may be nil.
	otherStandby *wire.Standby
	isSecond     bool

	sequence      uint64
	lastSerial    uint64
	rosterVersion uint64
	members       sorted.Map[protocol.MemberID, *wire.MemberState]
	dataStatus    wire.DataStatus
	// inheritedCount is reservedCount while this node ranks first, and otherwise 0.
	reservedCount, inheritedCount int
	isOwnerDraining               bool
	isFirstRetiring               bool
	// hintLifetime counts from replicationTime.
	hintLifetime time.Duration
	// checkedPaths holds the clients that this node can reach.
	checkedPaths sorted.Map[protocol.MemberID, *wire.StandbyPath]

	replicationTime eventloop.Time
}

func (n *Node) handleReplication(address string, message *wire.Replication) {
	if n.resolveRecreation(message) {
		return
	}
	n.archiveDelta(message)
	key := mediaplane.RoomKey{Name: message.Room, Epoch: message.Standby.Epoch}
	switch s := n.getStandbyRoom(key); {
	case message.IsReleased:
		if s != nil && s.owner.Address == address {
			s.close()
		}
		return
	case s != nil && message.IsSnapshot && message.Owner.Epoch > s.owner.Epoch:
		s.watch.detector.RecordSuccession(address)
		s.unregister()
		s.register(message.Owner)
	}
	n.yieldRoom(message.Room, message.Owner)
	if owner := n.getKnownOwner(message.Room); owner.Epoch > message.Owner.Epoch {
		n.send(address, &wire.Envelope{Location: &wire.Location{Room: message.Room, Owner: owner}})
		return
	}
	// Only a grant's first message opens it, so a grant that has been closed is never used again.
	if message.Sequence == 1 && message.Standby == n.newGrant(key.Epoch) && key.Epoch > n.archive.GetRetiredEpoch(roster.Header{Room: key.Name}) &&
		!n.dismissals.isDismissed(key) {
		n.openStandbyRoom(key, message.Owner)
	}
	s := n.getStandbyRoom(key)
	ack := &wire.ReplicationAck{Room: key.Name, StandbyEpoch: key.Epoch, Sequence: message.Sequence}
	switch {
	case s == nil:
		ack.IsDeclined = true
	case !message.IsSnapshot && message.Sequence != s.sequence+1:
		ack.NeedsSnapshot = true
	case !message.IsSnapshot && message.Roster != nil && n.archive.LacksState(message.Roster.Header):
		// The delta does not continue the archived copy, which another holder has replaced.
		ack.NeedsSnapshot = true
	default:
		s.applyReplication(message)
		ack.RosterVersion = s.rosterVersion
		// The owner decided on a reported load, which lacks the rooms that other owners have handed over since.
		if message.IsHandoverOptional && getUsedShare(n.getLoad(), s.reservedCount) > 1 {
			ack.IsHandoverRefused = true
			break
		}
		// A handover that was delayed may have been revoked since. The owner repeats one that it still requests.
		if message.IsHandover && n.drain == nil && n.loop.Now().Sub(s.watch.peer.GetContactTime()) < detector.SuspicionTimeout {
			s.promote(true)
			return
		}
		if message.IsAckOptional {
			return
		}
	}
	n.send(address, &wire.Envelope{ReplicationAck: ack})
}

func (n *Node) openStandbyRoom(key mediaplane.RoomKey, owner roster.Grant) {
	if previous := n.standbyRooms.Get(key.Name); previous != nil {
		if previous.key.Epoch > key.Epoch {
			return
		}
		previous.close()
	}
	s := &standbyRoom{node: n, key: key}
	s.evidence = detector.NewReplica(key, s)
	s.register(owner)
	s.sendCommand(mediaplane.OpenRoom{Room: key, IsStandby: true})
}

// register adds the replica to the node, and watches owner for it.
func (s *standbyRoom) register(owner roster.Grant) {
	s.owner, s.watch = owner, s.node.watchOwner(owner.Address)
	s.watch.detector.AddReplica(s.evidence, owner)
	s.node.standbyRooms.Put(s.key.Name, s)
	s.watch.rooms.Put(s.key.Name, s)
}

func (s *standbyRoom) setInheritedCount(count int) {
	s.watch.reservedCount += count - s.inheritedCount
	s.inheritedCount = count
}

func (s *standbyRoom) applyReplication(message *wire.Replication) {
	now := s.node.loop.Now()
	ownerVersion := message.RosterVersion
	if ownerVersion < s.rosterVersion {
		message = s.keepOwnRoster(message)
	}
	s.sequence, s.rosterVersion, s.replicationTime = message.Sequence, message.RosterVersion, now
	s.evidence.HandleReplication(message)
	s.isOwnerDraining, s.hintLifetime = message.IsDraining, message.HintLifetime
	s.isFirstRetiring = message.IsFirstRetiring
	s.otherStandby, s.isSecond, s.lastSerial, s.reservedCount = message.OtherStandby, message.IsSecond(), message.LastSerial, message.ReservedCount
	if s.isSecond {
		s.setInheritedCount(0)
	} else {
		s.setInheritedCount(s.reservedCount)
	}
	s.node.workers.SetExpectedCount(s.key, s.reservedCount)
	if message.IsSnapshot {
		s.resetToSnapshot(message, ownerVersion)
	}
	for _, id := range message.RemovedIDs {
		s.removeMember(id)
	}
	for _, state := range message.Members {
		s.putMember(state, now.Sub(eventloop.Time(message.SendTime)))
	}
	s.applyDataStatus(message.Data)
}

// keepOwnRoster returns message with this replica's members and records in place of its older ones. They come from a
// standby that has taken over and not claimed, and would undo the restrictions that this replica has acknowledged.
func (s *standbyRoom) keepOwnRoster(message *wire.Replication) *wire.Replication {
	merged := *message
	merged.RosterVersion, merged.Members = s.rosterVersion, nil
	for _, state := range message.Members {
		if own := s.members.Get(state.Record.ID); own != nil {
			state.Record = own.Record
			merged.Members = append(merged.Members, state)
		}
	}
	return &merged
}

// resetToSnapshot removes the members that the owner, whose roster has ownerVersion, no longer has.
func (s *standbyRoom) resetToSnapshot(message *wire.Replication, ownerVersion uint64) {
	isListed := make(map[protocol.MemberID]bool, len(message.Members))
	for index := range message.Members {
		isListed[message.Members[index].Record.ID] = true
	}
	for _, state := range s.members.ListValues() {
		if !isListed[state.Record.ID] && uint64(state.Record.ID) <= ownerVersion {
			s.removeMember(state.Record.ID)
		}
	}
	for _, path := range s.checkedPaths.ListValues() {
		s.node.send(s.owner.Address, &wire.Envelope{StandbyPath: path})
	}
}

// isOffered reports whether the member's newest offer lists this node.
func (s *standbyRoom) isOffered(state *wire.MemberState) bool {
	return state != nil && slices.Contains(state.Session.StandbyEpochs, s.key.Epoch)
}

// putMember takes the state of an owner whose clock is behind this node's by clockOffset.
func (s *standbyRoom) putMember(state wire.MemberState, clockOffset time.Duration) {
	id := state.Record.ID
	state.Session.ICE.IsNominationHeld = false
	if state.Session.Replica != nil {
		state.Session.Replica = new(*state.Session.Replica)
		media := &state.Session.Replica.Media
		if media.LatestArrivalTime != 0 {
			media.LatestArrivalTime = media.LatestArrivalTime.Add(clockOffset)
		}
		if s.isSecond {
			media.TransportSequence += secondStandbySequenceLead
		}
	}
	if previous := s.members.Get(id); s.isOffered(previous) && (previous.Session.ID != state.Session.ID || !s.isOffered(&state)) {
		s.removeMember(id)
	}
	s.members.Put(id, &state)
	if s.isOffered(&state) {
		s.sendCommand(session.NewPutCommand(s.key, &state))
	}
}

func (s *standbyRoom) removeMember(id protocol.MemberID) {
	if state := s.members.Get(id); s.isOffered(state) {
		s.sendCommand(mediaplane.RemoveSession{Key: session.NewKey(s.key, state)})
	}
	s.members.Delete(id)
	s.checkedPaths.Delete(id)
}

func (s *standbyRoom) handlePathChange(event mediaplane.PathChanged) {
	state := s.members.Get(event.Key.MemberID)
	if state == nil || state.Session.ID != event.Key.SessionID {
		return
	}
	path := &wire.StandbyPath{Key: event.Key, Generation: event.Generation, IsChecked: event.State == mediaplane.PathChecked}
	if path.IsChecked {
		s.checkedPaths.Put(event.Key.MemberID, path)
	} else {
		s.checkedPaths.Delete(event.Key.MemberID)
	}
	s.node.send(s.owner.Address, &wire.Envelope{StandbyPath: path})
}

// unregister removes the replica from the node, and leaves the worker's room open.
func (s *standbyRoom) unregister() {
	s.node.standbyRooms.Delete(s.key.Name)
	s.watch.rooms.Delete(s.key.Name)
	s.watch.detector.RemoveReplica(s.evidence)
	s.setInheritedCount(0)
	if s.watch.rooms.GetCount() == 0 {
		s.node.ownerWatches.Delete(s.owner.Address)
	}
}

func (s *standbyRoom) close() {
	s.unregister()
	s.sendCommand(mediaplane.CloseRoom{Room: s.key})
}

func (s *standbyRoom) sendCommand(command mediaplane.Command) {
	s.node.workers.SendCommand(command)
}
