package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A peer gets only the layers that fit its path, and its share of the node's egress limit. Audio, fallback streams and
// a screen's lowest layer always pass. A camera's lowest layer yields only to a long or overflowing queue.
// journal/relay-congestion.md has the measurements.

const (
	allocationInterval = 200 * time.Millisecond
	// meterMemory averages a keyframe out of a bitrate. A camera's layer has stopped after meterTimeout without a packet.
	meterMemory, meterTimeout = 2 * time.Second, time.Second
	// Stopping a layer freezes its tiles until a keyframe. So a withheld one returns only if it fits grantShare of the
	// budget, and an upper one only after withholdTime.
	withholdTime = 3 * time.Second
	grantShare   = 0.8
	// minScreenCost reserves part of the next change of an idle screen's upper layer.
	minScreenCost = 300 * bwe.Kbps
	// videoOverhead is the bytes that a message and its datagram typically add to a packet.
	videoOverhead = 100
	unlimited     = bwe.Bitrate(math.MaxInt32) * bwe.Kbps
)

// rateMeter is a moving average of a bitrate. The zero value has measured nothing.
type rateMeter struct {
	// pendingBytes have been counted since the latest advance.
	pendingBytes   int
	bytes, seconds float64
	idleDuration   time.Duration
}

func (m *rateMeter) advance(elapsed time.Duration) {
	if m.idleDuration += elapsed; m.pendingBytes != 0 {
		m.idleDuration = 0
	} else if m.seconds == 0 || m.idleDuration > meterTimeout {
		*m = rateMeter{}
		return
	}
	weight := 1 - min(elapsed.Seconds()/meterMemory.Seconds(), 1)
	m.bytes, m.seconds, m.pendingBytes = m.bytes*weight+float64(m.pendingBytes), m.seconds*weight+elapsed.Seconds(), 0
}

func (m *rateMeter) getBitrate() bwe.Bitrate {
	if m.bytes <= 0 {
		return 0
	}
	return bwe.Bitrate(8 * m.bytes / m.seconds)
}

// peerTraffic is what one peer is sent.
type peerTraffic struct {
	// fixed has all bytes but those that are resent, and the packets of video that may be withheld.
	fixed, resent rateMeter
	// upperDemand is the bitrate of the upper layers that the peer asks for, and lowestUsage of the lowest that it gets.
	upperDemand, lowestUsage bwe.Bitrate
	// receiverCount is the number of shares of the egress limit that its upper layers get.
	receiverCount int
}

// layerCandidate is one layer of a track that a peer has asked for.
type layerCandidate struct {
	feed  *trackFeed
	layer int
	// rank counts the track's lower layers that carry video. isIdle means that this one carries none, or has no tile.
	rank   int
	isIdle bool
	cost   bwe.Bitrate
}

func (c *layerCandidate) isGranted() bool { return !c.feed.isWithheld(c.layer) }
func (c *layerCandidate) isScreen() bool  { return c.feed.demand.ID.Source == protocol.SourceScreen }

// compareCandidates orders the layers of all tracks by priority, and keeps those of one track in order.
func compareCandidates(first, second layerCandidate) int {
	compareFlags := func(first, second bool) int {
		if first == second {
			return 0
		} else if first {
			return -1
		}
		return 1
	}
	return cmp.Or(compareFlags(!first.isIdle, !second.isIdle), cmp.Compare(first.rank, second.rank),
		compareFlags(first.isScreen(), second.isScreen()), compareFlags(first.isGranted(), second.isGranted()),
		cmp.Compare(second.feed.demand.TileCount, first.feed.demand.TileCount),
		CompareDemands(first.feed.demand, second.feed.demand), cmp.Compare(first.layer, second.layer))
}

func (t *trackFeed) isWithheld(layer int) bool { return layer >= allocator.LayerCount-t.withheldCount }

// appendCandidates adds each layer of the track, whose meters measure it at its source.
func (t *trackFeed) appendCandidates(candidates []layerCandidate, now eventloop.Time, meters *[allocator.LayerCount]rateMeter) []layerCandidate {
	start, activeCount := len(candidates), 0
	for layer := range meters {
		c := layerCandidate{feed: t, layer: layer, rank: activeCount, cost: meters[layer].getBitrate()}
		if c.isScreen() && layer < profile.ScreenLayerCount {
			c.cost = max(c.cost, minScreenCost*bwe.Bitrate(layer), 1)
		}
		if c.isIdle = c.cost == 0 || now >= t.layerEndTimes[layer]; c.isIdle {
			c.cost = cmp.Or(c.cost, profile.CameraDefaults[layer].Bitrate)
		} else {
			activeCount++
			// A sender may lack its lower layers.
			candidates = slices.Delete(candidates, start+c.rank, len(candidates))
		}
		candidates = append(candidates, c)
	}
	return candidates
}

// allocateLayers runs at each tick.
func (b *Bridge) allocateLayers(origins []*origin) {
	now := b.config.Loop.Now()
	elapsed := now.Sub(b.allocationTime)
	if elapsed < allocationInterval {
		return
	}
	b.allocationTime = now
	for _, o := range origins {
		for _, s := range o.sources {
			for trackIndex := range s.meters {
				for layer := range s.meters[trackIndex] {
					s.meters[trackIndex][layer].advance(elapsed)
				}
			}
		}
	}
	for _, p := range listInOrder(b.peers) {
		totalBytes, resentBytes := p.channel.TakeSentBytes()
		p.traffic.resent.pendingBytes += resentBytes
		p.traffic.fixed.pendingBytes += totalBytes - resentBytes
		p.traffic.resent.advance(elapsed)
		p.traffic.fixed.advance(elapsed)
		b.candidates = b.candidates[:0]
		for _, o := range origins {
			b.candidates = o.appendCandidates(b.candidates, now, p)
		}
		b.fitLayers(p, b.candidates)
		clear(b.candidates)
	}
}

func (o *origin) appendCandidates(candidates []layerCandidate, now eventloop.Time, p *peer) []layerCandidate {
	s := o.findSubscriber(p)
	if s == nil {
		return candidates
	}
	for memberID, f := range s.feeds {
		for trackIndex := range f.tracks {
			if t, source := &f.tracks[trackIndex], o.sources[memberID]; source != nil && now < t.layerEndTimes[0] && canWithhold(trackIndex) {
				candidates = t.appendCandidates(candidates, now, &source.meters[trackIndex])
			}
		}
	}
	return candidates
}

func canWithhold(trackIndex int) bool {
	return ingest.TrackSources[trackIndex] != protocol.SourceFallback
}

// measureDemand counts a peer as one receiver for each track with an upper layer, but as no more than it serves.
func (t *peerTraffic) measureDemand(candidates []layerCandidate) {
	trackCount, tileCount := 0, 1
	t.upperDemand, t.lowestUsage = 0, 0
	for index := range candidates {
		switch c := &candidates[index]; {
		case c.isIdle:
		case c.rank == 0 && c.isGranted():
			t.lowestUsage += c.cost
		case c.rank > 0:
			t.upperDemand += c.cost
			if tileCount = max(tileCount, c.feed.demand.TileCount); c.rank == 1 {
				trackCount++
			}
		}
	}
	t.receiverCount = max(min(trackCount, tileCount), 1)
}

// fitLayers grants the candidates of p by priority.
func (b *Bridge) fitLayers(p *peer, candidates []layerCandidate) {
	p.traffic.measureDemand(candidates)
	now, limit, pathBudget, upperBudget := b.config.Loop.Now(), p.channel.GetLimit(), unlimited, unlimited
	if limit.Bitrate != 0 {
		pathBudget = limit.Bitrate - p.traffic.fixed.getBitrate()
	}
	if share := b.config.GetReceiverLimit(); share != bwe.MaxEstimate {
		upperBudget = share * bwe.Bitrate(p.traffic.receiverCount)
	}
	if min(pathBudget, upperBudget) == unlimited && !slices.ContainsFunc(candidates, func(c layerCandidate) bool { return !c.isGranted() }) {
		return
	}
	slices.SortFunc(candidates, compareCandidates)
	var usage, upperUsage bwe.Bitrate
	// blocked has the tracks that lack a lower layer.
	blocked := map[*trackFeed]bool{}
	for index := range candidates {
		c, share, upperCost := &candidates[index], 1.0, bwe.Bitrate(0)
		if !c.isGranted() {
			share = grantShare
		}
		if c.rank > 0 || c.layer > 0 && c.isIdle {
			upperCost = c.cost
		}
		isExempt := upperCost == 0 && (c.isScreen() || !limit.IsCertain)
		isFitting := usage+c.cost <= pathBudget.Scale(share) && upperUsage+upperCost <= upperBudget.Scale(share) &&
			(c.isGranted() || upperCost == 0 || now >= c.feed.grantTime)
		switch {
		case blocked[c.feed]:
		case isExempt || isFitting:
			usage, upperUsage = usage+c.cost, upperUsage+upperCost
			c.feed.withheldCount = min(c.feed.withheldCount, allocator.LayerCount-1-c.layer)
			c.feed.stoppedCount = min(c.feed.stoppedCount, c.feed.withheldCount)
		default:
			if c.isGranted() && upperCost > 0 && !c.isIdle {
				c.feed.grantTime = now.Add(withholdTime)
			}
			blocked[c.feed], c.feed.withheldCount = true, allocator.LayerCount-c.layer
		}
	}
}

// AppendEgressDemands adds what the peers would take with no egress limit, as the demands of receivers. The part that
// no share limits is in pieces that every share covers.
func (b *Bridge) AppendEgressDemands(demands []bwe.Bitrate) []bwe.Bitrate {
	for _, p := range listInOrder(b.peers) {
		t := &p.traffic
		for rest := t.fixed.getBitrate() + t.resent.getBitrate() + t.lowestUsage; rest > 0; rest -= bwe.MinEstimate {
			demands = append(demands, min(rest, bwe.MinEstimate))
		}
		demand := t.upperDemand
		if limit := p.channel.GetLimit().Bitrate; limit != 0 {
			demand = min(demand, limit)
		}
		for index := 0; demand > 0 && index < t.receiverCount; index++ {
			demands = append(demands, demand/bwe.Bitrate(t.receiverCount))
		}
	}
	return demands
}

// sendState tells the subscriber that the layers which it is not sent have stopped, so that its tiles leave them.
func (b *Bridge) sendState(s *subscriber, f *feed, m *message) {
	camera, screen := &f.tracks[ingest.GetTrackIndex(protocol.SourceCamera)], &f.tracks[ingest.GetTrackIndex(protocol.SourceScreen)]
	if camera.stoppedCount+screen.stoppedCount > 0 {
		m = new(*m)
		m.entry.State = m.entry.State.LimitLayers(allocator.LayerCount-camera.stoppedCount, allocator.LayerCount-screen.stoppedCount)
	}
	b.sendMessage(s.peer, m)
}
