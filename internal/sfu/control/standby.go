package control

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// standbyRoom is the replica of a room for which this node holds the standby's grant.
type standbyRoom struct {
	node  *Node
	key   mediaplane.RoomKey
	owner roster.Grant
	watch *ownerWatch

	sequence      uint64
	rosterVersion uint64
	members       sorted.Map[protocol.MemberID, *wire.MemberState]
	data          dataLog
	speakers      *protocol.Speakers
	reservedCount int
	isDamped      bool
	// checkedPaths holds the clients that this node can reach.
	checkedPaths sorted.Map[protocol.MemberID, *wire.StandbyPath]

	openTime, replicationTime eventloop.Time
	// checkTime and responseTime are those of the latest CheckClients and ClientsResponded.
	checkTime, responseTime eventloop.Time
}

func (n *Node) handleReplication(address string, message *wire.Replication) {
	key := mediaplane.RoomKey{Name: message.Room, Epoch: message.Standby.Epoch}
	if message.IsReleased {
		if s := n.getStandbyRoom(key); s != nil {
			s.close()
		}
		return
	}
	n.yieldRoom(message.Room, message.Owner)
	if room := n.rooms.Get(message.Room); room != nil {
		room.sendLocation(address)
		return
	}
	// Only a grant's first message opens it, so a grant that has been closed is never used again.
	if message.Sequence == 1 && message.Standby == n.newGrant(key.Epoch) {
		n.openStandbyRoom(key, message.Owner)
	}
	s := n.getStandbyRoom(key)
	ack := &wire.ReplicationAck{Room: key.Name, StandbyEpoch: key.Epoch, Sequence: message.Sequence}
	switch {
	case s == nil:
		ack.IsDeclined = true
	case !message.IsSnapshot && message.Sequence != s.sequence+1:
		ack.NeedsSnapshot = true
	default:
		s.applyReplication(message)
		if message.IsHandover && n.drain == nil {
			s.promote(true)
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
	s := &standbyRoom{node: n, key: key, owner: owner, openTime: n.loop.Now(), watch: n.watchOwner(owner.Address)}
	n.standbyRooms.Put(key.Name, s)
	s.watch.rooms.Put(key.Name, s)
	s.sendCommand(mediaplane.OpenRoom{Room: key, IsStandby: true})
}

func (s *standbyRoom) applyReplication(message *wire.Replication) {
	now := s.node.loop.Now()
	s.sequence, s.rosterVersion, s.isDamped, s.replicationTime = message.Sequence, message.RosterVersion, message.IsDamped, now
	s.watch.reservedCount += message.ReservedCount - s.reservedCount
	s.reservedCount, s.speakers = message.ReservedCount, message.Speakers
	s.node.workers.setExpectedCount(s.key, s.reservedCount)
	if message.IsSnapshot {
		s.resetToSnapshot(message)
	}
	for _, id := range message.RemovedIDs {
		s.removeMember(id)
	}
	for _, state := range message.Members {
		s.putMember(state)
	}
	for _, data := range message.Data {
		s.data.appendMessage(now, data)
	}
	s.data.removeExpired(now)
}

func (s *standbyRoom) resetToSnapshot(message *wire.Replication) {
	s.data = dataLog{}
	isListed := make(map[protocol.MemberID]bool, len(message.Members))
	for index := range message.Members {
		isListed[message.Members[index].Record.ID] = true
	}
	for _, state := range s.members.ListValues() {
		if !isListed[state.Record.ID] {
			s.removeMember(state.Record.ID)
		}
	}
	for _, path := range s.checkedPaths.ListValues() {
		s.node.send(s.owner.Address, &wire.Envelope{StandbyPath: path})
	}
}

// isOffered reports whether the member's newest offer lists this node.
func (s *standbyRoom) isOffered(state *wire.MemberState) bool {
	return state != nil && state.Session.StandbyEpoch == s.key.Epoch
}

func (s *standbyRoom) putMember(state wire.MemberState) {
	id := state.Record.ID
	state.Session.ICE.IsNominationHeld = false
	if previous := s.members.Get(id); s.isOffered(previous) {
		if previous.Session.ID != state.Session.ID {
			s.removeMember(id)
		} else if previous.Session.ICE.Generation != state.Session.ICE.Generation {
			s.checkedPaths.Delete(id)
		}
	}
	s.members.Put(id, &state)
	if s.isOffered(&state) {
		s.sendCommand(newPutSession(s.key, &state))
	}
}

func (s *standbyRoom) removeMember(id protocol.MemberID) {
	if state := s.members.Get(id); s.isOffered(state) {
		s.sendCommand(mediaplane.RemoveSession{Key: newSessionKey(s.key, state)})
	}
	s.members.Delete(id)
	s.checkedPaths.Delete(id)
}

func (s *standbyRoom) handlePathChange(event mediaplane.PathChanged) {
	state := s.members.Get(event.Key.MemberID)
	if state == nil || state.Session.ID != event.Key.SessionID || state.Session.ICE.Generation != event.Generation {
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
	s.watch.reservedCount -= s.reservedCount
	if s.watch.rooms.GetCount() == 0 {
		s.node.ownerWatches.Delete(s.owner.Address)
	}
}

func (s *standbyRoom) close() {
	s.unregister()
	s.sendCommand(mediaplane.CloseRoom{Room: s.key})
}

func (s *standbyRoom) sendCommand(command mediaplane.Command) {
	s.node.workers.sendCommand(command)
}
