// Package wire defines the messages between gateways and forwarding nodes.
package wire

import (
	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// MeshVersion changes when two releases cannot serve one cluster. A process refuses a peer with another value.
// A new field needs no new version, since a receiver ignores unknown ones.
const MeshVersion = 3

// Envelope holds one message. Its fields are gob-encoded between processes and passed by
// pointer in the simulator, so it is immutable once sent.
type Envelope struct {
	Heartbeat      *Heartbeat
	HeartbeatReply *HeartbeatReply
	InterimReply   *InterimReply
	WitnessRequest *WitnessRequest
	WitnessReply   *WitnessReply
	Alert          *Alert

	// StoreStatus is for a process whose heartbeat reply shows that it knows less.
	StoreStatus  *StoreStatus
	StoreRequest *StoreRequest
	StoreReply   *StoreReply

	Locate   *Locate
	Location *Location
	Query    *Query
	Holding  *Holding
	// IsDirectoryRequest asks a node for its Directory.
	IsDirectoryRequest bool
	Directory          *Directory
	// SilentOwners has the addresses of nodes that a gateway cannot reach, and whose clients there have lost their media.
	// SilentRooms comes with it, and names those of their rooms that the gateway has asked the recipient to locate.
	SilentRooms, SilentOwners []string

	Attach   *Attach
	Attached *Attached
	Request  *Request
	Delivery *Delivery
	Detach   *Detach
	Applied  *Applied

	// ReleasedSnapshots names the rooms whose retained Snapshot the node no longer uses as a base.
	ReleasedSnapshots []string
	SnapshotPart      *SnapshotPart

	Replacement   *Replacement
	ResumeAttempt *ResumeAttempt
	DataReceipt   *DataReceipt

	Replication    *Replication
	ReplicationAck *ReplicationAck
	WindowProbe    *WindowProbe
	WindowReply    *WindowProbe
	TrialResult    *TrialResult
	StandbyPath    *StandbyPath
	Dismissal      *Dismissal
	DismissalAck   *DismissalAck
	PathProbe      *PathProbe
	// IsPathProbeAnswered means that the client of a PathProbe has answered the sender.
	IsPathProbeAnswered bool
	// NeedsPathProbe means that the sender has a media fault, and no client on which to test its path.
	NeedsPathProbe bool
	// PathRequest asks a standby for a PathReport on its loss to one client.
	PathRequest *mediaplane.MeasurePath
	PathReport  *mediaplane.PathMeasured
	// StrayAudio goes from a standby to the owner.
	StrayAudio *mediaplane.StrayAudio

	Payloads *PayloadMessage
	DataKeys *DataKeys

	SectionFeed   *SectionFeed
	SectionStatus *SectionStatus
	// EndedCalls go from a further section to the holders of its room.
	EndedCalls []*calls.Call
	RelayProbe *RelayProbe
	RelayTest  *RelayTest

	AdminRequest *AdminRequest
	AdminReply   *AdminReply
}

// IsUrgent reports whether the sender takes a late answer for a failure of the peer or the network. Such a message
// may overtake the others that wait for a busy receiver, so that a backlog does not look like a hang.
func (e *Envelope) IsUrgent() bool {
	return e.Heartbeat != nil || e.Query != nil || e.WindowProbe != nil
}

// Network sends messages to other processes, named by their advertised cluster address.
type Network interface {
	// Send queues envelope and connects if necessary. Messages to one address
	// arrive in order, urgent ones aside; any may be lost, but only together with a HandleDisconnect.
	Send(address string, envelope *Envelope)
}

// Handler receives a Network's input on the process's control loop.
type Handler interface {
	HandleEnvelope(address string, envelope *Envelope)
	// HandleDisconnect reports that the connection to address was closed,
	// refused or timed out. A silent peer produces no prompt call.
	HandleDisconnect(address string)
}
