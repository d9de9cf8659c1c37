package wire

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// TimeRange bounds an instant on the clock of a node's loop. The zero value means that the instant is unknown.
type TimeRange struct{ Earliest, Latest eventloop.Time }

// IsKnown reports whether r is not the zero value.
func (r TimeRange) IsKnown() bool { return r != TimeRange{} }

// HistoryRequest ends the term of a room's previous owner, and asks it for the next page of its data log. An older program does not answer.
type HistoryRequest struct {
	Room string
	// PreviousOwner may also be the grant of a standby, which then ends.
	Owner, PreviousOwner roster.Grant
	// AfterIndex precedes the page.
	AfterIndex uint64
	// TargetIndex, if it is not 0, asks the node at HolderAddress for the entries up to that one, from any log that holds it. PreviousOwner is then zero.
	TargetIndex   uint64
	HolderAddress string
	// RequestTime is on the clock of the sender's loop.
	RequestTime eventloop.Time
}

// HistoryReply answers Request.
type HistoryReply struct {
	Request HistoryRequest
	// SendTime is on the clock of the sender's loop.
	SendTime eventloop.Time
	// IsMissing means that the sender does not serve the room under Request.PreviousOwner, and has no log of that term, or none with Request.TargetIndex.
	IsMissing bool
	// Data is the page, and DataAges holds the time since the delivery of each entry, or since its acceptance while it is pending.
	Data     []protocol.Data
	DataAges []time.Duration
	// DataAcceptanceTimes holds, on the clock of SendTime, when an owner accepted each entry.
	DataAcceptanceTimes []TimeRange
	// Summary is set in the last page. With Request.TargetIndex, it is set if the page follows its BaseIndex instead of Request.AfterIndex.
	Summary *HistorySummary
}

// HistorySummary is the state of a room's data messages at the end of an owner's term or a standby's grant.
type HistorySummary struct {
	// Successor is the grant to which the owner yielded, or zero.
	Successor roster.Grant
	// EarlierOwner is the grant whose log the owner was still waiting for, or zero.
	EarlierOwner roster.Grant
	// HasOwnerTimes means that the sender has dated the entries as their owner. The times in any other copy are late by an unknown duration.
	HasOwnerTimes bool
	// IsExcluded means that the grant was released or declined as a standby's, so that its owner may have echoed without it and without a store write.
	IsExcluded bool
	// IsSuccessorListed means that the room's header names Successor, so that no other node claims the room while it answers.
	IsSuccessorListed bool
	RosterVersion     uint64
	// BaseIndex precedes the log, and clients may have seen it up to DeliveredIndex. The log lacks that entry if the term ended during a backfill.
	BaseIndex, DeliveredIndex uint64
	// BaseTime, on the clock of HistoryReply.SendTime, is the delivery time of the last entry that has expired, or 0.
	BaseTime eventloop.Time
	// DeliveryTime, on the same clock, is that of the last entry, or of its acceptance while it is pending, or 0.
	DeliveryTime eventloop.Time
	// LastSerial is the serial up to which the log has every echoed message that has not expired.
	LastSerial uint64
	Members    []HistoryMember
}

// HistoryMember holds the fields of a MemberState that concern data messages.
type HistoryMember struct {
	ID                       protocol.MemberID
	DataSequence             uint32
	IsDataSequenceKnown      bool
	DataIndex, LostDataIndex uint64
}
