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
	// IsSaturated means that a gateway's writes wait for its CPU, so that its clients may time out and fail to resume.
	IsSaturated bool
	// ExitIncarnation is that of a node that has drained and is about to exit, and otherwise 0.
	ExitIncarnation uint64
	// DataShare and Region are set by a gateway.
	DataShare DataShare
	Region    string
}

// HeartbeatReply is sent only while the node's media workers run.
type HeartbeatReply struct {
	// SendTime repeats that of the Heartbeat.
	SendTime    eventloop.Time
	Incarnation uint64
	// BrokenLinkID repeats the Heartbeat's LinkID if the node has dropped that link.
	BrokenLinkID uint64
	Load         Load
	// SlotDelay is the time until a gateway's next heartbeat is due. It is 0 unless the
	// node has so many gateways that they take turns, and must send each other Alerts.
	SlotDelay time.Duration
	Store     StoreStatus
	// RoomVersions is set for a gateway.
	RoomVersions RoomVersions
	// DataDemand and DataKeyDigest are set for a gateway.
	DataDemand    DataDemand
	DataKeyDigest uint64
	// RegionRoundTrips are from the node's region.
	RegionRoundTrips []RegionRoundTrip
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
	// RemoteCount is the participants for which the node stands by, in any rank, for owners in the region of the
	// heartbeat's sender. The loss of that region adds no others.
	RemoteCount int `json:"-"`
	// OtherDrainCount is what the drains of peers other than the heartbeat's sender are about to add.
	OtherDrainCount int `json:"-"`
	// Capacity follows from the configured limit and the measured CPU and egress.
	Capacity int `json:"capacity"`
	// UnmeasuredCapacity is the part of Capacity that new rooms may not use, until the node has measured its latest joins.
	UnmeasuredCapacity int `json:"-"`
	// CapacityShortfall is how much lower it has recently been.
	CapacityShortfall int  `json:"-"`
	IsDraining        bool `json:"draining"`
	// IsStalling means that the process was recently kept from running.
	IsStalling bool `json:"stalling"`
	// LongestStallMillis is the longest short stall of the last minute.
	LongestStallMillis int `json:"longestStallMs"`
	// IsRecovering means that the node is absorbing a takeover, and may answer late.
	IsRecovering bool `json:"recovering"`
	// IsMediaSilent means that no datagram, or no acknowledgement, arrives from any client.
	IsMediaSilent bool `json:"mediaSilent"`
	// AcknowledgementAge is the time since any client acknowledged a packet or a check.
	AcknowledgementAge time.Duration `json:"-"`
	// HasMediaFault means that clients reach other nodes better than this one. It implies IsUnreliable.
	HasMediaFault bool `json:"mediaFault"`
	// HasSizeSuspicion means that its clients seem to lose their large packets.
	HasSizeSuspicion bool `json:"-"`
	// IsUnreliable means that a room was recently taken from this process as if it had failed, or that it stalls chronically.
	IsUnreliable bool `json:"unreliable"`
	// IsStoreUnreachable means that the node's transactions keep failing, and IsStoreIsolated that its peers' succeed meanwhile.
	IsStoreUnreachable bool `json:"storeUnreachable"`
	IsStoreIsolated    bool `json:"-"`
	// IsStoreUnstable means that the node's transactions have failed or been slow for much of the recent time.
	IsStoreUnstable bool `json:"-"`
	// StoreReplyAge is the time since the store last replied to the node, or 0 if it never has.
	StoreReplyAge time.Duration `json:"-"`
	// HasGateway means that some gateway reaches the node.
	HasGateway bool `json:"-"`
}

// IsDegraded reports whether the node should get new work only as a last resort.
func (l Load) IsDegraded() bool {
	return l.IsStalling || l.IsMediaSilent || l.IsUnreliable || l.IsStoreIsolated
}

// GetSteady returns l with its lowest recent capacity. Optional work goes only to a node that has that capacity, and
// leaves only one that lacks the present capacity, so the noise of the measurement moves nothing back and forth.
func (l Load) GetSteady() Load {
	l.Capacity, l.CapacityShortfall = l.Capacity-l.CapacityShortfall, 0
	return l
}

// GetUsedShare returns the share of its capacity that the node would use with addedCount more participants.
func (l Load) GetUsedShare(addedCount int) float64 {
	return float64(l.ReservedCount+addedCount) / float64(max(l.Capacity, 1))
}

// GetFreeCount returns the participants that the node has room for; it may be negative.
func (l Load) GetFreeCount() int { return l.Capacity - l.ReservedCount - l.InheritedCount }

// GetAdmissibleCount returns the part of GetFreeCount that is open to new rooms now.
func (l Load) GetAdmissibleCount() int { return l.GetFreeCount() - l.UnmeasuredCapacity }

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
	VerdictAlive Verdict = iota + 1
	VerdictSilent
	// VerdictClosed means that the connection was closed or refused.
	VerdictClosed
)

// WitnessReply answers Request.
type WitnessReply struct {
	Request WitnessRequest
	Verdict Verdict
}
