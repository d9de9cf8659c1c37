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
	*replication.Replica
	node  *Node
	key   mediaplane.RoomKey
	owner roster.Grant
	// watch has been that of owner since openTime.
	watch      *ownerWatch
	openTime   eventloop.Time
	succession detector.Succession
	// inheritedCount is the room's reserved capacity while this node ranks first, and otherwise 0.
	inheritedCount int
	// measurementEndTime is when the latest wire.PathRequest expires.
	measurementEndTime eventloop.Time
}

func (n *Node) handleReplication(address string, message *wire.Replication) {
	n.archiveDelta(message.Roster)
	key := mediaplane.RoomKey{Name: message.Room, Epoch: message.Standby.Epoch}
	switch s := n.getStandbyRoom(key); {
	case message.IsReleased:
		if s != nil && s.owner.Address == address {
			s.close()
		}
		return
	case s != nil && message.IsSnapshot && message.Owner.Epoch > s.owner.Epoch:
		s.unregister()
		s.register(message.Owner)
	}
	n.yieldRoom(message.Room, message.Owner)
	if owner := n.getKnownOwner(message.Room); owner.Epoch > message.Owner.Epoch {
		n.send(address, &wire.Envelope{Location: &wire.Location{Room: message.Room, Owner: owner}})
		return
	}
	// Only a grant's first message opens it, so a grant that has been closed is never used again.
	if message.Sequence == 1 && message.Standby == n.newGrant(key.Epoch) {
		n.openStandbyRoom(key, message.Owner)
	}
	s := n.getStandbyRoom(key)
	isApplied := s != nil && s.applyReplication(message)
	switch {
	// A handover that was delayed may have been revoked since. The owner repeats one that it still requests.
	case isApplied && message.IsHandover && n.drain == nil && s.watch.hasJustAnswered():
		s.promote(true)
	case !isApplied || !message.IsAckOptional:
		n.send(address, &wire.Envelope{ReplicationAck: &wire.ReplicationAck{
			Room: key.Name, StandbyEpoch: key.Epoch, Sequence: message.Sequence,
			IsDeclined: s == nil, NeedsSnapshot: s != nil && !isApplied,
		}})
	}
}

// followSuccessor makes a standby watch the node to which its owner, at address, has yielded. If that node fails
// before it adopts the standby, the standby would otherwise keep watching a live node, and naming it in lookups.
func (n *Node) followSuccessor(address string, location *wire.Location) {
	s, owner := n.standbyRooms.Get(location.Room), location.Owner
	if s != nil && s.owner.Address == address && owner.Address != "" && owner.Address != n.self.Address &&
		s.owner.Epoch < owner.Epoch && owner.Epoch < s.key.Epoch {
		s.unregister()
		s.register(owner)
	}
}

func (n *Node) openStandbyRoom(key mediaplane.RoomKey, owner roster.Grant) {
	if previous := n.standbyRooms.Get(key.Name); previous != nil {
		if previous.key.Epoch > key.Epoch {
			return
		}
		previous.close()
	}
	s := &standbyRoom{Replica: replication.NewReplica(key, n.config.Network, n.workers.SendCommand), node: n, key: key}
	s.register(owner)
	s.sendCommand(mediaplane.OpenRoom{Room: key, IsStandby: true})
}

// register adds the replica to the node, and watches owner for it.
func (s *standbyRoom) register(owner roster.Grant) {
	s.owner, s.watch, s.openTime = owner, s.node.watchOwner(owner.Address), s.node.loop.Now()
	s.succession = detector.Succession{}
	s.node.standbyRooms.Put(s.key.Name, s)
	s.watch.rooms.Put(s.key.Name, s)
}

func (s *standbyRoom) setInheritedCount(count int) {
	s.watch.reservedCount += count - s.inheritedCount
	s.inheritedCount = count
}

func (s *standbyRoom) applyReplication(message *wire.Replication) (isApplied bool) {
	isApplied = s.ApplyMessage(s.node.loop.Now(), message)
	if !isApplied {
		return false
	}
	s.succession.IsSecond = message.IsSecond() && !s.node.isCutOffFromClients(message.OtherStandby.Address)
	if message.IsSecond() {
		s.setInheritedCount(0)
	} else {
		s.setInheritedCount(message.ReservedCount)
	}
	s.node.workers.SetExpectedCount(s.key, message.ReservedCount)
	return true
}

// isCutOffFromClients reports whether the peer at address knows that no client reaches it, and so will take no room.
func (n *Node) isCutOffFromClients(address string) bool {
	peer := n.monitor.GetPeer(address)
	return peer != nil && peer.Load.Quarantine == wire.CauseUnreachable
}

// unregister removes the replica from the node, and leaves the worker's room open.
func (s *standbyRoom) unregister() {
	s.node.standbyRooms.Delete(s.key.Name)
	s.watch.rooms.Delete(s.key.Name)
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
