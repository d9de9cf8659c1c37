package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// prefetchDuration outlasts a handshake on a lossy link. Its tiles then have their own demands.
	prefetchDuration = 2 * time.Second
	// A prefetch asks for a keyframe for prefetchRequestTime. A longer time could cause a second one.
	prefetchRequestTime = 100 * time.Millisecond
)

// prefetchCamera subscribes to track if it is a camera of another section, so that the round trip to that section
// overlaps a session's handshake.
func (s *sectionSet) prefetchCamera(track protocol.Track) {
	if _, isRemote := s.videoSenders[track.MemberID]; !isRemote || track.Source != protocol.SourceCamera {
		return
	}
	if source := s.room.egress.FindTrack(track); source != nil && source.HasLargeAudience() {
		return
	}
	if s.prefetchTimes == nil {
		s.prefetchTimes = map[protocol.Track]eventloop.Time{}
	}
	s.prefetchTimes[track] = s.room.engine.worker.Loop.Now()
	s.room.partitions.scheduleTick()
}

// addPrefetchDemands returns demands with those of prefetchCamera, in no order.
func (s *sectionSet) addPrefetchDemands(now eventloop.Time, demands []ingest.Demand) []ingest.Demand {
	for track, prefetchTime := range s.prefetchTimes {
		if now.Sub(prefetchTime) >= prefetchDuration {
			delete(s.prefetchTimes, track)
			continue
		}
		if source := s.room.egress.FindTrack(track); source != nil && source.Sender != nil {
			source.PrefetchTime = prefetchTime.Add(source.Sender.GetRelayDelay())
		}
		index := slices.IndexFunc(demands, func(demand ingest.Demand) bool { return demand.ID == track })
		if index < 0 {
			index, demands = len(demands), append(demands, ingest.Demand{ID: track, TileCount: 1})
		}
		if now.Sub(prefetchTime) < prefetchRequestTime {
			demands[index].Urgency = max(demands[index].Urgency, keyframe.Upgrade)
		}
	}
	return demands
}
