package mediaplane

import (
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Command is a message to a worker. One that names an unknown room or session is ignored.
type Command interface{ isCommand() }

// OpenRoom starts a term on one worker. A RoomKey is opened on one node only, and once on a worker.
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
type PromoteRoom struct {
	Room RoomKey
	// HasPreviousOwnerExited means that that node neither sends nor accepts a packet after the takeover.
	HasPreviousOwnerExited bool
}

// SetProof lets an owner's workers raise the watermarks of the room's clients.
type SetProof struct {
	Room  RoomKey
	Proof beacon.Proof
}

// StopVideo leaves the clients' downlinks to a new owner. Audio continues until CloseRoom.
type StopVideo struct{ Room RoomKey }

// CloseRoom ends a term and its sessions.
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
	// OfferTime and IsReplacement are those of forwarder.ParticipantConfig.
	OfferTime     eventloop.Time
	IsReplacement bool
	// IsAnswerPartial means that Capabilities has only the DTLS role. The handshake runs, and media waits.
	IsAnswerPartial bool
	// RejoinCount rises with each rejoin that keeps the session.
	RejoinCount int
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
	// EgressShare is the same for every worker of the node.
	EgressShare forwarder.EgressShare
	// LosslessTime is the latest of every worker's ProbeReply.LosslessTime.
	LosslessTime eventloop.Time
}

// QueryStats yields SessionStats.
type QueryStats struct {
	Key       SessionKey
	RequestID uint64
}

func (OpenRoom) isCommand()      {}
func (SpreadRoom) isCommand()    {}
func (Relay) isCommand()         {}
func (PromoteRoom) isCommand()   {}
func (SetProof) isCommand()      {}
func (StopVideo) isCommand()     {}
func (CloseRoom) isCommand()     {}
func (PutSession) isCommand()    {}
func (RemoveSession) isCommand() {}
func (CheckClients) isCommand()  {}
func (Probe) isCommand()         {}
func (QueryStats) isCommand()    {}
