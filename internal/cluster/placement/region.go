package placement

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// Members move to another region only if their distance falls by minDistanceGain and by minDistanceGainShare.
// Lower values follow the members more closely, and let one join or leave move a room back and forth.
const (
	minDistanceGain      = 10 * time.Millisecond
	minDistanceGainShare = 0.1
)

// MemberRegions counts the members of a room or section by region.
type MemberRegions map[string]int

// GetMemberDistance returns the root mean square of the members' round trips to region. Stalls grow faster than the
// round trip, so a region between the members is better than one beside most of them. Members without a region do not count.
func (d *Distances) GetMemberDistance(members MemberRegions, region string) time.Duration {
	// Sums of integers do not depend on the order of iteration.
	var squareSum, memberCount int64
	for memberRegion, count := range members {
		if memberRegion != "" {
			millis := d.GetRoundTrip(memberRegion, region).Milliseconds()
			squareSum, memberCount = squareSum+int64(count)*millis*millis, memberCount+int64(count)
		}
	}
	return time.Duration(math.Sqrt(float64(squareSum)/float64(max(memberCount, 1))) * float64(time.Millisecond))
}

// ChooseRegion returns the one of available that is nearest to members, or current unless that gain is worth a move.
func (d *Distances) ChooseRegion(members MemberRegions, current string, available []string) string {
	distance := d.GetMemberDistance(members, current)
	best, bestDistance := current, distance-max(minDistanceGain, time.Duration(minDistanceGainShare*float64(distance)))
	for _, region := range available {
		if distance := d.GetMemberDistance(members, region); distance < bestDistance {
			best, bestDistance = region, distance
		}
	}
	return best
}

// StandbyRegions ranks regions for a room's next standby. A room needs one near standby, so that a crash
// moves no call overseas, and one far standby, so that the loss of its region needs no new handshake.
type StandbyRegions struct {
	// Own is the owner's region, and Others are the rest, nearest first.
	Own    string
	Others []string
}

// ScoreRegion returns what a peer in region adds to ScoreStandby. hasNear means that the room has a standby in s.Own.
// Being near or far as needed outweighs everything but a media fault, and the order of s.Others only the load.
func (s StandbyRegions) ScoreRegion(region string, hasNear bool) (score float64) {
	if len(s.Others) == 0 {
		return 0
	}
	if (region == s.Own) == hasNear {
		score += 8 * penalty
	}
	if index := slices.Index(s.Others, region); index > 0 {
		score += penalty / 4 * float64(index) / float64(len(s.Others))
	}
	return score
}

const (
	// Above overflowShare of a far standby's capacity, its load outweighs the order of the regions. A takeover costs more
	// than the calls do, so a higher value loses audio when a region is lost. A lower one sends calls further.
	overflowShare = 0.6
	// The reported load lacks the owner's latest rooms. So assignedWeight of them count twice, which spreads a burst.
	assignedWeight = 0.25
)

// ScoreFarStandby is ScoreStandby for a peer in another region, which takes over when the owner's whole region is lost.
func ScoreFarStandby(load wire.Load, assignedCount int) float64 {
	inheritedCount := load.RemoteCount + int(assignedWeight*float64(assignedCount))
	excessShare := min(max(load.GetUsedShare(inheritedCount)-overflowShare, 0), 1-overflowShare)
	return ScoreStandby(load, inheritedCount, false) + 2*penalty*excessShare
}
