package checker

import (
	"math"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// isVisible reports whether the client of viewerID has member in its roster. The viewerID of the server API is 0.
func isVisible(member protocol.Member, viewerID protocol.MemberID) bool {
	return viewerID == 0 || !member.IsAudience || member.ID == viewerID
}

func listVisibleMembers(members []protocol.Member, viewerID protocol.MemberID) (visible []protocol.Member) {
	for _, member := range members {
		if isVisible(member, viewerID) {
			visible = append(visible, member)
		}
	}
	return visible
}

// findNextVisible returns the first logged change after version that the client of viewerID must see, or nil.
func (l *rosterLog) findNextVisible(version uint64, viewerID protocol.MemberID) *logEntry {
	next := uint64(math.MaxUint64)
	for _, versions := range [][]uint64{l.publicVersions, l.privateVersions[viewerID]} {
		if index, _ := slices.BinarySearch(versions, version+1); index < len(versions) {
			next = min(next, versions[index])
		}
	}
	return l.entries[next]
}

// maySkip reports whether the client of subject may go from version to next, which is not the following one.
// It accepts a skipped change that no client and no read has seen.
func (c *rosterCheck) maySkip(subject *Subject, version, next uint64) bool {
	missed := c.log.findNextVisible(version, subject.Record.History.MemberID)
	return c.hasAudience && next > version && (missed == nil || missed.change.Version >= next)
}
