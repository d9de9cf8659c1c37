// Package roster is the durable, ordered membership of a room.
//
// A room is a header, one key for each member and a log of recent changes, which is applied
// over those keys. Every write compares the header and rewrites it, so a room has
// one writer at a time, and a claim by a new owner fences the previous one.
package roster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Retention is how long a change stays in the log, and an empty room in the
// store. The log holds the idempotency keys of former members, so this bounds
// the delay of a harmless retry. A longer time makes the store larger.
const Retention = 10 * time.Minute

// Grant gives one process the right to own a room under Epoch, once.
type Grant struct {
	// Address is the node's cluster address; it is empty if there is no such node.
	Address string `json:"address,omitempty"`
	// Incarnation identifies one start of the node's process.
	Incarnation uint64        `json:"incarnation,omitempty"`
	Epoch       profile.Epoch `json:"epoch,omitempty"`
}

// Header is a room's assignment and roster version.
type Header struct {
	Room string `json:"room"`
	// Owner.Epoch never decreases. It is kept when an empty room is released.
	Owner   Grant `json:"owner"`
	Standby Grant `json:"standby"`
	// SecondStandby ranks after Standby.
	SecondStandby Grant `json:"secondStandby,omitzero"`
	// LastEpoch is the highest epoch granted.
	LastEpoch   profile.Epoch `json:"lastEpoch"`
	Version     uint64        `json:"version"`
	MemberCount int           `json:"memberCount"`
	// WriteTime orders the writes of one epoch. It follows the writer's wall clock, but always rises.
	WriteTime eventloop.Time `json:"writeTime"`
	// RoomAge is how long the room had been owned at WriteTime. Each owner continues
	// it with its own monotonic clock, so it needs no agreement between clocks.
	RoomAge time.Duration `json:"roomAge,omitzero"`
	// CreationTime orders the rooms that have had the same name. An older program writes none.
	CreationTime eventloop.Time `json:"creationTime,omitzero"`
	// DefersMembers is set in every header that is written. The previous release reads it to learn
	// that a member's key is written only when its change leaves the log.
	DefersMembers bool `json:"defersMembers,omitzero"`
	// IsIncomplete means that Restore has written only a part of the roster.
	IsIncomplete bool `json:"incomplete,omitzero"`
	// UnreportedVersion is that of the first change whose webhooks have not been delivered, or 0 if webhooks are off.
	UnreportedVersion uint64 `json:"unreportedVersion,omitzero"`
	// OverrideExpiryMillis is when the last TokenOverride expires. The room is not deleted before then.
	OverrideExpiryMillis int64 `json:"overrideExpiry,omitzero"`
	// Encoded is the value of the header's key, or empty if the room does not exist. A rising WriteTime makes it unique.
	Encoded string `json:"-"`
	// LocalWriteTime is when the header was written, on the clock of this process.
	// Only a header of a Writer, or of a Copy that came from one, has it.
	LocalWriteTime eventloop.Time `json:"-"`
}

// IsStored reports whether the header was read from the store or written to it.
func (h Header) IsStored() bool { return h.Encoded != "" }

// Precedes reports whether h is an earlier state of the room than other, or an incomplete one.
func (h Header) Precedes(other Header) bool {
	if h.IsIncomplete {
		return true
	}
	// A room that an older program has written is ordered by epoch alone.
	isRecreated := h.CreationTime != other.CreationTime && h.CreationTime != 0 && other.CreationTime != 0
	if isRecreated {
		return h.CreationTime < other.CreationTime
	}
	return cmp.Or(cmp.Compare(h.Owner.Epoch, other.Owner.Epoch), cmp.Compare(h.Version, other.Version),
		cmp.Compare(h.WriteTime, other.WriteTime)) < 0
}

// advanceWriteTime makes the header's encoding differ from all earlier ones, which conditional writes rely on.
func (h *Header) advanceWriteTime(loop *eventloop.Loop) {
	h.WriteTime, h.LocalWriteTime = max(loop.GetWallTime(), h.WriteTime+1), loop.Now()
}

// encode must follow the last change to a header that is to be written.
func (h *Header) encode() {
	h.DefersMembers = true
	h.Encoded = string(schema.Encode(schema.HeaderFormat, *h))
}

func (h Header) newPut() store.Operation {
	return store.Operation{Kind: store.Put, Key: schema.GetHeaderKey(h.Room), Value: []byte(h.Encoded)}
}

// ListHolders returns the grants of the owner and the standbys that the room has.
func (h Header) ListHolders() []Grant {
	return slices.DeleteFunc([]Grant{h.Owner, h.Standby, h.SecondStandby}, func(grant Grant) bool {
		return grant.Address == ""
	})
}

// Record is one member. Its ID is the version of its join.
type Record struct {
	protocol.Member
	// RequestID and Identity together are the join's idempotency key.
	RequestID string `json:"requestId"`
	// Rights hides Member.Rights, which the previous release does not read from a message between processes.
	Rights           protocol.Rights `json:"rights"`
	VideoSlots       int             `json:"videoSlots"`
	ProtocolVersion  int             `json:"protocolVersion,omitempty"`
	IsSignallingOnly bool            `json:"signallingOnly,omitempty"`
	UpdateSequence   uint32          `json:"updateSequence,omitempty"`
	MuteVersions     MuteVersions    `json:"muteVersions,omitzero"`
	// Section is the part of the room that has the member's media session. It never changes.
	Section int `json:"section,omitempty"`
	// Token is the period of the access token with which the member joined.
	Token protocol.TokenPeriod `json:"token,omitzero"`
}

// ToMember returns what clients see of the record.
func (r *Record) ToMember() protocol.Member {
	member := r.Member
	member.Rights = r.Rights
	return member
}

// GetLayout returns the m-line layout of the member's sessions.
func (r *Record) GetLayout() profile.Layout {
	return profile.Layout{VideoSlots: r.VideoSlots, IsExtended: r.ProtocolVersion >= 2}
}

// Change is one entry of the log.
type Change struct {
	Version uint64               `json:"version"`
	Kind    protocol.ChangeKind  `json:"kind"`
	Reason  protocol.LeaveReason `json:"reason,omitempty"`
	Record  Record               `json:"member"`
	// Time is on the owner's wall clock, and is only for display.
	Time eventloop.Time `json:"time"`
	// RoomAge is as in Header, and decides when the change leaves the log.
	RoomAge time.Duration `json:"roomAge,omitzero"`
	// Origin is the member's command that made the change, or zero.
	Origin CommandID `json:"origin,omitzero"`
	// Override, if it is set, replaces that of the record's identity.
	Override *TokenOverride `json:"override,omitempty"`
}

// CommandID is the idempotency key of a protocol.Command.
type CommandID struct {
	SenderID protocol.MemberID `json:"sender"`
	Sequence uint32            `json:"sequence"`
}

// GetMemberCountDelta returns 1 for a join, -1 for a leave and 0 for an update.
func (c *Change) GetMemberCountDelta() int {
	switch c.Kind {
	case protocol.ChangeJoin:
		return 1
	case protocol.ChangeLeave:
		return -1
	default:
		return 0
	}
}

// ToProtocol returns what clients see of changes.
func ToProtocol(changes []Change) []protocol.RosterChange {
	converted := make([]protocol.RosterChange, len(changes))
	for index, change := range changes {
		converted[index] = protocol.RosterChange{
			Version: change.Version, Kind: change.Kind, Member: change.Record.ToMember(), Reason: change.Reason,
			HasNewRights: change.Kind == protocol.ChangeUpdate && change.Override != nil,
		}
		if muted := change.Record.MuteVersions.getMutedAfter(change.Version - 1); muted != (protocol.Publishing{}) {
			converted[index].Muted = new(muted)
		}
	}
	return converted
}

func getMemberPrefix(room string) string { return schema.GetRosterPrefix(room) + "members/" }

func getLogPrefix(room string) string { return schema.GetRosterPrefix(room) + "log/" }

func getMemberKey(room string, id protocol.MemberID) string {
	return fmt.Sprintf("%s%08x", getMemberPrefix(room), id)
}

func getLogKey(room string, version uint64) string {
	return fmt.Sprintf("%s%016x", getLogPrefix(room), version)
}
