package mediaplane

import (
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/latency"
	"github.com/curvato/steadycall/protocol"
)

// Event is a message from a worker.
type Event interface{ isEvent() }

// PathState is the state of a session's newest usable ICE generation.
type PathState uint8

// The path states.
const (
	// PathChecked means that checks have succeeded in both directions.
	PathChecked PathState = iota + 1
	// PathNominated means that the client has acknowledged this node's nomination.
	PathNominated
	// PathLost means that the client has been silent for 5 s.
	PathLost
	// PathFailed means that the session cannot recover, as when its DTLS handshake has failed.
	PathFailed
)

// PathChanged reports a new state or generation, on an owner or a standby.
type PathChanged struct {
	Key        SessionKey
	Generation uint32
	State      PathState
	// ClientAddress is where the session's media goes. It is invalid until a path is selected.
	ClientAddress netip.Addr
	// Cause explains PathFailed.
	Cause string
}

// NominationIgnored reports a client that answers checks on the nominated pair, and sends no media
// since its previous pair has failed. It is repeated at each response while that lasts.
type NominationIgnored struct{ Key SessionKey }

// ReplicaChanged carries an owner's session state: when the handshake
// completes, at once after a change that a standby needs, and otherwise every 1 to 5 s.
type ReplicaChanged struct {
	Key     SessionKey
	Replica *Replica
	// IsRoutine means that a periodic poll has found the change, so that it may wait for the control loop's next tick.
	IsRoutine bool
}

// SlotsChanged carries a message for the session's client.
type SlotsChanged struct {
	Key   SessionKey
	Slots protocol.Slots
}

// EncodingsChanged carries a message for the session's client.
type EncodingsChanged struct {
	Key       SessionKey
	Encodings protocol.Encodings
}

// SpeakersChanged carries a message for every client of the room.
type SpeakersChanged struct {
	Room     RoomKey
	Speakers protocol.Speakers
}

// ClientsResponded answers CheckClients.
type ClientsResponded struct {
	Room RoomKey
	// MemberID is that of the first client to respond.
	MemberID protocol.MemberID
}

// SilenceReported means that the client of a standby's session receives no media. Clients repeat the report.
type SilenceReported struct {
	Key SessionKey
	// IsGap means that the report has protocol.GapSuffix.
	IsGap bool
}

// ProbeReply answers Probe. Its totals are cumulative.
type ProbeReply struct {
	WorkerIndex int
	Sequence    uint64
	// HasLaterReply means that another worker has yet to answer, so that this reply need not wake the control loop.
	HasLaterReply bool
	// BusyTime is the time that the worker's loop has spent not waiting.
	BusyTime time.Duration
	// ResidenceTimes holds the time from each datagram's arrival at the host until what it caused was sent.
	ResidenceTimes latency.Histogram
	PacketsIn      uint64
	PacketsOut     uint64
	BytesIn        uint64
	BytesOut       uint64
	// RTPPacketsOut is the part of PacketsOut that clients acknowledge.
	RTPPacketsOut uint64
	// CheckResponses counts the clients' responses to ICE checks.
	CheckResponses uint64
	Dropped        DropCounters
	Forwarding     forwarder.Counters
	// EgressDemands is what each receiver would take with no egress limit. It is nil if the node has none.
	EgressDemands []bwe.Bitrate
	// SheddingLevel is 0 unless the worker lowers video quality for lack of CPU. At 8 it forwards only audio.
	SheddingLevel float64
	// Backlog is how long packets have lately waited for the worker, on average.
	Backlog time.Duration
	// LosslessTime is until when some client has received a long run of packets without loss or queue.
	LosslessTime eventloop.Time
	// LargePacketTimes holds, by direction, when a packet of about full size last crossed any client's path.
	LargePacketTimes [forwarder.DirectionCount]eventloop.Time
}

// SessionStats answers QueryStats.
type SessionStats struct {
	Key       SessionKey
	RequestID uint64
	Stats     forwarder.ParticipantStats
}

// DropCounters count the datagrams that a worker discarded, by cause.
type DropCounters struct {
	Malformed      uint64
	UnknownAddress uint64
	Authentication uint64
	SocketOverflow uint64
	// Duplicate counts SRTP packets that were received before.
	Duplicate uint64
	// NotForwarding counts media that reached a standby, or preceded the keys.
	NotForwarding uint64
	// RateLimited counts packets beyond a sender's bitrate limit.
	RateLimited uint64
	// UnsafeToSend counts outgoing packets that could have reused an SRTP nonce. Any is a bug.
	UnsafeToSend uint64
}

func (PathChanged) isEvent()       {}
func (NominationIgnored) isEvent() {}
func (ReplicaChanged) isEvent()    {}
func (SlotsChanged) isEvent()      {}
func (EncodingsChanged) isEvent()  {}
func (SpeakersChanged) isEvent()   {}
func (ClientsResponded) isEvent()  {}
func (SilenceReported) isEvent()   {}
func (ProbeReply) isEvent()        {}
func (SessionStats) isEvent()      {}
