package placement

import (
	"math"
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
