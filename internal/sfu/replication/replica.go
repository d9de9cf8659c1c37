package replication

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
	"github.com/curvato/steadycall/protocol"
)

// secondSequenceLead puts the second standby's transport sequence numbers after those of the first, which has a later
// replica and may have taken over unnoticed. A client would otherwise report every packet in flight as lost.
const secondSequenceLead = 6144

// Replica is a standby's copy of one room. It keeps the node's media workers in step with it.
type Replica struct {
	// Latest is the latest message that has been applied, at UpdateTime. It is nil before the first.
	Latest     *wire.Replication
	UpdateTime eventloop.Time
	Members    sorted.Map[protocol.MemberID, *wire.MemberState]
	Data       room.DataLog
	EndedCalls room.EndedCalls
	Sections   wire.SectionList

	key         mediaplane.RoomKey
	network     wire.Network
	sendCommand func(mediaplane.Command)
	// checkedPaths holds the clients that this node can reach.
	checkedPaths sorted.Map[protocol.MemberID, *wire.StandbyPath]
}

// NewReplica returns an empty Replica for the standby's grant of key.
func NewReplica(key mediaplane.RoomKey, network wire.Network, sendCommand func(mediaplane.Command)) *Replica {
	return &Replica{key: key, network: network, sendCommand: sendCommand}
}

// ApplyMessage applies message, unless an earlier one is missing.
func (s *Replica) ApplyMessage(now eventloop.Time, message *wire.Replication) (isApplied bool) {
	if !message.IsSnapshot && (s.Latest == nil || message.Sequence != s.Latest.Sequence+1) {
		return false
	}
	s.Latest, s.UpdateTime = message, now
	if message.IsSnapshot {
		s.resetToSnapshot(message)
	}
	for _, id := range message.RemovedIDs {
		s.removeMember(id)
	}
	for _, state := range message.Members {
		state.Quality.ReceiveTime = now
		s.putMember(state)
	}
	for _, call := range message.EndedCalls {
		s.EndedCalls.Put(call.MemberID, call)
	}
	if message.Sections != nil {
		s.Sections = *message.Sections
	}
	if message.Roster != nil {
		s.EndedCalls.RemoveBefore(message.Roster.Header.UnreportedVersion)
	}
	for _, data := range message.Data {
		s.Data.AppendMessage(now, data)
	}
	s.Data.RemoveExpired(now, s.Members.ListValues)
	return true
}

// GetProtectedCount returns the number of clients to which this node has a checked path.
func (s *Replica) GetProtectedCount() int { return s.checkedPaths.GetCount() }

// HasCheckableClients reports whether a member has answered an offer that lists this node.
func (s *Replica) HasCheckableClients() bool {
	return s.GetProtectedCount() > 0 || slices.ContainsFunc(s.Members.ListValues(), func(state *wire.MemberState) bool {
		return s.isOffered(state) && state.Session.ICE.RemoteUsername != ""
	})
}

func (s *Replica) resetToSnapshot(message *wire.Replication) {
	s.Data = room.DataLog{}
	isListed := make(map[protocol.MemberID]bool, len(message.Members))
	for index := range message.Members {
		isListed[message.Members[index].Record.ID] = true
	}
	for _, state := range s.Members.ListValues() {
		if !isListed[state.Record.ID] {
			s.removeMember(state.Record.ID)
		}
	}
	for _, path := range s.checkedPaths.ListValues() {
		s.network.Send(s.Latest.Owner.Address, &wire.Envelope{StandbyPath: path})
	}
}

// isOffered reports whether the member's newest offer lists this node.
func (s *Replica) isOffered(state *wire.MemberState) bool {
	return state != nil && slices.Contains(state.Session.StandbyEpochs, s.key.Epoch)
}

func (s *Replica) putMember(state wire.MemberState) {
	id := state.Record.ID
	state.Session.ICE.IsNominationHeld = false
	if state.Session.Replica != nil && s.Latest.IsSecond() {
		state.Session.Replica = new(*state.Session.Replica)
		state.Session.Replica.Media.TransportSequence += secondSequenceLead
	}
	previous := s.Members.Get(id)
	if s.isOffered(previous) && (previous.Session.ID != state.Session.ID || !s.isOffered(&state)) {
		s.removeMember(id)
	}
	s.Members.Put(id, &state)
	if s.isOffered(&state) {
		s.sendCommand(session.NewPutCommand(s.key, &state))
	}
}

func (s *Replica) removeMember(id protocol.MemberID) {
	if state := s.Members.Get(id); s.isOffered(state) {
		s.sendCommand(mediaplane.RemoveSession{Key: session.NewKey(s.key, state)})
	}
	s.Members.Delete(id)
	s.checkedPaths.Delete(id)
}

// HandlePathChange takes a worker's event, and reports it to the owner.
func (s *Replica) HandlePathChange(event mediaplane.PathChanged) {
	state := s.Members.Get(event.Key.MemberID)
	if state == nil || state.Session.ID != event.Key.SessionID {
		return
	}
	path := &wire.StandbyPath{
		Key: wireconv.EncodeSessionKey(event.Key), Generation: event.Generation,
		IsChecked: event.State == mediaplane.PathChecked,
	}
	if path.IsChecked {
		s.checkedPaths.Put(event.Key.MemberID, path)
	} else {
		s.checkedPaths.Delete(event.Key.MemberID)
	}
	s.network.Send(s.Latest.Owner.Address, &wire.Envelope{StandbyPath: path})
}
