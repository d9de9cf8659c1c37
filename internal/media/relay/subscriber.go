package relay

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// layerHoldTime keeps a layer flowing after its last tile, until the tiles have left it. A tile that returns by
	// then needs no keyframe.
	layerHoldTime = 3 * time.Second
	// stateHoldTime keeps a sender's states flowing after its latest packet.
	stateHoldTime = time.Second
	// keyframeMargin covers a subscriber's wait for the rest of a keyframe, and for its next tick.
	keyframeMargin = 100 * time.Millisecond
)

// ReplayPeriod is how long after a takeover a subscriber gets all that the new owner has published.
const ReplayPeriod = channel.MaxAge

// subscriber is a section that gets the media of one origin from this one.
type subscriber struct {
	peer       *peer
	expiryTime eventloop.Time
	feeds      map[protocol.MemberID]*feed
	// isStarted means that its first kindSubscribe has arrived.
	isStarted bool
}

// feed is what a subscriber gets of one sender.
type feed struct {
	tracks [len(ingest.TrackSources)]trackFeed
	// hasState means that the sender's states are sent. That ends at endTime.
	hasState bool
	endTime  eventloop.Time
	// floorTimes are source.captureTimes before the first packet. The previous owner of the subscriber's section may
	// have forwarded those pictures, so a keyframe that they have overtaken would take a tile back in capture time.
	floorTimes [2]eventloop.Time
}

type trackFeed struct {
	// demand is from the message with sequence, and holds until expiryTime.
	demand     ingest.Demand
	sequence   int64
	expiryTime eventloop.Time
	// layerEndTimes holds until when each layer is sent.
	layerEndTimes [allocator.LayerCount]eventloop.Time
	// keyframeTime is when a keyframe was last sent.
	keyframeTime eventloop.Time
	// withheldCount is the number of layers, from the highest, that do not fit. No upper one is sent before grantTime.
	// stoppedCount of them have lost a packet. Until then an idle screen keeps its picture.
	withheldCount, stoppedCount int
	grantTime                   eventloop.Time
}

func (o *origin) findSubscriber(p *peer) *subscriber {
	if index := slices.IndexFunc(o.subscribers, func(s *subscriber) bool { return s.peer == p }); index >= 0 {
		return o.subscribers[index]
	}
	return nil
}

// openSubscriber adds or renews the subscriber for p.
func (o *origin) openSubscriber(now eventloop.Time, p *peer) *subscriber {
	s := o.findSubscriber(p)
	if s == nil {
		s = &subscriber{peer: p, feeds: map[protocol.MemberID]*feed{}}
		o.subscribers = append(o.subscribers, s)
	}
	s.expiryTime = max(s.expiryTime, now.Add(subscriptionTimeout))
	return s
}

// handleSubscribe follows the subscriber's demands. One whose parent has failed gets what it has missed. So does one that
// knew this section's previous owner, since the keyframes after a takeover can precede a distant subscription.
func (b *Bridge) handleSubscribe(o *origin, p *peer, m *message) {
	s := o.openSubscriber(b.config.Loop.Now(), p)
	if s.isStarted {
		return
	}
	s.isStarted = true
	knownSerial := m.serial
	switch {
	case m.serial == 0:
		return
	case m.owner.epoch < o.owner.epoch && b.config.Loop.Now().Sub(b.startTime) < ReplayPeriod:
		knownSerial = 0
	case m.owner != o.owner:
		return
	}
	for _, f := range s.feeds {
		clear(f.floorTimes[:])
	}
	for index := range o.history {
		missed := &o.history[index].message
		if source := o.sources[missed.entry.MemberID]; missed.serial > knownSerial && source != nil {
			b.forwardMessage(s, source, missed)
		}
	}
}

func (b *Bridge) handleDemand(o *origin, p *peer, demand ingest.Demand, sequence int64) {
	now, memberID := b.config.Loop.Now(), demand.ID.MemberID
	s := o.openSubscriber(now, p)
	f := s.openFeed(memberID, o.sources[memberID])
	t := &f.tracks[ingest.GetTrackIndex(demand.ID.Source)]
	if sequence < t.sequence {
		return
	}
	// The subscriber asked before the latest keyframe could reach it.
	if now.Sub(t.keyframeTime) < p.channel.GetRTT()+keyframeMargin {
		demand.Urgency, demand.KeyframeLayer = keyframe.None, 0
	}
	if demand != t.demand {
		b.scheduleDemands()
	}
	if t.demand, t.sequence, t.expiryTime = demand, sequence, now.Add(demandTimeout); demand.TileCount == 0 {
		return
	}
	f.endTime = now.Add(layerHoldTime)
	for layer := range demand.TopLayer + 1 {
		t.layerEndTimes[layer] = f.endTime
	}
	// A tile may need the fallback stream at any moment, and starts it from the cache.
	if demand.ID.Source == protocol.SourceCamera {
		f.tracks[ingest.GetTrackIndex(protocol.SourceFallback)].layerEndTimes[0] = f.endTime
	}
	if source := o.sources[memberID]; source != nil && source.state.kind == kindState {
		b.sendFirstState(s, f, source)
	}
}

// openFeed takes nil for a source that is not known yet.
func (s *subscriber) openFeed(memberID protocol.MemberID, source *source) *feed {
	if s.feeds[memberID] == nil {
		s.feeds[memberID] = &feed{}
		if source != nil {
			s.feeds[memberID].floorTimes = source.captureTimes
		}
	}
	return s.feeds[memberID]
}

func (s *subscriber) expireFeeds(now eventloop.Time) {
	maps.DeleteFunc(s.feeds, func(_ protocol.MemberID, f *feed) bool { return now >= f.endTime })
}

func (b *Bridge) sendFirstState(s *subscriber, f *feed, source *source) {
	if !f.hasState {
		f.hasState = true
		b.sendState(s, f, &source.state)
	}
}

// forwardMessage sends m, which concerns source unless it is a report, if the subscriber needs it.
func (b *Bridge) forwardMessage(s *subscriber, source *source, m *message) {
	now, f, label := b.config.Loop.Now(), s.feeds[m.entry.MemberID], &m.entry.Label
	switch {
	case m.kind == kindReport, m.kind == kindActivity:
	case m.kind == kindPacket && !label.IsVideo:
		f = s.openFeed(m.entry.MemberID, source)
		f.endTime = max(f.endTime, now.Add(stateHoldTime))
		b.sendFirstState(s, f, source)
	case f == nil:
		return
	case m.kind == kindPacket:
		t := &f.tracks[label.TrackIndex]
		isOvertaken := label.CaptureTime != 0 && label.CaptureTime < f.floorTimes[getPictureIndex(label)].Add(-frames.CaptureTolerance)
		if now >= t.layerEndTimes[label.Layer] || isOvertaken {
			return
		}
		if t.isWithheld(int(label.Layer)) {
			t.stoppedCount = max(t.stoppedCount, allocator.LayerCount-int(label.Layer))
			return
		}
		if label.IsKeyframeStart && int(label.Layer) >= min(t.demand.KeyframeLayer, t.demand.TopLayer) {
			t.keyframeTime, t.demand.Urgency, t.demand.KeyframeLayer = now, keyframe.None, 0
			b.scheduleDemands()
		}
		b.sendFirstState(s, f, source)
	case m.kind == kindState:
		f.hasState = true
		b.sendState(s, f, m)
		return
	default:
		f.hasState = false
	}
	b.sendMessage(s.peer, m)
}

// mergeDemands adds the demands of the subscriber to those by track.
func (s *subscriber) mergeDemands(now eventloop.Time, demands map[protocol.Track]ingest.Demand) {
	for _, f := range s.feeds {
		for index := range f.tracks {
			if t := &f.tracks[index]; t.demand.TileCount > 0 && now < t.expiryTime {
				demands[t.demand.ID] = t.demand.Merge(demands[t.demand.ID])
			}
		}
	}
}
