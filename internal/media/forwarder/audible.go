package forwarder

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
)

// audibleSet holds the loudest sources of a room, whose frames are offered to every receiver.
// It is the room's ingest.AudioSink.
type audibleSet struct {
	room    *Room
	sources []*ingest.Microphone
	// screen is outside the ranking, or nil. It keeps its turn while it is audible, so that two shares do not take two slots.
	screen *ingest.Microphone
}

func (s *audibleSet) hasSource(source *ingest.Microphone) bool {
	return source == s.screen || slices.Contains(s.sources, source)
}

// admitSource reports whether an audible source is in the set, which it enters in place of a silent or quieter one.
func (s *audibleSet) admitSource(now eventloop.Time, source *ingest.Microphone) bool {
	if s.hasSource(source) {
		return true
	}
	if source.IsScreen {
		if s.screen != nil && !s.screen.IsAudible(now) {
			s.evictSource(s.screen)
		}
		s.screen = cmp.Or(s.screen, source)
		return s.screen == source
	}
	if len(s.sources) == profile.MaxAudibleCount {
		quietest := slices.MinFunc(s.sources, func(first, second *ingest.Microphone) int {
			return cmp.Or(cmp.Compare(first.GetPriority(now), second.GetPriority(now)), cmp.Compare(first.AudibleTime, second.AudibleTime))
		})
		if source.GetPriority(now) <= quietest.GetPriority(now)+ingest.LoudnessMargin {
			return false
		}
		s.evictSource(quietest)
	}
	s.sources = append(s.sources, source)
	return true
}

func (s *audibleSet) evictSource(source *ingest.Microphone) {
	if s.sources = sliceutil.RemoveElement(s.sources, source); source == s.screen {
		s.screen = nil
	}
	s.room.egress.RemoveAudioSource(source)
}

func (s *audibleSet) RemoveSource(source *ingest.Microphone) {
	s.room.speakers.removeSource(source)
	s.evictSource(source)
}

func (s *audibleSet) HandleSpeech(source *ingest.Microphone) { s.room.speakers.addSource(source) }

func (s *audibleSet) HandleFrame(now eventloop.Time, source *ingest.Microphone, f *ingest.AudioFrame) {
	if s.admitSource(now, source) {
		s.room.egress.ForwardAudio(now, source, f)
	}
}
