package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A subscription is renewed every subscribeInterval, and ends subscriptionTimeout after that.
	subscribeInterval   = 100 * time.Millisecond
	subscriptionTimeout = time.Second
	// A demand is sent when it changes and every demandInterval, and holds for demandTimeout.
	demandInterval = 300 * time.Millisecond
	demandTimeout  = 1500 * time.Millisecond
	// After parentTimeout without a report through the tree, a section also subscribes at the origin. A shorter time
	// shortens the freeze when a node in between fails, and doubles the traffic more often without need.
	parentTimeout = 130 * time.Millisecond
	// shortcutHoldTime keeps that subscription until the tree has had time to deliver every layer.
	shortcutHoldTime = 500 * time.Millisecond
)

// subscription is what this section has asked one peer for, of one origin.
type subscription struct {
	peer    *peer
	demands []ingest.Demand
	// subscribeTime and demandTime are when the subscription and all demands were last sent.
	subscribeTime, demandTime eventloop.Time
}

func (b *Bridge) scheduleDemands() { b.demandTimer.SetNoLaterThan(b.config.Loop.Now()) }

// updateDemands passes each origin's demands up its tree. Those of this section's origin go to its partitions.
func (b *Bridge) updateDemands() {
	now, origins, localDemands := b.config.Loop.Now(), listInOrder(b.origins), map[*origin][]ingest.Demand{}
	for _, demands := range listInOrder(b.partitionDemands) {
		for _, demand := range demands {
			for _, o := range b.findOrigins(origins, demand.ID.MemberID) {
				if localDemands[o] = append(localDemands[o], demand); demand.NeedsChain {
					b.requestChain(o, demand.ID.MemberID)
				}
			}
		}
	}
	for _, o := range origins {
		switch demands := o.mergeDemands(now, localDemands[o]); {
		case o.isListed:
			b.updateSubscriptions(o, demands)
		case o == b.own && !slices.Equal(demands, b.deliveredDemands):
			b.deliveredDemands = demands
			b.batch.Demands = append([]ingest.Demand{}, demands...)
			b.scheduleDelivery()
		}
	}
}

// findOrigins returns those of origins that may have a member. A new sender's first keyframe can precede its entry in
// the topology, so until then every other section is asked.
func (b *Bridge) findOrigins(origins []*origin, memberID protocol.MemberID) []*origin {
	if o := b.videoOrigins[memberID]; o != nil {
		return []*origin{o}
	}
	if b.own.sources[memberID] != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(origins), func(o *origin) bool { return o == b.own })
}

// mergeDemands returns the sum of localDemands and those of the subscribers, in the order of CompareDemands.
func (o *origin) mergeDemands(now eventloop.Time, localDemands []ingest.Demand) []ingest.Demand {
	merged := map[protocol.Track]ingest.Demand{}
	for _, demand := range localDemands {
		merged[demand.ID] = demand.Merge(merged[demand.ID])
	}
	for _, s := range o.subscribers {
		s.mergeDemands(now, merged)
	}
	return slices.SortedFunc(maps.Values(merged), CompareDemands)
}

func (b *Bridge) updateSubscriptions(o *origin, demands []ingest.Demand) {
	now := b.config.Loop.Now()
	if now.Sub(o.parentTime) > parentTimeout {
		o.shortcutEndTime = now.Add(shortcutHoldTime)
	}
	var shortcutPeer *peer
	if o.parentIndex != o.index && now < o.shortcutEndTime {
		shortcutPeer = b.peers[o.index]
	}
	b.renewSubscription(o, &o.parent, b.peers[o.parentIndex], demands)
	b.renewSubscription(o, &o.shortcut, shortcutPeer, demands)
}

// renewSubscription sends p what has changed or is due. If p is nil, the subscription is left to expire.
func (b *Bridge) renewSubscription(o *origin, s *subscription, p *peer, demands []ingest.Demand) {
	now := b.config.Loop.Now()
	if s.peer != p {
		*s = subscription{peer: p}
	}
	if p == nil {
		return
	}
	isDue := now.Sub(s.demandTime) >= demandInterval
	if isDue {
		s.demandTime = now
	}
	for _, previous := range s.demands {
		if _, isKept := slices.BinarySearchFunc(demands, previous, CompareDemands); !isKept {
			b.sendMessage(p, &message{kind: kindDemand, originIndex: o.index, demand: ingest.Demand{ID: previous.ID}})
		}
	}
	for _, demand := range demands {
		if index, isKnown := slices.BinarySearchFunc(s.demands, demand, CompareDemands); isDue || !isKnown || s.demands[index] != demand {
			b.sendMessage(p, &message{kind: kindDemand, originIndex: o.index, demand: demand})
		}
	}
	if s.demands = demands; now.Sub(s.subscribeTime) >= subscribeInterval {
		s.subscribeTime = now
		request := message{kind: kindSubscribe, originIndex: o.index, owner: o.owner}
		// A replay could reach back before this owner's start, to pictures that its predecessor has forwarded.
		if now.Sub(b.startTime) >= ReplayPeriod {
			request.serial = o.serials.GetHighest()
		}
		b.sendMessage(p, &request)
	}
}
