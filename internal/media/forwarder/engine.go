package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// Engine holds what the rooms of one event loop share: buffers, counters, and the egress and CPU budgets.
type Engine struct {
	// inputTime is that of the latest packet from any client.
	inputTime eventloop.Time
	Counters  Counters

	loop  *eventloop.Loop
	rooms []*Room
	pool  framePool
	ready readyList
	// receiverLimit is each receiver's fair share of the egress limit.
	receiverLimit bwe.Bitrate
	// hasSpareEgress permits padding.
	hasSpareEgress bool
	lastDemand     bwe.Bitrate
	load           loadController
	// openedCount is the number of rooms so far.
	openedCount int

	// Scratch space, valid within one call.
	packet        rtppacket.Packet
	header        []byte
	videoHeader   rtppacket.Header
	payloadPrefix [rtppacket.RTXHeaderSize]byte
	rtcp          []byte
	paddedPayload []byte
	sequences     []uint16
	redBlocks     []red.Block
	demands       []bwe.Bitrate
}

// NewEngine returns an Engine that sets its timers on loop.
func NewEngine(loop *eventloop.Loop) *Engine {
	e := &Engine{loop: loop, receiverLimit: bwe.MaxEstimate, hasSpareEgress: true}
	e.ready.timer = loop.NewTimer(e.ready.sendPackets)
	return e
}

// SetEgressLimit divides limit among the receivers, max-min fairly, by their
// present demands; 0 means no limit. Call it several times a second.
func (e *Engine) SetEgressLimit(limit bwe.Bitrate) {
	fairShare := bwe.MaxEstimate
	e.hasSpareEgress = limit == 0 || limit >= e.lastDemand.Scale(batchHeadroom)
	if limit > 0 {
		// limit follows the demand of the last call. After a takeover or a first join it
		// is far too low, and the gradual rise would prolong that for seconds.
		previousDemand := e.lastDemand
		if e.lastDemand = e.GetEgressDemand(); e.lastDemand > previousDemand.Scale(1.25) {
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
	e.receiverLimit = min(fairShare, e.receiverLimit.Scale(1.02)) / bwe.Kbps * bwe.Kbps
}

// GetEgressDemand returns what the receivers would take with no egress limit.
func (e *Engine) GetEgressDemand() bwe.Bitrate {
	var total bwe.Bitrate
	for _, demand := range e.collectDemands() {
		total += demand
	}
	return total
}

func (e *Engine) collectDemands() []bwe.Bitrate {
	e.demands = e.demands[:0]
	for _, room := range e.rooms {
		for _, participant := range room.participants {
			e.demands = append(e.demands, min(participant.downlink.demand, participant.downlink.estimator.GetEstimate()))
		}
	}
	return e.demands
}

func removeElement[T comparable](elements []T, element T) []T {
	if index := slices.Index(elements, element); index >= 0 {
		return slices.Delete(elements, index, index+1)
	}
	return elements
}
