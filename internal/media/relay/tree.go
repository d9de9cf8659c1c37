package relay

import (
	"cmp"
	"slices"
)

// fanOut is the most sections of one region to which a section passes the media of one origin. A lower value spreads
// the egress better, and makes more receivers depend on a node in between.
const fanOut = 6

// findParent returns the index of the section from which t.Own gets the media of origin.
//
// The sections of each region form a tree, in the cyclic order of their indexes after the origin's. In the origin's
// region its root is the origin. In another it is the first section, so media crosses to a region once. A parent always
// precedes its child in that order, so sections that know different sets of sections still form no cycle.
func (t *Topology) findParent(origin *Endpoint) int {
	getRank := func(index int) uint32 { return uint32(index - origin.Index) }
	var earlier []int
	for index := range t.Others {
		if other := &t.Others[index]; other.Region == t.Own.Region && getRank(other.Index) < getRank(t.Own.Index) {
			earlier = append(earlier, other.Index)
		}
	}
	if len(earlier) == 0 {
		return origin.Index
	}
	slices.SortFunc(earlier, func(first, second int) int { return cmp.Compare(getRank(first), getRank(second)) })
	return earlier[(len(earlier)-1)/fanOut]
}
