package relay

import (
	"cmp"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Batch is what one partition sends to all others of its section. It is immutable once sent, so they may read it on
// any thread.
type Batch struct {
	// IsRemote marks a batch of the Bridge.
	IsRemote bool
	Entries  []Entry
	// Demands replaces the partition's previous list, unless it is nil. It is in the order of CompareDemands.
	Demands []ingest.Demand
	// Dominant is 0 unless the dominant speaker may have changed.
	Dominant protocol.MemberID
	// IsTick marks the batch that each partition sends at every tick, with the Inputs of its senders.
	IsTick bool
	Inputs []MemberInput
	// Reports are those of other sections.
	Reports []SectionReport
	// HasRecorder means that the partition has a receiver of Activities.
	HasRecorder bool
	// Activities describe the senders of the partition, or those of other sections.
	Activities []activity.Report
}

// Entry holds the state of a sender, one of its decrypted RTP packets, its idle screen's packets since the keyframes,
// or none of those if its relaying has ended.
type Entry struct {
	MemberID protocol.MemberID
	State    *ingest.SenderState
	Packet   []byte
	Chain    [][]byte
	// Label describes Packet, and IsShared means that other sections may need it too.
	Label    ingest.PacketLabel
	IsShared bool
	// ArrivalTime is when Packet reached this host.
	ArrivalTime eventloop.Time
}

// MemberInput says until when a member has been heard.
type MemberInput struct {
	MemberID protocol.MemberID
	// Time is the capture time of audio that was sent with the member's latest packet, or 0.
	Time eventloop.Time
	// WasSpeaking means that the member was speaking then. Speech that has ended with a worker's input is no silence.
	WasSpeaking bool
}

// Report is what a section tells all others at every tick. Its times are on the clock of the node that reads it.
type Report struct {
	// Term is the period in which the section's owner has received all its senders.
	Term beacon.Term
	// SilenceTime is that of beacon.Evidence, for the section's microphones.
	SilenceTime eventloop.Time
	Dominant    protocol.MemberID
	// HasRecorder means that the section has a receiver of activity reports.
	HasRecorder bool
}

// SectionReport is the Report of the section with Index.
type SectionReport struct {
	Index int
	Report
}

// VisitArrivals calls visit with the time at which each of the batch's packets reached the host.
func (b *Batch) VisitArrivals(visit func(arrivalTime eventloop.Time)) {
	for index := range b.Entries {
		if entry := &b.Entries[index]; entry.Packet != nil {
			visit(entry.ArrivalTime)
		}
	}
}

// CompareDemands orders demands by their tracks.
func CompareDemands(first, second ingest.Demand) int {
	return cmp.Or(cmp.Compare(first.ID.MemberID, second.ID.MemberID), cmp.Compare(first.ID.Source, second.ID.Source))
}
