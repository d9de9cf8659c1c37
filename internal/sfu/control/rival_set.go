package control

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// rivalSet is some possible rivals, and the present or former members that they may serve. Its slices are sorted and immutable.
type rivalSet struct {
	addresses []string
	memberIDs []protocol.MemberID
}

// mayServeMember reports whether a rival may serve the member with id, or any member if id is 0.
func (s rivalSet) mayServeMember(id protocol.MemberID) bool {
	return len(s.addresses) > 0 && len(s.memberIDs) > 0 && (id == 0 || slices.Contains(s.memberIDs, id))
}

// mergeSet returns the union of s and other. It omits either if that serves nobody.
func (s rivalSet) mergeSet(other rivalSet) (merged rivalSet) {
	for _, part := range []rivalSet{s, other} {
		if part.mayServeMember(0) {
			merged = rivalSet{mergeSorted(merged.addresses, part.addresses), mergeSorted(merged.memberIDs, part.memberIDs)}
		}
	}
	return merged
}

func (s *rivalSet) removeAddress(address string) {
	s.addresses = slices.DeleteFunc(slices.Clone(s.addresses), func(other string) bool { return other == address })
}

func (s *rivalSet) removeMembers(isSelected func(protocol.MemberID) bool) {
	if slices.ContainsFunc(s.memberIDs, isSelected) {
		s.memberIDs = slices.DeleteFunc(slices.Clone(s.memberIDs), isSelected)
	}
}

func mergeSorted[T cmp.Ordered](lists ...[]T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
