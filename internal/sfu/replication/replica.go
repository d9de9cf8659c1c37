package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// secondStandbySequenceLead puts the second standby's transport sequence numbers after those of the first, which can have
// a later replica and can have taken over unnoticed. A client reports no packet below a number that it has reported.
const secondStandbySequenceLead = 6144

// OwnerStatus is what the latest message has said, apart from the members.
type OwnerStatus struct {
	Sequence, RosterVersion, LastSerial uint64
	// OtherStandby takes over before this node if IsSecond, and otherwise becomes its standby. It may be nil.
	OtherStandby                          *wire.Standby
	IsSecond, IsFirstRetiring, IsDraining bool
	ReservedCount                         int
	Data                                  wire.DataStatus
	Sections                              *wire.SectionDirectory
	Mutes                                 roster.RoomMutes
	// HintLifetime counts from ReceiveTime.
	HintLifetime time.Duration
	ReceiveTime  eventloop.Time
}

// Replica is a standby's state of one room. It keeps the sessions whose offers list this node on a worker.
type Replica struct {
	key         mediaplane.RoomKey
	sendCommand func(mediaplane.Command)
	sendPath    func(*wire.StandbyPath)
	status      OwnerStatus
	members     sorted.Map[protocol.MemberID, *wire.MemberState]
	// checkedPaths holds the clients that this node can reach.
	checkedPaths sorted.Map[protocol.MemberID, *wire.StandbyPath]
	// unlistedIDs holds the members from before the latest snapshot that its parts have not listed yet.
	unlistedIDs sorted.Map[protocol.MemberID, protocol.MemberID]
	// rosterPages is the received part of a delta, or nil.
	rosterPages *roster.Delta
}

// NewReplica returns an empty Replica for the grant with key. sendCommand reaches its worker, and sendPath its owner.
func NewReplica(key mediaplane.RoomKey, sendCommand func(mediaplane.Command), sendPath func(*wire.StandbyPath)) *Replica {
	return &Replica{key: key, sendCommand: sendCommand, sendPath: sendPath}
}

// GetStatus returns zero before the first message.
func (r *Replica) GetStatus() OwnerStatus { return r.status }

// GetMember returns nil for an unknown id.
func (r *Replica) GetMember(id protocol.MemberID) *wire.MemberState { return r.members.Get(id) }

// ListMembers returns the members in ID order.
func (r *Replica) ListMembers() []*wire.MemberState { return r.members.ListValues() }

// CountLocalMembers returns the number of members whose media a takeover would move to this node.
func (r *Replica) CountLocalMembers() (count int) {
	_, index := schema.ParseSectionName(r.key.Name)
	for state := range r.members.IterateValues() {
		if state.Record.Section == index {
			count++
		}
	}
	return count
}

// CanReach reports whether this node has a checked path to the member with id.
func (r *Replica) CanReach(id protocol.MemberID) bool { return r.checkedPaths.Get(id) != nil }

// GetReachableCount returns the number of members for which CanReach holds.
func (r *Replica) GetReachableCount() int { return r.checkedPaths.GetCount() }

// CanApply reports whether message is a snapshot, or follows the latest message.
func (r *Replica) CanApply(message *wire.Replication) bool {
	return message.IsSnapshot || message.Sequence == r.status.Sequence+1
}

// Apply takes a message for which CanApply holds.
func (r *Replica) Apply(message *wire.Replication, now eventloop.Time) {
	ownerVersion, version := message.RosterVersion, r.status.RosterVersion
	if ownerVersion < version {
		message = r.keepOwnRoster(message)
	} else if !message.IsPartial {
		version = ownerVersion
	}
	r.status = OwnerStatus{
		Sequence: message.Sequence, RosterVersion: version, LastSerial: message.LastSerial,
		OtherStandby: message.OtherStandby, IsSecond: message.IsSecond(), IsFirstRetiring: message.IsFirstRetiring,
		IsDraining: message.IsDraining, ReservedCount: message.ReservedCount, Data: message.Data,
		Sections: message.Sections, HintLifetime: message.HintLifetime, ReceiveTime: now, Mutes: message.Mutes,
	}
	if message.IsSnapshot {
		r.rosterPages = nil
		for id := range r.members.IterateKeys() {
			r.unlistedIDs.Put(id, id)
		}
	}
	if message.RosterPage != nil {
		r.addRosterPage(message.RosterPage)
	}
	for _, id := range message.RemovedIDs {
		r.removeMember(id)
	}
	for _, state := range message.Members {
		r.markListed(state.Record.ID)
		r.putMember(state, now.Sub(eventloop.Time(message.SendTime)))
	}
	for _, update := range message.CallUpdates {
		if state := r.members.Get(update.MemberID); state != nil {
			state.Call = update.Record
		}
	}
	if !message.IsPartial {
		r.removeUnlisted(ownerVersion)
	}
}

// keepOwnRoster returns message with this replica's members and records in place of its older ones. They come from a
// standby that has taken over and not claimed, and would undo the restrictions that this replica has acknowledged.
func (r *Replica) keepOwnRoster(message *wire.Replication) *wire.Replication {
	merged := *message
	merged.Members, merged.Mutes = nil, r.status.Mutes
	for _, state := range message.Members {
		if own := r.members.Get(state.Record.ID); own != nil {
			state.Record = own.Record
			merged.Members = append(merged.Members, state)
		}
	}
	return &merged
}

// markListed repeats the path of a member in a snapshot, whose owner may not know it.
func (r *Replica) markListed(id protocol.MemberID) {
	if r.unlistedIDs.Get(id) != 0 {
		r.unlistedIDs.Delete(id)
		if path := r.checkedPaths.Get(id); path != nil {
			r.sendPath(path)
		}
	}
}

// removeUnlisted ends a snapshot. It removes the members that the owner, whose roster has ownerVersion, no longer has.
func (r *Replica) removeUnlisted(ownerVersion uint64) {
	for _, id := range r.unlistedIDs.TakeFirst(r.unlistedIDs.GetCount()) {
		if uint64(id) <= ownerVersion || ownerVersion == r.status.RosterVersion {
			r.removeMember(id)
		}
	}
}

// IsOffered reports whether the member's newest offer lists this node.
func (r *Replica) IsOffered(state *wire.MemberState) bool {
	return state != nil && slices.Contains(state.Session.StandbyEpochs, r.key.Epoch)
}

// putMember takes the state of an owner whose clock is behind this node's by clockOffset.
func (r *Replica) putMember(state wire.MemberState, clockOffset time.Duration) {
	id := state.Record.ID
	state.Session.ICE.IsNominationHeld = false
	if state.Session.Replica != nil {
		state.Session.Replica = new(*state.Session.Replica)
		media := &state.Session.Replica.Media
		media.ShiftArrivalTimes(clockOffset)
		if r.status.IsSecond {
			media.TransportSequence += secondStandbySequenceLead
		}
	}
	if previous := r.members.Get(id); r.IsOffered(previous) &&
		(previous.Session.ID != state.Session.ID || !r.IsOffered(&state)) {
		r.removeMember(id)
	}
	r.members.Put(id, &state)
	if r.IsOffered(&state) {
		r.sendCommand(session.NewPutCommand(r.key, &state))
	}
}

func (r *Replica) removeMember(id protocol.MemberID) {
	if state := r.members.Get(id); r.IsOffered(state) {
		r.sendCommand(mediaplane.RemoveSession{Key: session.NewKey(r.key, state)})
	}
	r.members.Delete(id)
	r.checkedPaths.Delete(id)
}

// HandlePathChange takes the worker's report, and passes it to the owner.
func (r *Replica) HandlePathChange(event mediaplane.PathChanged) {
	state := r.members.Get(event.Key.MemberID)
	if state == nil || state.Session.ID != event.Key.SessionID {
		return
	}
	path := &wire.StandbyPath{Key: event.Key, Generation: event.Generation, IsChecked: event.State == mediaplane.PathChecked}
	if path.IsChecked {
		r.checkedPaths.Put(event.Key.MemberID, path)
	} else {
		r.checkedPaths.Delete(event.Key.MemberID)
	}
	r.sendPath(path)
}
