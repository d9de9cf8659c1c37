package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// roomRetention is how long the store must keep an empty room. A later join may find it deleted, and versions then start again.
const roomRetention = 10 * time.Minute

// checkRoom checks promises 1 and 5 for each lifetime of one room.
func checkRoom(run *Run, roommates []*Subject, final *FinalRoster, verdict *Verdict) {
	remaining := slices.SortedStableFunc(slices.Values(roommates), func(a, b *Subject) int {
		return cmp.Compare(a.Record.History.JoinAckAt, b.Record.History.JoinAckAt)
	})
	for len(remaining) > 0 {
		count, isDeleted := findLifetime(remaining, final)
		check := newRosterCheck(remaining[:count], verdict)
		if !isDeleted {
			check.setFinalRead(run, final)
		}
		checkCalls(remaining[:count], check.checkHistories(), verdict)
		remaining = remaining[count:]
	}
}

// findLifetime returns how many of the members, which are in order of admission, precede the room's first rightful deletion.
func findLifetime(members []*Subject, final *FinalRoster) (count int, isDeleted bool) {
	var emptyAt time.Duration
	for index, member := range members {
		history := &member.Record.History
		hasFirstID := slices.ContainsFunc(history.Snapshot, func(listed protocol.Member) bool { return listed.ID == 1 })
		if index > 0 && hasFirstID && history.JoinAckAt-emptyAt >= roomRetention {
			return index, true
		}
		if member.IsAdmitted() {
			emptyAt = max(emptyAt, history.LeaveAckAt)
		}
	}
	return len(members), final != nil && final.Error == "" && final.Version == 0 && final.ReplyAt-emptyAt >= roomRetention
}
