package replication

import (
	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// These approximate the encoded sizes without the users' texts. A sendWindow measures its rate in the same unit.
const (
	attemptsBytes = 16
	recordBytes   = 80
	sessionBytes  = 700
	callBytes     = 400
	sampleBytes   = 160
)

func estimateRecord(record *roster.Record) int {
	return recordBytes + len(record.Identity) + len(record.Name) + len(record.RequestID) + len(record.Attributes)
}

func estimateChange(change *roster.Change) int { return estimateRecord(&change.Record) }

func estimateRemoval(removal *roster.Removal) int {
	const formerJoinBytes = 40
	size := recordBytes + len(removal.Identity)
	if removal.FormerJoins != nil {
		size += formerJoinBytes * len(removal.FormerJoins.Joins)
	}
	return size
}

func estimateMember(state *wire.MemberState) int {
	byteCount := recordBytes + estimateRecord(&state.Record)
	if state.Session.ID != 0 {
		byteCount += sessionBytes
	}
	return byteCount
}

// takePrefix removes elements from the start of remaining while freeBytes is positive, and subtracts their sizes.
func takePrefix[T any](remaining *[]T, freeBytes *int, estimate func(*T) int) []T {
	elements, count := *remaining, 0
	for ; count < len(elements) && *freeBytes > 0; count++ {
		*freeBytes -= estimate(&elements[count])
	}
	if *remaining = elements[count:]; count == len(elements) {
		*remaining = nil
	}
	return elements[:count:count]
}

// takeRosterPage adds the next part of the committed state that the standby has not been sent.
// It reports whether the standby then has all of the present state.
func (l *Link) takeRosterPage(message *wire.Replication, freeBytes *int) (isCurrent bool) {
	isFirstPage := l.unsentRoster == nil
	if isFirstPage {
		delta := l.takeRosterDelta(message)
		if delta == nil {
			return true
		}
		l.unsentRoster = new(*delta)
	}
	rest, page := l.unsentRoster, new(*l.unsentRoster)
	page.Members = takePrefix(&rest.Members, freeBytes, estimateRecord)
	page.Log = takePrefix(&rest.Log, freeBytes, estimateChange)
	page.OlderChanges = takePrefix(&rest.OlderChanges, freeBytes, estimateChange)
	page.Removals = takePrefix(&rest.Removals, freeBytes, estimateRemoval)
	page.Attempts = takePrefix(&rest.Attempts, freeBytes, func(*roster.Attempts) int { return attemptsBytes })
	isLastPage := len(rest.Members)+len(rest.Log)+len(rest.OlderChanges)+len(rest.Removals)+len(rest.Attempts) == 0
	if isLastPage {
		l.unsentRoster = nil
	}
	if isFirstPage && isLastPage {
		message.Roster = page
		return true
	}
	message.RosterPage, message.IsLastRosterPage = page, isLastPage
	return false
}

// takeRosterDelta returns the committed state that the standby has not been sent, or nil.
func (l *Link) takeRosterDelta(message *wire.Replication) *roster.Delta {
	if writer := l.group.source.GetWriter(); writer != nil {
		return writer.TakeDelta(&l.rosterCursor)
	}
	if inherited := l.group.peers.config.GetArchivedCopy(message.Room); inherited != nil && message.IsSnapshot {
		return inherited.NewSnapshot()
	}
	return nil
}

// takeChanges adds the changed members and the ended calls that fit. It reports whether none remains.
func (l *Link) takeChanges(message *wire.Replication, freeBytes *int) (isCurrent bool) {
	count := 0
	for id := range l.changedIDs.IterateValues() {
		if *freeBytes <= 0 || count == eventloop.StepSize {
			break
		}
		count++
		l.sampledIDs.Delete(id)
		if member := l.group.source.GetMember(id); member != nil {
			message.Members = append(message.Members, *member)
			*freeBytes -= estimateMember(member)
		} else {
			message.RemovedIDs = append(message.RemovedIDs, id)
			*freeBytes -= attemptsBytes
			l.removePath(id)
		}
	}
	l.changedIDs.TakeFirst(count)
	message.EndedCalls = takePrefix(&l.endedCalls, freeBytes, func(**calls.Call) int { return callBytes })
	isCurrent = l.changedIDs.GetCount() == 0 && len(l.endedCalls) == 0
	if l.changeDueTime = 0; isCurrent {
		l.changeDueTime = l.group.loop.Now().Add(secondStandbyInterval)
		l.takeCallUpdates(message, freeBytes)
	}
	return isCurrent
}

// takeCallUpdates adds the sampled records that fit. No transfer waits for the others, which follow with their members' states.
func (l *Link) takeCallUpdates(message *wire.Replication, freeBytes *int) {
	for _, id := range l.sampledIDs.TakeFirst(l.sampledIDs.GetCount()) {
		if member := l.group.source.GetMember(id); member != nil && *freeBytes > 0 {
			message.CallUpdates = append(message.CallUpdates, wire.CallUpdate{MemberID: id, Record: member.Call})
			*freeBytes -= sampleBytes
		}
	}
}

// JoinRosterPages returns message with the whole delta in Roster, if it has the last page of one and CanApply holds.
func (r *Replica) JoinRosterPages(message *wire.Replication) *wire.Replication {
	if !message.IsLastRosterPage || !r.CanApply(message) {
		return message
	}
	r.addRosterPage(message.RosterPage)
	joined := *message
	joined.Roster, joined.RosterPage, r.rosterPages = r.rosterPages, nil, nil
	return &joined
}

// addRosterPage modifies no page, since takePrefix leaves their slices no spare capacity.
func (r *Replica) addRosterPage(page *roster.Delta) {
	joined := r.rosterPages
	if joined == nil {
		r.rosterPages = new(*page)
		return
	}
	joined.Members = append(joined.Members, page.Members...)
	joined.Log = append(joined.Log, page.Log...)
	joined.OlderChanges = append(joined.OlderChanges, page.OlderChanges...)
	joined.Removals = append(joined.Removals, page.Removals...)
	joined.Attempts = append(joined.Attempts, page.Attempts...)
}
