package transmit

import (
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// HistorySize is the number of a receiver's latest packets that can be repaired.
const HistorySize = 1024

// Kind is what a packet carried.
type Kind uint8

// The kinds of packets.
const (
	KindPadding Kind = iota
	KindAudio
	KindVideo
	KindCopy
)

// Record is the record of one transport sequence number.
type Record struct {
	Frame frames.Token
	// SendTime and LatestCopy describe the packet's most recent transmission. For KindAudio, SendTime is that of the first resend, or 0.
	SendTime  eventloop.Time
	Timestamp uint32
	Numbering frames.Numbering
	// Sequence is the RTP sequence number or, for KindCopy, the original's transport sequence number.
	Sequence    uint16
	LatestCopy  uint16
	PacketIndex uint16
	Generation  uint16
	// size is that of the RTP packet. A bwe.PacketResult also counts the untracked bytes before it.
	size      uint16
	Kind      Kind
	Cut       frames.Cut
	Slot      uint8
	CopyCount uint8
	// DuplicateCount is the copies since the first transmission or the latest retransmission.
	DuplicateCount uint8
	// Temporal is the frame's temporal layer.
	Temporal    uint8
	IsKey       bool
	IsDelivered bool
	IsQueued    bool
}

// IsRetransmitted reports whether a copy has followed a reported loss.
func (p *Record) IsRetransmitted() bool { return p.CopyCount > p.DuplicateCount }

// FindPacket returns nil if the record has been overwritten.
func (l *Link) FindPacket(transportSequence uint16) *Record {
	if age := uint16(l.History.GetNextSequence()) - transportSequence; age == 0 || age >= HistorySize {
		return nil
	}
	return &l.Packets[transportSequence%HistorySize]
}

// FindOriginal returns the record and transport sequence number of a packet's first transmission, or nil.
func (l *Link) FindOriginal(transportSequence uint16) (*Record, uint16) {
	record := l.FindPacket(transportSequence)
	if record != nil && record.Kind == KindCopy {
		return l.FindPacket(record.Sequence), record.Sequence
	}
	return record, transportSequence
}

// PrefetchRecords loads the entries that the next packetCount packets write.
func (l *Link) PrefetchRecords(packetCount int) {
	l.History.PrefetchNext(packetCount)
	prefetch.Ring(l.Packets[:], l.History.GetNextSequence(), int64(packetCount))
}
