package placement

import (
	"math"
	"slices"
	"time"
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
