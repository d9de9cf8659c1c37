package mediaplane

import (
	"time"

	"github.com/curvato/steadycall/internal/media/forwarder"
)

// Topology tells the workers of one section where the room's other sections are.
type Topology struct {
	Sections []forwarder.Section
	// Addresses lists each other node that owns one. HasLocalSection means that this node does.
	Addresses       []string
	HasLocalSection bool
	// Incarnation is that of this node.
	// ClockOffsets has, for that of each node which may relay, this node's time less its own.
	Incarnation  uint64
	ClockOffsets map[uint64]time.Duration
}

// SectionRelay carries a batch to the room's other sections. Every worker of their nodes gets it, and no control loop.
type SectionRelay struct {
	Room string
	// Incarnation is that of the node whose clock Batch uses.
	Incarnation uint64
	Batch       *forwarder.RelayBatch
}

func (SectionRelay) isCommand() {}

// OutgoingRelay is a SectionRelay with the other nodes to which it goes.
type OutgoingRelay struct {
	SectionRelay
	Addresses []string
}
