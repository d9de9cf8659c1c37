package wire

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Heartbeat asks a node for a HeartbeatReply. The round trip proves that the
// node can both receive and send.
type Heartbeat struct {
	// SendTime is on the sender's clock.
	SendTime eventloop.Time
	// LinkID is set by a gateway, and changes whenever messages between it and
	// the node may have been lost. Attachments do not outlive their link.
	LinkID uint64
}

// HeartbeatReply is sent only while the node's media workers run.
type HeartbeatReply struct {
	// SendTime repeats that of the Heartbeat.
	SendTime eventloop.Time
	// ReplyTime is on the replying node's clock. It is 0 from an older program.
	ReplyTime   eventloop.Time
	Incarnation uint64
	// IsOffLoop is false from an older program, whose replies wait for its control loop.
	IsOffLoop bool
	// BrokenLinkID repeats the Heartbeat's LinkID if the node has dropped that link.
	BrokenLinkID uint64
	Load         Load
	// SlotDelay is the time until a gateway's next heartbeat is due. It is 0 unless the
	// node has so many gateways that they take turns, and must send each other Alerts.
	SlotDelay time.Duration
	Store     StoreStatus
	// HasUnwrittenCopies means that the node has rooms left to write back after the loss that Store counts.
	HasUnwrittenCopies bool
}

// Alert names nodes whose heartbeat reply to one gateway is late. That gateway
// sends it to a few other nodes, which pass it to all their gateways.
type Alert struct{ Addresses []string }

// Load is a node's own account of its capacity, in participants.
type Load struct {
	ParticipantCount int `json:"participantCount"`
	// ReservedCount is ParticipantCount plus the expected growth of young rooms.
	ReservedCount int `json:"reservedCount"`
	// GrowthCount is the further participants that size hints announce or recent joins predict. It guides placement only.
	GrowthCount int `json:"growthCount"`
	// InheritedCount is the most that the failure of one peer would add.
	InheritedCount int `json:"inheritedCount"`
	// Capacity follows from the configured limit and the measured CPU and egress.
	Capacity   int  `json:"capacity"`
	IsDraining bool `json:"draining"`
	// DemandShare is the share of its CPU or egress that the node needs for full quality; it may exceed 1.
	DemandShare float64 `json:"demandShare"`
	// RelocationSource is the address of the one node that may now move a section here, or empty.
	RelocationSource string `json:"-"`
	// SupportsSections is false from a node of the previous release.
	SupportsSections bool `json:"-"`
	// IsStalling means that the process was recently kept from running.
	IsStalling bool `json:"stalling"`
	// IsMediaSilent means that no datagram, or no acknowledgement, arrives from any client.
	IsMediaSilent bool `json:"mediaSilent"`
	// HasSharedLoss means that many clients have lately lost packets at once.
	HasSharedLoss bool `json:"-"`
	// IsUnreliable means that a room was recently taken from this process as if it had failed,
	// or that it has found a fault of its own.
	IsUnreliable bool            `json:"unreliable"`
	Quarantine   QuarantineCause `json:"quarantine,omitempty"`
}

// IsDegraded reports whether the node should get new work only as a last resort.
func (l Load) IsDegraded() bool { return l.IsStalling || l.IsMediaSilent || l.IsUnreliable }

// GetFreeCount returns the participants that the node has room for; it may be negative.
func (l Load) GetFreeCount() int { return l.Capacity - l.ReservedCount - l.InheritedCount }

// WitnessRequest asks a gateway or node whether it can reach the node at Address.
type WitnessRequest struct {
	Address string
	// RequestTime is on the requester's clock.
	RequestTime eventloop.Time
}

// Verdict is what a witness found.
type Verdict uint8

// The verdicts.
const (
	// VerdictUnknown means that the witness has no connection to the node.
	VerdictUnknown Verdict = iota
	VerdictAlive
	VerdictSilent
	// VerdictClosed means that the connection was closed or refused.
	VerdictClosed
)

// WitnessReply answers Request.
type WitnessReply struct {
	Request WitnessRequest
	Verdict Verdict
}
