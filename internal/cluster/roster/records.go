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
	"github.com/curvato/steadycall/internal/cluster/storeclock"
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
	LastEpoch profile.Epoch `json:"lastEpoch"`
	// ReservedEpochs is valid only while it ends at LastEpoch.
	ReservedEpochs EpochRange     `json:"reservedEpochs,omitzero"`
	Version        uint64         `json:"version"`
	MemberCount    int            `json:"memberCount"`
	WriteTime      eventloop.Time `json:"writeTime"`
	// LogTime is the room's own clock at this write. Each owner continues it with its monotonic clock, so it
	// is never ahead of the time that has passed. An older program writes none, and WriteTime stands in for it.
	LogTime eventloop.Time `json:"logTime,omitzero"`
	// RemovalExpiry is the latest Expiry of the room's Removals. The room is not deleted before it.
	RemovalExpiry storeclock.Time `json:"removalClockExpiry,omitzero"`
	// CreationTime tells the room from an earlier one of the same name. An older program writes none.
	CreationTime eventloop.WallTime `json:"creationTime,omitzero"`
	// UpgradeVersion is the Version of the room's last header before schema.FirstCommittingFormat, or 0.
	UpgradeVersion uint64 `json:"upgradeVersion,omitzero"`
	// GraceVersion is the Version of the room's last header in any earlier format, or 0.
	GraceVersion uint64 `json:"graceVersion,omitzero"`
	// UnreportedVersion is the first change whose webhooks may not have been delivered, or 0 if the
	// owner sends none. The log keeps it and the later ones, whatever their age.
	UnreportedVersion uint64 `json:"unreportedVersion,omitzero"`
	// LostVersions is the latest range that the room has skipped, because a history that the store lacks may have used it.
	LostVersions VersionRange    `json:"lostVersions,omitzero"`
	Messages     MessagePosition `json:"messages,omitzero"`
	History      History         `json:"history,omitzero"`
	// Exposure has the dropped grants that may still serve members, and the leaves that some replica may lack.
	Exposure Exposure `json:"exposure,omitzero"`
	// DroppedHolders has at most one element for each address. The slice is immutable.
	DroppedHolders []DroppedHolder `json:"droppedHolders,omitempty"`
	Span           Span            `json:"span,omitzero"`
	// Meeting is the state at Version.
	Meeting Meeting `json:"meeting,omitzero"`
	// Mutes is the state at Version.
	Mutes RoomMutes `json:"mutes,omitzero"`
	// EndVersion is the Version at the latest end by a host or the server API, or 0. The room was empty at that version.
	EndVersion uint64 `json:"end,omitzero"`
	// RecorderTimes applies while the Meeting has a RecordingVersion.
	RecorderTimes RecorderTimes `json:"recorderTimes,omitzero"`
	// LastBackupID is the last member that a restore has brought back, or 0 once such members may resume. Unlike the
	// restore's generation, it outlasts a loss of the store.
	LastBackupID protocol.MemberID `json:"lastBackupId,omitzero"`
	// TrimmedVersion is the Version at the latest TrimRoom.
	TrimmedVersion uint64 `json:"trimmed,omitzero"`
	// IsIncomplete means that Restore has written only a part of the roster.
	IsIncomplete bool `json:"incomplete,omitzero"`
	// Encoded is the value of the header's key, or empty if the room does not exist. A rising WriteTime makes it unique.
	Encoded string `json:"-"`
	// Revision is that of the header's key when it was read.
	Revision int64 `json:"-"`
	// Floors is set only by ReadHeader.
	Floors Floors `json:"-"`
}

// IsStored reports whether the header was read from the store or written to it.
func (h Header) IsStored() bool { return h.Encoded != "" }

// IsOtherRoom reports whether h and other are of two rooms with one name. That is unknown, and so false, if an older program wrote either.
func (h Header) IsOtherRoom(other Header) bool {
	return h.CreationTime != other.CreationTime && h.CreationTime != 0 && other.CreationTime != 0
}

// Precedes reports whether h is an earlier state of the room than other, or an incomplete one.
func (h Header) Precedes(other Header) bool {
	if h.IsIncomplete {
		return true
	}
	if h.IsOtherRoom(other) {
		if h.CreationTime < other.CreationTime {
			return !other.isVoidClaim(h)
		}
		return h.isVoidClaim(other)
	}
	return cmp.Or(cmp.Compare(h.Owner.Epoch, other.Owner.Epoch), cmp.Compare(h.WriteTime, other.WriteTime)) < 0
}

// isVoidClaim reports whether h is only the claim of a new room, in a store that had lost the earlier room of that name.
// A claim that was delayed can commit before anyone has noticed the loss. After a deletion, h would have a higher version.
func (h Header) isVoidClaim(earlier Header) bool {
	isUnused := h.Owner.Address != "" && h.LastEpoch == h.Owner.Epoch && h.MemberCount == 0 && h.RemovalExpiry == 0
	return isUnused && h.Version < earlier.Version
}

// encode must follow the last change to a header that is to be written.
func (h *Header) encode() { h.Encoded = string(schema.Encode(schema.HeaderFormat, *h)) }

func (h Header) newPut() store.Operation {
	return store.Operation{Kind: store.Put, Key: schema.GetHeaderKey(h.Room), Value: []byte(h.Encoded)}
}

// ListHolders returns the grants of the owner and the standbys that the room has.
func (h Header) ListHolders() []Grant {
	return slices.DeleteFunc([]Grant{h.Owner, h.Standby, h.SecondStandby}, func(grant Grant) bool { return grant.Address == "" })
}

// ListStandbys returns the grants of the standbys that the room has.
func (h Header) ListStandbys() []Grant {
	return slices.DeleteFunc([]Grant{h.Standby, h.SecondStandby}, func(grant Grant) bool { return grant.Address == "" })
}

// Record is one member. Its ID is the version of its join.
type Record struct {
	protocol.Member
	// RequestID and Identity together are the join's idempotency key.
	RequestID        string          `json:"requestId"`
	Rights           protocol.Rights `json:"rights"`
	VideoSlots       int             `json:"videoSlots"`
	IsSignallingOnly bool            `json:"signallingOnly,omitempty"`
	UpdateSequence   uint32          `json:"updateSequence,omitempty"`
	// Section is the index of the section that forwards the member's media. It never changes.
	Section int `json:"section,omitzero"`
	// JoinAttempt is that of the join which has added the member.
	JoinAttempt uint32 `json:"attempt,omitempty"`
	// MuteVersions holds the version of each source's latest mute by an administrator. It can lack those of RoomMutes.
	MuteVersions protocol.SourceVersions `json:"muteVersions,omitzero"`
	// WithheldSources are on in the member's latest update or join, and off in Publishing because of a mute.
	WithheldSources protocol.Publishing `json:"withheldSources,omitzero"`
	// Token is the period of the join's access token. An older program writes none.
	Token protocol.TokenPeriod `json:"token,omitzero"`
	// TokenDigest is the protocol.HashToken of that token. An older program writes none.
	TokenDigest string `json:"tokenDigest,omitempty"`
	// Inviters is the protocol.Issuer.EncodeChain of that token, or empty.
	Inviters string `json:"inviters,omitempty"`
	// Region is the token's claim or that of the join's gateway. It is empty in a cluster without regions.
	Region string `json:"region,omitempty"`
	// DemotedRights are those that a demotion has removed. Rights lacks them.
	DemotedRights protocol.Rights `json:"demotedRights,omitzero"`
	// Admission is zero unless the member has joined without any right, and has one now.
	Admission Admission `json:"admission,omitzero"`
	// InheritsAdmission means that a host has admitted an earlier member of the identity to this meeting.
	InheritsAdmission bool `json:"inheritsAdmission,omitempty"`
	// HasAudienceToken is the token's claim. VisibilityVersion is that of the latest update that has changed IsAudience, or 0.
	HasAudienceToken  bool   `json:"audienceToken,omitempty"`
	VisibilityVersion uint64 `json:"visibilityVersion,omitempty"`
	// IsHostOnly is IsWaiting, except in a record that an earlier release has sent to every client.
	// DisclosureVersion is that of the update that has cleared it, or 0.
	IsHostOnly        bool   `json:"hostOnly,omitempty"`
	DisclosureVersion uint64 `json:"disclosureVersion,omitempty"`
	// SnapshotVersion is that of the latest change of the host right that has changed which entries the client receives, or 0.
	SnapshotVersion uint64 `json:"snapshotVersion,omitempty"`
}

// Change is one entry of the log.
type Change struct {
	Version uint64               `json:"version"`
	Kind    protocol.ChangeKind  `json:"kind"`
	Reason  protocol.LeaveReason `json:"reason,omitempty"`
	Record  Record               `json:"member"`
	// Time is the owner's wall time when the change was staged.
	Time eventloop.WallTime `json:"time"`
	// ClockReading, in a leave, is the owner's at that time.
	ClockReading storeclock.Reading `json:"clock,omitzero"`
	// ClockLagSeconds is how much more than usual ClockReading may lag.
	ClockLagSeconds uint32 `json:"clockLag,omitzero"`
	// LogTime is that of the header with which it was committed. An older program writes none, and Time stands in for it.
	LogTime eventloop.Time `json:"logTime,omitzero"`
	// LastDataIndex, in a leave, is that of the last data message for the member. It outlasts the messages.
	LastDataIndex uint64 `json:"dataIndex,omitzero"`
	// Command lets a later owner recognize the repetition of the command that has made the change.
	Command CommandID `json:"command,omitzero"`
	// Meeting, unless it is nil, replaces the room's. It is immutable.
	Meeting *Meeting `json:"meeting,omitempty"`
	// Mutes, unless it is nil, replaces the room's. It is immutable.
	Mutes *RoomMutes `json:"mutes,omitempty"`
}

// ToProtocol returns changes as the server API has them. Without an audience, clients see the same.
func ToProtocol(changes []Change) []protocol.RosterChange {
	converted := make([]protocol.RosterChange, len(changes))
	for index := range changes {
		converted[index] = changes[index].toProtocol()
	}
	return converted
}

func (c *Change) toProtocol() protocol.RosterChange {
	converted := protocol.RosterChange{
		Version: c.Version, Kind: c.Kind, Member: c.Record.Member, Reason: c.Reason, CommandSequence: c.GetEndSequence(), RevokesTokens: c.RevokesTokens(),
	}
	if c.Meeting != nil {
		converted.Room = c.Meeting.RoomState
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
