package forwarder

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxAudibleCount is the number of sources that compete for each receiver's audio
// slots. Without a bound, the cost of open microphones is quadratic in the room's size.
const maxAudibleCount = 8

// audibleSet holds the loudest sources of a room, whose frames are offered to every receiver.
type audibleSet struct {
	sources []*microphone
}

// admitSource reports whether an audible source is in the set, which it enters in place of a silent or quieter one.
func (s *audibleSet) admitSource(now eventloop.Time, source *microphone) bool {
	if slices.Contains(s.sources, source) {
		return true
	}
	if len(s.sources) == maxAudibleCount {
		quietest := slices.MinFunc(s.sources, func(first, second *microphone) int {
			return cmp.Or(cmp.Compare(first.getPriority(now), second.getPriority(now)), cmp.Compare(first.audibleTime, second.audibleTime))
		})
		if source.getPriority(now) <= quietest.getPriority(now)+loudnessMargin {
			return false
		}
		s.removeSource(quietest)
		for _, receiver := range source.participant.room.participants {
			receiver.audio.removeSource(quietest)
		}
	}
	s.sources = append(s.sources, source)
	return true
}

func (s *audibleSet) removeSource(source *microphone) { s.sources = removeElement(s.sources, source) }
