package forwarder

import (
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// PartitionID names one Room among those of a spread room.
type PartitionID struct {
	Section int `cbor:"1,keyasint,omitempty"`
	// Epoch is that of the section's owner.
	Epoch       profile.Epoch `cbor:"2,keyasint,omitempty"`
	WorkerIndex int           `cbor:"3,keyasint,omitempty"`
}

// RelayBatch is what one partition of a room sends to all the others. It is immutable once sent, so they may
// read it on any thread. Its times are on the clock of its source. Between nodes it travels as CBOR.
type RelayBatch struct {
	Source   PartitionID    `cbor:"1,keyasint,omitempty"`
	SendTime eventloop.Time `cbor:"2,keyasint,omitempty"`
	Entries  []RelayEntry   `cbor:"3,keyasint,omitempty"`
	// Demands replaces the partition's previous list if HasDemands is set. It is in track order.
	Demands []ingest.Demand `cbor:"4,keyasint,omitempty"`
	// Dominant is 0 unless the dominant speaker has changed or is repeated.
	Dominant protocol.MemberID `cbor:"5,keyasint,omitempty"`
	// If IsTick is set, VideoInputs lists the partition's senders that have video, and AudioInputs its other senders.
	VideoInputs []MemberInput `cbor:"6,keyasint,omitempty"`
	AudioInputs []MemberInput `cbor:"-"`
	HasDemands  bool          `cbor:"7,keyasint,omitempty"`
	IsTick      bool          `cbor:"8,keyasint,omitempty"`
	// IsLeader means that the source chooses the room's speakers.
	IsLeader bool `cbor:"9,keyasint,omitempty"`
	// Report is in each tick of a section's first partition.
	Report *SectionReport `cbor:"10,keyasint,omitempty"`
}

// ConcernsOtherSections reports whether the batch is more than a tick for the partitions of its own section.
func (b *RelayBatch) ConcernsOtherSections() bool {
	return len(b.Entries)+len(b.VideoInputs) > 0 || b.HasDemands || b.Dominant != 0 || b.Report != nil
}

// RelayEntry holds the state of a sender, one of its decrypted RTP packets, or neither if its relaying has ended.
type RelayEntry struct {
	MemberID protocol.MemberID   `cbor:"1,keyasint,omitempty"`
	State    *ingest.SenderState `cbor:"2,keyasint,omitempty"`
	Packet   []byte              `cbor:"3,keyasint,omitempty"`
	// OwnerEpochs accompanies State. It maps each other section's index to the epoch of the owner that the source
	// relays to, or to 0 if it knows none.
	OwnerEpochs map[int]profile.Epoch `cbor:"4,keyasint,omitempty"`
	// ArrivalTime is when Packet reached the host.
	ArrivalTime eventloop.Time `cbor:"-"`
}

// MemberInput is when a member sent the latest packet that has arrived.
type MemberInput struct {
	MemberID protocol.MemberID `cbor:"1,keyasint,omitempty"`
	Time     eventloop.Time    `cbor:"2,keyasint,omitempty"`
	// WasSpeaking means that the member was speaking then.
	WasSpeaking bool `cbor:"3,keyasint,omitempty"`
}

// getSilenceTime returns 0 for a speaker. Speech that has ended with the input of the sender's node is no silence.
func (i MemberInput) getSilenceTime() eventloop.Time {
	if i.WasSpeaking {
		return 0
	}
	return i.Time
}

// VisitArrivals calls visit with the time at which each of the batch's packets reached the host of its source.
func (b *RelayBatch) VisitArrivals(visit func(arrivalTime eventloop.Time)) {
	for index := range b.Entries {
		if entry := &b.Entries[index]; entry.Packet != nil {
			visit(entry.ArrivalTime)
		}
	}
}

// EstimateSize returns about how many bytes the batch takes between two nodes, with TLS, TCP and IP.
func (b *RelayBatch) EstimateSize() int {
	const headerSize, itemSize, stateSize = 200, 16, 1200
	size := headerSize + itemSize*(len(b.Entries)+len(b.Demands)+len(b.VideoInputs))
	for index := range b.Entries {
		size += len(b.Entries[index].Packet)
		if b.Entries[index].State != nil {
			size += stateSize
		}
	}
	return size
}
