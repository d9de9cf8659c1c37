// Package mediaplane defines the messages between a node's control loop and
// its media workers. Both directions are asynchronous and ordered. A message
// and everything that it refers to are immutable once sent.
package mediaplane

import (
	"time"

	"github.com/curvato/steadycall/internal/latency"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// PartitionSize is the number of sessions for which a room may take one more
// worker. A smaller one balances workers better, and relays more packets between them.
const PartitionSize = 32

// Workers is the control loop's view of the media workers.
type Workers interface {
	GetCount() int
	// ListEligible returns the workers that may serve room. The caller must not modify the result.
	ListEligible(room string) []int
	Send(workerIndex int, command Command)
}

// Command is a message to a worker. One that names an unknown room or session is ignored.
type Command interface{ isCommand() }

// Event is a message from a worker.
type Event interface{ isEvent() }

// RoomKey identifies one node's tenure of a room.
type RoomKey struct {
	Name  string
	Epoch profile.Epoch
}

// SessionKey identifies one media session within a tenure.
type SessionKey struct {
	Room      RoomKey
	MemberID  protocol.MemberID
	SessionID uint64
}

// Candidate is an address at which clients reach a node.
type Candidate = ice.Candidate

// ICEGeneration is the credentials of one offer and its answer.
type ICEGeneration = ice.Generation

// Replica is the session state that the owner's worker produces and the standby's consumes.
type Replica struct {
	SRTPProfile uint16
	// KeyingMaterial is the DTLS-SRTP exporter output, with the node's keys in the DTLS server's position.
	KeyingMaterial []byte
	// UplinkIndexes is the highest SRTP packet index seen for each uplink SSRC.
	UplinkIndexes []UplinkIndex
	Media         forwarder.Replica
}

// UplinkIndex is the rollover counter and sequence number of one uplink SSRC.
type UplinkIndex = secure.StreamIndex

// OpenRoom starts a tenure on one worker. A RoomKey is opened on one node only, and once on a worker.
// A standby answers and sends ICE checks, and sends no media.
type OpenRoom struct {
	Room      RoomKey
	IsStandby bool
}

// SpreadRoom lists the workers that have a partition of a room. The list only grows.
type SpreadRoom struct {
	Room          RoomKey
	WorkerIndexes []int
}

// Relay carries media and demand from one worker of a spread room to another. The control loop never sees it.
type Relay struct {
	Room        RoomKey
	SourceIndex int
	Batch       *forwarder.RelayBatch
}

// PromoteRoom makes a standby the owner: it nominates every session that has a
// Replica, until acknowledged, and forwards media.
type PromoteRoom struct{ Room RoomKey }

// CloseRoom ends a tenure and its sessions.
type CloseRoom struct{ Room RoomKey }

// PutSession creates a session or replaces its description. It removes any
// other session of the member. A removed SessionKey is never put again.
type PutSession struct {
	Key        SessionKey
	Rights     protocol.Rights
	VideoSlots int
	// ICE lists the generations in use, oldest first.
	ICE []ICEGeneration
	// RemoteFingerprint ("sha-256 AB:CD:...") and Capabilities are set once the first answer arrives.
	RemoteFingerprint string
	Capabilities      profile.Capabilities
	Publishing        protocol.Publishing
	Subscription      protocol.Subscription
	// Replica is the owner's latest state. Only a standby reads it.
	Replica *Replica
}

// RemoveSession ends a session.
type RemoveSession struct{ Key SessionKey }

// CheckClients makes a node check every session of the room at once, with
// fast retries for one second. Each worker's first response yields ClientsResponded.
type CheckClients struct{ Room RoomKey }

// Probe yields ProbeReply, which proves that the worker's loop runs.
type Probe struct {
	Sequence uint64
	// EgressLimit is this worker's share of the node's egress; 0 means no limit.
	EgressLimit bwe.Bitrate
}

// QueryStats yields SessionStats.
type QueryStats struct {
	Key       SessionKey
	RequestID uint64
}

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
	// PathFailed means that the DTLS handshake failed; the session cannot recover.
	PathFailed
)

// PathChanged reports a new state or generation, on an owner or a standby.
type PathChanged struct {
	Key        SessionKey
	Generation uint32
	State      PathState
	// Cause explains PathFailed.
	Cause string
}

// ReplicaChanged carries an owner's session state: when the handshake
// completes, at once after a change that a standby needs, and otherwise every 1 to 5 s.
type ReplicaChanged struct {
	Key     SessionKey
	Replica *Replica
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
type ClientsResponded struct{ Room RoomKey }

// ProbeReply answers Probe. Its totals are cumulative.
type ProbeReply struct {
	WorkerIndex int
	Sequence    uint64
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
	// EgressDemand is what the worker's receivers would take with no EgressLimit.
	EgressDemand bwe.Bitrate
	// SheddingLevel is 0 unless the worker lowers video quality for lack of CPU. At 8 it forwards only audio.
	SheddingLevel float64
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

// SessionStats answers QueryStats.
type SessionStats struct {
	Key       SessionKey
	RequestID uint64
	Stats     forwarder.ParticipantStats
}

func (OpenRoom) isCommand()      {}
func (SpreadRoom) isCommand()    {}
func (Relay) isCommand()         {}
func (PromoteRoom) isCommand()   {}
func (CloseRoom) isCommand()     {}
func (PutSession) isCommand()    {}
func (RemoveSession) isCommand() {}
func (CheckClients) isCommand()  {}
func (Probe) isCommand()         {}
func (QueryStats) isCommand()    {}

func (PathChanged) isEvent()      {}
func (ReplicaChanged) isEvent()   {}
func (SlotsChanged) isEvent()     {}
func (EncodingsChanged) isEvent() {}
func (SpeakersChanged) isEvent()  {}
func (ClientsResponded) isEvent() {}
func (ProbeReply) isEvent()       {}
func (SessionStats) isEvent()     {}
