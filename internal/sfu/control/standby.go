package control

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// standbyRoom is the replica of a room for which this node holds the standby's grant.
type standbyRoom struct {
	node     *Node
	key      mediaplane.RoomKey
	owner    roster.Grant
	watch    *ownerWatch
	evidence *detector.Replica
	replica  *replication.Replica
	// inheritedCount is the reserved count while this node ranks first, and otherwise 0.
	inheritedCount int
	// reservedCount is the size of the room, whatever this node's rank.
	reservedCount int
	// emptyFeedTime is when the room's writer last fed this section no members, or 0. It feeds standbys only while the
	// owner is silent.
	emptyFeedTime eventloop.Time
}

func (n *Node) handleReplication(address string, message *wire.Replication) {
	if n.resolveRecreation(message) {
		return
	}
	key := mediaplane.RoomKey{Name: message.Room, Epoch: message.Standby.Epoch}
	if s := n.getStandbyRoom(key); s != nil && s.owner == message.Owner {
		message = s.replica.JoinRosterPages(message)
	}
	n.archiveDelta(message)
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
	case !s.replica.CanApply(message):
		ack.NeedsSnapshot = true
	case !message.IsSnapshot && message.Roster != nil && n.archive.LacksState(message.Roster.Header):
		// The delta does not continue the archived copy, which another holder has replaced.
		ack.NeedsSnapshot = true
	default:
		s.applyReplication(message)
		ack.RosterVersion = s.replica.GetStatus().RosterVersion
		// The owner decided on a reported load, which lacks the rooms that other owners have handed over since.
		if message.IsHandoverOptional && n.getLoad().GetUsedShare(message.ReservedCount) > 1 {
			ack.IsHandoverRefused = true
			break
		}
		// A handover that was delayed may have been revoked since. The owner repeats one that it still requests.
		if message.IsHandover && !n.moves.IsDraining() && n.loop.Now().Sub(s.watch.peer.GetContactTime()) < detector.SuspicionTimeout {
			r := s.promote(true)
			if r.mover.InheritMoves(message.MoveCount); message.Trial != nil {
				r.observeTrial(address, message.Trial)
			}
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
	s.replica = replication.NewReplica(key, s.sendCommand, s.sendPath)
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

func (s *standbyRoom) setReservedCount(count int, isSecond bool) {
	inheritedCount := count
	if isSecond {
		inheritedCount = 0
	}
	s.watch.reservedCount += inheritedCount - s.inheritedCount
	s.watch.anyRankCount += count - s.reservedCount
	s.inheritedCount, s.reservedCount = inheritedCount, count
}

func (s *standbyRoom) applyReplication(message *wire.Replication) {
	s.evidence.HandleReplication(message)
	s.setReservedCount(message.ReservedCount, message.IsSecond())
	s.node.workers.SetExpectedCount(s.key, message.ReservedCount)
	s.replica.Apply(message, s.node.loop.Now())
}

func (s *standbyRoom) sendPath(path *wire.StandbyPath) {
	s.node.send(s.owner.Address, &wire.Envelope{StandbyPath: path})
}

// unregister removes the replica from the node, and leaves the worker's room open.
func (s *standbyRoom) unregister() {
	s.node.standbyRooms.Delete(s.key.Name)
	s.watch.rooms.Delete(s.key.Name)
	s.watch.detector.RemoveReplica(s.evidence)
	s.setReservedCount(0, false)
	if s.watch.rooms.GetCount() == 0 {
		s.node.ownerWatches.Delete(s.owner.Address)
	}
}

func (s *standbyRoom) close() {
	s.unregister()
	s.node.archive.HandleRoleEnd(s.key.Name)
	s.sendCommand(mediaplane.CloseRoom{Room: s.key})
}

func (s *standbyRoom) sendCommand(command mediaplane.Command) {
	s.node.workers.SendCommand(command)
}
