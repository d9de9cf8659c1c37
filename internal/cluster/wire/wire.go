// Package wire defines the messages between gateways and forwarding nodes. Two releases
// exchange them during an upgrade, so a field may be added or removed, but not renamed or given another type.
package wire

import "github.com/curvato/steadycall/internal/platform/eventloop"

// Envelope holds one message. It is gob-encoded between processes and passed by
// pointer in the simulator, so it is immutable once sent.
type Envelope struct {
	Heartbeat      *Heartbeat
	HeartbeatReply *HeartbeatReply
	WitnessRequest *WitnessRequest
	WitnessReply   *WitnessReply
	Alert          *Alert

	// StoreStatus is from a gateway, during a restoration of the store and at its end.
	StoreStatus *StoreStatus

	Locate   *Locate
	Location *Location
	Query    *Query
	Holding  *Holding
	// IsDirectoryRequest asks a node for its Directory.
	IsDirectoryRequest bool
	Directory          *Directory
	// SilentRooms names rooms whose owner a gateway cannot reach, and whose clients there have lost their media.
	SilentRooms []string

	Attach   *Attach
	Attached *Attached
	Request  *Request
	Delivery *Delivery
	Detach   *Detach

	Replication    *Replication
	ReplicationAck *ReplicationAck
	StandbyPath    *StandbyPath
	PathRequest    *PathRequest
	PathReport     *PathReport

	// IsRelocationRequest asks a node to name the sender in Load.RelocationSource.
	IsRelocationRequest bool
	SectionUpdate       *SectionUpdate
	// RoomOwner goes from a gateway to the owner of a section, and names the owner of section 0.
	RoomOwner *Location
	// SectionRelay goes from media workers to media workers. A Network passes it to no Handler.
	SectionRelay *SectionRelay

	AdminRequest *AdminRequest
	AdminReply   *AdminReply
}

// Network sends messages to other processes, named by their advertised cluster address.
type Network interface {
	// Send queues envelope and connects if necessary. Messages to one address
	// arrive in order; any may be lost, but only together with a HandleDisconnect.
	Send(address string, envelope *Envelope)
}

// Handler receives a Network's input on the process's control loop.
type Handler interface {
	HandleEnvelope(address string, envelope *Envelope)
	// HandleDisconnect reports that the connection to address was closed,
	// refused or timed out. A silent peer produces no prompt call.
	HandleDisconnect(address string)
}

// Responder answers a node's heartbeats. A Network calls it as each one arrives, outside
// the control loop, and then passes the heartbeat to the Handler too.
type Responder interface {
	// AnswerHeartbeat calls sendReply at most once, now or later and on any goroutine.
	AnswerHeartbeat(now eventloop.Time, address string, heartbeat *Heartbeat, sendReply func(*Envelope))
}
