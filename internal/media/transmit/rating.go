package transmit

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// These are the thresholds of connectionQuality in web/sdk/quality.js.
	fairEstimate = 700 * bwe.Kbps
	poorEstimate = 300 * bwe.Kbps
	// ratingDelay is how long a new linkRating must last to be reported. A lower value costs more Slots messages near a threshold.
	ratingDelay = 2 * time.Second
)

// linkRating is what a client derives from the DownlinkBitrate and IsDemandMet of protocol.Slots.
type linkRating int

const (
	ratingGood linkRating = iota
	ratingFair
	ratingPoor
)

// GetRating takes a low estimate as evidence only if it limits the tiles, because probing stops near the demand.
func (l *Link) GetRating() linkRating {
	switch {
	case !l.IsLimited() || l.Estimate >= fairEstimate:
		return ratingGood
	case l.Estimate >= poorEstimate:
		return ratingFair
	default:
		return ratingPoor
	}
}

// ReportedRating is the linkRating that the client was last told, and when that was last true.
type ReportedRating struct {
	Rating    linkRating
	MatchTime eventloop.Time
}

// PollStale reports whether the current rating has differed from the reported one for ratingDelay.
func (r *ReportedRating) PollStale(now eventloop.Time, current linkRating) bool {
	if current == r.Rating {
		r.MatchTime = now
	}
	return now.Sub(r.MatchTime) >= ratingDelay
}
