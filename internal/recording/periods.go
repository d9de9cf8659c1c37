package recording

import (
	"slices"
	"sort"
	"time"
)

// period is a time span of a recording. It includes start, and excludes end.
type period struct{ start, end time.Duration }

// periodSet holds disjoint periods in ascending order.
type periodSet []period

// findFirst returns the index of the first period that ends at instant or later.
func (s periodSet) findFirst(instant time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end >= instant })
}

// overlaps reports whether a period of s intersects or touches other.
func (s periodSet) overlaps(other period) bool {
	index := s.findFirst(other.start)
	return index < len(s) && s[index].start <= other.end
}

func (s *periodSet) addPeriod(start, end time.Duration) {
	if end <= start {
		return
	}
	first := s.findFirst(start)
	last := first
	for ; last < len(*s) && (*s)[last].start <= end; last++ {
		start, end = min(start, (*s)[last].start), max(end, (*s)[last].end)
	}
	*s = slices.Replace(*s, first, last, period{start, end})
}

// subtract returns the parts of s that other lacks.
func (s periodSet) subtract(other periodSet) (rest periodSet) {
	for _, remaining := range s {
		for other = other[other.findFirst(remaining.start):]; len(other) > 0 && other[0].start < remaining.end; other = other[1:] {
			if other[0].start > remaining.start {
				rest = append(rest, period{remaining.start, other[0].start})
			}
			if remaining.start = max(remaining.start, other[0].end); remaining.start >= remaining.end {
				break
			}
		}
		if remaining.start < remaining.end {
			rest = append(rest, remaining)
		}
	}
	return rest
}
