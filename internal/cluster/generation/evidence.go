package generation

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/protocol"
)

// survivorWait is how long a first installation waits once members of an unknown generation resume. An empty
// store looks like one until a node with their rooms finds it. Config.ExpectsData needs no such time.
const survivorWait = 30 * time.Second

// DescribeSurvivorWait tells an operator why an open generation creates no room, or is empty.
func (g *Guard) DescribeSurvivorWait() string {
	endTime := time.UnixMilli(g.openRecord.SurvivorWaitMillis)
	if !g.config.Loop.GetWallTime().ToStandard().Before(endTime) {
		return ""
	}
	return "The store is new, but members of earlier calls are resuming. Joins to new rooms wait until " +
		endTime.UTC().Format(time.RFC3339) + ", in case a node returns with those calls."
}

// CheckEvidence reports whether a lookup that has read header must wait, because the store may lack the room. memberID is the
// highest of the resuming members, or 0, and tokenGeneration is from its token. If they prove a loss, a generation starts.
func (g *Guard) CheckEvidence(header roster.Header, memberID protocol.MemberID, tokenGeneration string) (mustWait bool) {
	current, now := g.openRecord, g.config.Loop.GetWallTime().ToStandard()
	remainingWait := survivorWait - g.config.Loop.Now().Sub(g.openTime)
	switch lacksMember := header.LacksMember(memberID); {
	case lacksMember && tokenGeneration == current.ID && current.ID != FirstID:
		// A token of FirstID could be from another cluster with the same keys.
		g.ReportLoss()
		return true
	case !current.IsInitial || remainingWait <= 0:
		return false
	case lacksMember && cmp.Or(tokenGeneration, FirstID) != current.ID:
		// The member's next attempt repeats a write that fails.
		g.updateRecord(current.ID, func(record *Record) {
			record.SurvivorWaitMillis = cmp.Or(record.SurvivorWaitMillis, now.Add(remainingWait).UnixMilli())
		}, func(error) {})
		return true
	default:
		return !header.IsStored() && now.UnixMilli() < current.SurvivorWaitMillis
	}
}
