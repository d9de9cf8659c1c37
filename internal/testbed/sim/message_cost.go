package sim

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// messageBytes is what a small message takes of a limited rate, with its TLS, TCP and IP headers.
	messageBytes = 200
	// recordBytes is the size of one entry of a roster or of its log.
	recordBytes = 100
	// minDescriptionBytes tells an offer from the other messages to a client.
	minDescriptionBytes = 2 << 10
	// compressedDescriptionBytes is the size of an offer or answer on the mesh.
	compressedDescriptionBytes = 3 << 10
)

// messageCost is what a message takes of a rate limit, and of a limitedNode at each end.
type messageCost struct {
	byteCount int
	// transfer is the cost of writing or reading the message, and handling that of its work on the control loop.
	transfer, handling time.Duration
	isUrgent           bool
	// handleRead, if it is set, runs on the goroutine that has read the message.
	handleRead func(reader *instance)
}

// estimateEnvelope returns the cost of an envelope that shares its TCP segment with an earlier one.
func (s *simulation) estimateEnvelope(envelope *wire.Envelope) messageCost {
	cost := messageCost{byteCount: messageBytes, handling: s.costs.Envelope, isUrgent: envelope.IsUrgent()}
	switch {
	case envelope.Delivery != nil && len(envelope.Delivery.Payload) >= minDescriptionBytes,
		envelope.Request != nil && envelope.Request.Message.Answer != nil:
		cost.byteCount, cost.handling = compressedDescriptionBytes, s.costs.Description
	case envelope.Replication != nil:
		memberCount := len(envelope.Replication.Members)
		cost.byteCount += memberCount * messageBytes
		if delta := cmp.Or(envelope.Replication.Roster, envelope.Replication.RosterPage); delta != nil {
			cost.byteCount += (len(delta.Members) + len(delta.Log) + len(delta.OlderChanges)) * recordBytes
		}
		cost.handling += time.Duration(memberCount) * s.costs.MemberState
	}
	return cost
}

// estimateStoreMessage returns the cost of a request to the store, or of a reply or watch event.
func (s *simulation) estimateStoreMessage() messageCost {
	return messageCost{transfer: s.costs.Segment + s.costs.Envelope}
}
