package checker

import (
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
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
	return len(c.audience) > 0 && next > version && (missed == nil || missed.change.Version >= next)
}

// toStoredChange undoes the view in which other clients see a promotion as a join, and a demotion as a leave.
func (c *rosterCheck) toStoredChange(change protocol.RosterChange) protocol.RosterChange {
	isPromotion := change.Kind == protocol.ChangeJoin && change.Version != uint64(change.Member.ID) && c.audience[change.Member.Identity] != nil
	if isPromotion || change.Kind == protocol.ChangeLeave && change.Reason == protocol.LeaveAudience {
		change.Kind, change.Reason = protocol.ChangeUpdate, ""
	}
	return change
}

// indexVisibility sorts the logged versions into public and private ones. A role may change only on request.
func (c *rosterCheck) indexVisibility() {
	isListed := map[protocol.MemberID]bool{}
	for _, version := range c.log.versions {
		entry := c.log.entries[version]
		member := &entry.change.Member
		if subject := c.audience[member.Identity]; subject != nil {
			entry.changesRole = entry.change.Kind == protocol.ChangeUpdate && isListed[member.ID] == member.IsAudience
			isListed[member.ID] = !member.IsAudience
			operation := scenario.OperationPromote
			if member.IsAudience {
				operation = scenario.OperationDemote
			}
			if entry.changesRole && subject.findRequestTime(operation) > entry.seenAt {
				c.addViolation(entry.seenAt, "version %d sets IsAudience of %s to %t, without a request", version, member.Identity, member.IsAudience)
			}
		}
		if member.IsAudience && !entry.changesRole {
			c.log.privateVersions[member.ID] = append(c.log.privateVersions[member.ID], version)
		} else {
			c.log.publicVersions = append(c.log.publicVersions, version)
		}
	}
}

// followsHiddenJoin reports whether entry promotes a viewer whose join nothing could show: other clients do not get it,
// no earlier read lists the viewer, and there is no final read. The version of a join is its member's ID.
func (c *rosterCheck) followsHiddenJoin(entry *logEntry, reads []*rosterOperation) bool {
	member, version := entry.change.Member, entry.change.Version
	isListed := slices.ContainsFunc(reads, func(read *rosterOperation) bool {
		return read.version < version && slices.ContainsFunc(read.members, func(listed protocol.Member) bool { return listed.ID == member.ID })
	})
	return c.final == nil && entry.changesRole && !member.IsAudience && uint64(member.ID) < version && c.log.entries[uint64(member.ID)] == nil && !isListed
}

// checkView requires the form in which the client of subject must see a change, if it may see it at all.
func (c *rosterCheck) checkView(subject *Subject, change protocol.RosterChange, at time.Duration) {
	entry, viewerID := c.log.entries[change.Version], subject.Record.History.MemberID
	expectedKind := entry.change.Kind
	switch {
	case change.Member.ID == viewerID:
	case entry.changesRole && change.Member.IsAudience:
		expectedKind = protocol.ChangeLeave
	case entry.changesRole:
		expectedKind = protocol.ChangeJoin
	case change.Member.IsAudience:
		c.addViolation(at, "%s saw version %d, which concerns another member of the audience", subject.Identity, change.Version)
	}
	// addChange reports a change that differs from the logged one.
	if change.Kind != expectedKind && c.toStoredChange(change) == entry.change {
		c.addViolation(at, "%s saw version %d with kind %s, expected %s", subject.Identity, change.Version, change.Kind, expectedKind)
	}
}

// hasRoleAfter reports whether member, in a read that ended at readEnd, shows the effect of the promotion or demotion
// in call, or of an opposite call that may follow it.
func (s *Subject) hasRoleAfter(call *APICall, member protocol.Member, readEnd time.Duration) bool {
	return member.IsAudience == (call.Operation == scenario.OperationDemote) || slices.ContainsFunc(s.restrictions, func(other *APICall) bool {
		isEarlier := other.Status == http.StatusOK && other.End < call.Start
		return other.Operation.ChangesRole() && other.Operation != call.Operation && other.Start <= readEnd && !isEarlier
	})
}
