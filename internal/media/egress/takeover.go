package egress

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// awaitsFirstFeedback reports whether a sharp stream of a lossy link waits, after a takeover, until feedback covers a
// fallback keyframe. The link may have collapsed since the inherited estimate, and sharp keyframes would then fill
// its queue ahead of the other tiles' fallback keyframes.
func (s *stream) awaitsFirstFeedback(now eventloop.Time) bool {
	if now >= s.receiver.downlink.upgradeTime || s.isFallback ||
		s.tile.fallback == nil || s.tile.fallback.target.Layer < 0 {
		return false
	}
	hasStarted := func(other *stream) bool { return other.isFallback && other.layer >= 0 }
	isDelivered := func(other *stream) bool { return other.hasDeliveredKeyframe }
	return slices.ContainsFunc(s.view.streams, hasStarted) && !slices.ContainsFunc(s.view.streams, isDelivered)
}
