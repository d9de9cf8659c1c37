package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Engine holds what the rooms of one event loop share: buffers, counters, and the egress and CPU budgets.
type Engine struct {
	Counters Counters

	loop       *eventloop.Loop
	rooms      []*Room
	ingest     ingest.Engine
	egress     *egress.Engine
	lastDemand bwe.Bitrate
	load       loadController
	// openedCount is the number of rooms so far.
	openedCount int
	// Until relayCongestionEndTime, the connections to other nodes count as congested.
	relayCongestionEndTime eventloop.Time

	// Scratch space, valid within one call.
	demands []bwe.Bitrate
	rtcp    []byte
	beacon  beacon.Beacon
}

// NewEngine returns an Engine that sets its timers on loop.
func NewEngine(loop *eventloop.Loop) *Engine {
	e := &Engine{loop: loop}
	e.ingest = ingest.Engine{Loop: loop, Counters: &e.Counters.Counters}
	e.egress = egress.NewEngine(&e.ingest, &e.Counters.Retransmissions)
	return e
}

// SetEgressLimit divides limit among the receivers, max-min fairly, by their
// present demands; 0 means no limit. Call it several times a second.
func (e *Engine) SetEgressLimit(limit bwe.Bitrate) {
	fairShare := bwe.MaxEstimate
	e.egress.HasSpareEgress = limit == 0 || limit >= e.lastDemand.Scale(egress.BatchHeadroom)
	if limit > 0 {
		// limit follows the demand of the last call. After a takeover or a first join it
		// is far too low, and the gradual rise would prolong that for seconds.
		previousDemand := e.lastDemand
		e.lastDemand = e.GetEgressDemand()
		if e.lastDemand > previousDemand.Scale(1.25) {
			return
		}
		demands := e.collectDemands()
		slices.Sort(demands)
		for index, demand := range demands {
			if share := limit / bwe.Bitrate(len(demands)-index); demand > share {
				fairShare = max(share, bwe.MinEstimate)
				break
			}
			limit -= demand
		}
	}
	// The share falls at once and rises gradually, so that receivers do not all upgrade together.
	e.egress.ReceiverLimit = min(fairShare, e.egress.ReceiverLimit.Scale(1.02)) / bwe.Kbps * bwe.Kbps
}

// GetEgressDemand returns what the receivers would take with no egress limit.
func (e *Engine) GetEgressDemand() bwe.Bitrate {
	var total bwe.Bitrate
	for _, demand := range e.collectDemands() {
		total += demand
	}
	return total
}

// DeliveryTimes says until when packets have reached the clients.
type DeliveryTimes = egress.DeliveryTimes

// GetDeliveryTimes returns those of this engine's receivers.
func (e *Engine) GetDeliveryTimes() DeliveryTimes { return e.egress.GetDeliveryTimes() }

// ExtendDeliveryTerm takes DeliveryTimes.Lossless of the whole node.
func (e *Engine) ExtendDeliveryTerm(losslessTime eventloop.Time) {
	e.egress.ExtendDeliveryTerm(losslessTime)
}

func (e *Engine) collectDemands() []bwe.Bitrate {
	e.demands = e.demands[:0]
	for _, room := range e.rooms {
		for _, participant := range room.participants {
			e.demands = append(e.demands, participant.receiver.GetDemand())
		}
	}
	return e.demands
}
