package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A standing queue is classified after each queueWindow of send time, except the first, which includes its cause.
	queueWindow = time.Second
	// A sender above maxLimitExcess times its limit gets the raw feedback for rawFeedbackTime. No other sender does,
	// because a browser's own estimate then falls so low that video waits for seconds in its pacer.
	maxLimitExcess  = 1.25
	rawFeedbackTime = 10 * time.Second
	// competitionTime spans the short queue that follows a loss of a competing TCP flow.
	competitionTime = 6 * time.Second
)

// standingQueue measures what a sender sends while its uplink's queue does not drain. The zero value is no queue.
type standingQueue struct {
	windowStart eventloop.Time
	windowBytes int
	windowCount int
	// maxLimit is the highest limit of the window.
	maxLimit bwe.Bitrate
}

// classifyQueue finds the cause of a queue that the limit does not drain: a sender that ignores the limit, a
// competing flow, or else a link that is slower than the lowest limit.
func (s *steering) classifyQueue(now eventloop.Time) {
	queue, sendTime := &s.standing, s.results[len(s.results)-1].SendTime
	if s.getQueueDelay() < standingQueueDelay {
		*queue = standingQueue{}
		return
	}
	if queue.windowStart == 0 {
		queue.windowStart = sendTime
	}
	for index := range s.results {
		queue.windowBytes += s.results[index].Size
	}
	queue.maxLimit = max(queue.maxLimit, s.limit, slowUplinkEstimate)
	span := sendTime.Sub(queue.windowStart)
	if span < queueWindow {
		return
	}
	switch {
	case queue.windowCount == 0:
	case bwe.ComputeBitrate(queue.windowBytes, span) > queue.maxLimit.Scale(maxLimitExcess):
		s.rawUntil = now.Add(rawFeedbackTime)
	case s.estimator.GetBurstRate() > slowUplinkEstimate:
		s.competitionUntil = now.Add(competitionTime)
		s.estimator.ClaimFairShare()
	}
	*queue = standingQueue{windowStart: sendTime, windowCount: queue.windowCount + 1}
}

// hasCompetition reports whether other traffic has lately delayed the sender's packets.
func (s *steering) hasCompetition() bool {
	return s.updateTime < s.competitionUntil || s.estimator.HasExternalDelay(s.updateTime)
}

// getOwnQueueDelay is getQueueDelay without the queue of a competing flow, to which yielding would starve the sender.
func (s *steering) getOwnQueueDelay() time.Duration {
	if s.hasCompetition() && s.estimator.IsQueueShared(s.updateTime) {
		return 0
	}
	return s.getQueueDelay()
}
