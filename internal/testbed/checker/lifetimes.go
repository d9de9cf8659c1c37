package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// roomRetention is how long the store must keep an empty room. A later join may find it deleted, and versions then
// start again.
const roomRetention = 10 * time.Minute

// checkRoom checks everything but the media of one room. Promises 1 and 5 apply to each of its lifetimes.
func checkRoom(run *Run, roommates []*Subject, final *FinalRoster, calls []*APICall, verdict *Verdict) {
	room := roommates[0].Room
	reads := run.omitLostReads(room.Index, listAPIReads(calls))
	checkRequests(room, calls, verdict)
	checkMessages(run, roommates, verdict)
	if lossAt, isDestroyed := run.DestroyedRooms[room.Index]; isDestroyed && run.ExcusesDestroyedRooms {
		checkDestroyedRoom(run, roommates, final, calls, lossAt, verdict)
		checkRevivals(run, roommates, reads, final, verdict)
		return
	}
	for _, subject := range roommates {
		checkRestrictions(subject, reads, verdict)
	}
	remaining := slices.SortedStableFunc(slices.Values(roommates), func(a, b *Subject) int {
		return cmp.Compare(a.Record.History.JoinAckAt, b.Record.History.JoinAckAt)
	})
	for len(remaining) > 0 {
		count, emptyAt, isDeleted := findLifetime(remaining, final)
		check := newRosterCheck(run, remaining[:count], verdict)
		check.reads = reads
		if isDeleted {
			check.reads = slices.DeleteFunc(slices.Clone(reads), func(read FinalRoster) bool { return read.ReplyAt-emptyAt >= roomRetention })
			reads = slices.DeleteFunc(reads, func(read FinalRoster) bool {
				return count == len(remaining) || read.RequestAt < remaining[count].Record.History.JoinAckAt
			})
		} else {
			check.setFinalRead(run, final)
		}
		checkCalls(remaining[:count], check.checkHistories(), verdict)
		remaining = remaining[count:]
	}
}

// findLifetime returns how many of the members, which are in order of admission, precede the room's first rightful
// deletion, and the earliest time at which the last of them can have left.
func findLifetime(members []*Subject, final *FinalRoster) (count int, emptyAt time.Duration, isDeleted bool) {
	for index, member := range members {
		history := &member.Record.History
		hasFirstID := slices.ContainsFunc(history.Snapshot, func(listed protocol.Member) bool { return listed.ID == 1 })
		if index > 0 && hasFirstID && history.JoinAckAt-emptyAt >= roomRetention {
			return index, emptyAt, true
		}
		if member.IsAdmitted() {
			emptyAt = max(emptyAt, member.findEarliestLeaveTime())
		}
	}
	return len(members), emptyAt, final != nil && final.Error == "" && final.Version == 0 && final.ReplyAt-emptyAt >= roomRetention
}

// findEarliestLeaveTime returns the acknowledgement of the member's leave. Without one, it returns the first time at
// which the servers were entitled to commit a leave, or scenario.Forever.
func (s *Subject) findEarliestLeaveTime() time.Duration {
	history := &s.Record.History
	if history.LeaveAckAt != scenario.Forever {
		return history.LeaveAckAt
	}
	return min(history.LeaveRequestAt, s.findRequestTime(scenario.OperationRemove, scenario.OperationEnd), s.findTimeoutTime())
}
