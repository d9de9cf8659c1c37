package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// rosterOperation is a write of one change, or a read of the whole roster.
type rosterOperation struct {
	// Span runs from the request to the first evidence of its effect.
	Span
	// version is exact, or an upper bound for a write that nobody saw as a change.
	version uint64
	change  protocol.RosterChange
	// reader is set for a read, which returned members.
	reader  string
	members []protocol.Member
	// viewerID is the reader's member, or 0 for the server API.
	viewerID protocol.MemberID
	// rank is the position in version order, and err tells why the operation is illegal there.
	rank int
	err  error
}

func (o *rosterOperation) String() string {
	name := "the read by " + o.reader
	if o.reader == "" {
		name = fmt.Sprintf("the %s of %s (member %d)", o.change.Kind, o.change.Member.Identity, o.change.Member.ID)
	}
	return fmt.Sprintf("%s at version %d, between %s and %s", name, o.version, formatTime(o.Start), formatTime(o.End))
}

// rosterState holds the members in ID order.
type rosterState struct{ members []protocol.Member }

func compareMembers(a, b protocol.Member) int { return cmp.Compare(a.ID, b.ID) }

// applyOperation is the sequential specification of a roster.
func (s *rosterState) applyOperation(operation *rosterOperation) error {
	if operation.reader != "" {
		if expected := listVisibleMembers(s.members, operation.viewerID); !slices.Equal(expected, operation.members) {
			return fmt.Errorf("it lacks %v and wrongly holds %v",
				subtractMembers(expected, operation.members), subtractMembers(operation.members, expected))
		}
		return nil
	}
	member := operation.change.Member
	index, isPresent := slices.BinarySearchFunc(s.members, member, compareMembers)
	if isPresent == (operation.change.Kind == protocol.ChangeJoin) {
		return fmt.Errorf("the member's presence before it is %t", isPresent)
	}
	switch operation.change.Kind {
	case protocol.ChangeJoin:
		s.members = slices.Insert(s.members, index, member)
	case protocol.ChangeLeave:
		s.members = slices.Delete(s.members, index, index+1)
	default:
		s.members[index] = member
	}
	return nil
}

func subtractMembers(members, others []protocol.Member) []protocol.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.Member) bool { return slices.Contains(others, member) })
}

// rosterModel accepts operations only in version order. That is stricter than
// linearizability, and keeps the search linear when hundreds of joins overlap.
// Each rank then has one roster, so the model's state is the number of operations.
var rosterModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(*rosterOperation)
		return operation.rank == state.(int) && operation.err == nil, operation.rank + 1
	},
}

func (c *rosterCheck) checkLinearizability() {
	reads := c.listReads()
	operations := append(c.listWrites(reads), reads...)
	slices.SortStableFunc(operations, func(a, b *rosterOperation) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(min(len(a.reader), 1), min(len(b.reader), 1)), cmp.Compare(a.Start, b.Start))
	})
	history := make([]porcupine.Operation, len(operations))
	var state rosterState
	isLegal := true
	for rank, operation := range operations {
		if operation.rank = rank; isLegal {
			operation.err = state.applyOperation(operation)
			isLegal = operation.err == nil
		}
		if operation.End < operation.Start {
			c.addViolation(operation.End, "%s took effect before it was requested", operation)
			return
		}
		history[rank] = porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)}
	}
	if !porcupine.CheckOperations(rosterModel, history) {
		at, err := explainHistory(operations)
		c.addViolation(at, "the history is not linearizable: %v", err)
	}
}

// explainHistory names the first operation of a rejected history that breaks the model or real-time order.
func explainHistory(operations []*rosterOperation) (time.Duration, error) {
	latestRequest := operations[0]
	for _, operation := range operations {
		if operation.err != nil {
			return operation.End, fmt.Errorf("%s is illegal: %w", operation, operation.err)
		}
		if operation.End < latestRequest.Start {
			return latestRequest.End, fmt.Errorf("%s is ordered before %s", latestRequest, operation)
		}
		if operation.Start > latestRequest.Start {
			latestRequest = operation
		}
	}
	return 0, errors.New("no single operation explains it")
}

// listReads returns the snapshots, the reads of the server API and the final read, in version order.
func (c *rosterCheck) listReads() []*rosterOperation {
	var reads []*rosterOperation
	addRead := func(reader string, viewerID protocol.MemberID, span Span, version uint64, members []protocol.Member) {
		members = slices.SortedFunc(slices.Values(members), compareMembers)
		reads = append(reads, &rosterOperation{Span: span, version: version, reader: reader, viewerID: viewerID, members: members})
	}
	for _, subject := range c.roommates {
		if history := &subject.Record.History; subject.IsAdmitted() {
			addRead(subject.Identity, history.MemberID, Span{history.JoinRequestAt, history.JoinAckAt}, history.SnapshotVersion, history.Snapshot)
			for _, replacement := range history.Replacements {
				addRead(subject.Identity, history.MemberID, Span{history.JoinAckAt, replacement.At}, replacement.Version, replacement.Members)
			}
		}
	}
	for _, read := range c.reads {
		addRead(apiReader, 0, Span{read.RequestAt, read.ReplyAt}, read.Version, read.Members)
	}
	if final := c.final; final != nil {
		addRead("the final read", 0, Span{final.RequestAt, final.ReplyAt}, final.Version, final.Members)
	}
	slices.SortStableFunc(reads, func(a, b *rosterOperation) int { return cmp.Compare(a.version, b.version) })
	return reads
}

// listWrites returns the logged changes, and those that are known only by their effect.
func (c *rosterCheck) listWrites(reads []*rosterOperation) []*rosterOperation {
	subjects := make(map[string]*Subject, len(c.roommates))
	for _, subject := range c.roommates {
		subjects[subject.Identity] = subject
	}
	var writes []*rosterOperation
	joinedAs, updateVersions := map[string]protocol.MemberID{}, map[protocol.MemberID]uint64{}
	addWrite := func(change protocol.RosterChange, seenAt time.Duration) {
		write := &rosterOperation{Span: Span{0, seenAt}, version: change.Version, change: change}
		writes = append(writes, write)
		subject := subjects[change.Member.Identity]
		if subject == nil {
			return
		}
		switch history := &subject.Record.History; {
		case change.Kind == protocol.ChangeJoin:
			write.Span = Span{history.JoinRequestAt, min(seenAt, history.JoinAckAt)}
			if earlierID, isRepeat := joinedAs[change.Member.Identity]; isRepeat {
				c.addViolation(seenAt, "%s asked to join once, but became members %d and %d", change.Member.Identity, earlierID, change.Member.ID)
			}
			joinedAs[change.Member.Identity] = change.Member.ID
		case change.Reason == protocol.LeaveRequested:
			write.Span = Span{history.LeaveRequestAt, min(seenAt, history.LeaveAckAt)}
		case change.Kind == protocol.ChangeUpdate:
			updateVersions[change.Member.ID] = cmp.Or(updateVersions[change.Member.ID], change.Version)
		}
	}

	// joins holds each member's join, as a change whose version may be an upper bound.
	joins := map[protocol.MemberID]protocol.RosterChange{}
	for _, version := range c.log.versions {
		entry := c.log.entries[version]
		if _, hasJoined := joins[entry.change.Member.ID]; !hasJoined && c.followsHiddenJoin(entry, reads) {
			join := protocol.RosterChange{Version: uint64(entry.change.Member.ID), Kind: protocol.ChangeJoin, Member: entry.change.Member}
			join.Member.IsAudience = true
			joins[join.Member.ID] = join
			addWrite(join, entry.seenAt)
		}
		addWrite(entry.change, entry.seenAt)
		if entry.change.Kind == protocol.ChangeJoin {
			joins[entry.change.Member.ID] = entry.change
		}
	}
	for _, read := range reads {
		for _, member := range read.members {
			join, isKnown := joins[member.ID]
			if !isKnown {
				joins[member.ID] = protocol.RosterChange{Version: read.version, Kind: protocol.ChangeJoin, Member: member}
				addWrite(joins[member.ID], read.End)
				continue
			}
			updateVersion, isUpdated := updateVersions[member.ID]
			if subject := subjects[member.Identity]; member != join.Member && (!isUpdated || updateVersion > read.version) &&
				subject != nil && subject.findRequestTime(scenario.OperationMute, scenario.OperationBlock) <= read.End {
				muted := join.Member
				muted.Publishing = protocol.Publishing{}
				if subject.findRequestTime(scenario.OperationBlock) <= read.End {
					muted.BlockedSources = protocol.GetAllSources()
				}
				addWrite(protocol.RosterChange{Version: read.version, Kind: protocol.ChangeUpdate, Member: muted}, read.End)
				updateVersions[member.ID] = read.version
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(joins)) {
		if c.log.leaves[id] == nil {
			if leave, seenAt := inferLeave(joins[id], subjects[joins[id].Member.Identity], reads); seenAt != scenario.Forever {
				addWrite(leave, seenAt)
			}
		}
	}
	return writes
}

// inferLeave returns the leave of a member that is in no log, from its acknowledgement or the first read that lacks
// the member. A recorded member has none before the servers were entitled to it, so an earlier read that lacks it is illegal.
func inferLeave(join protocol.RosterChange, subject *Subject, reads []*rosterOperation) (leave protocol.RosterChange, seenAt time.Duration) {
	leave, seenAt = protocol.RosterChange{Kind: protocol.ChangeLeave, Member: join.Member}, scenario.Forever
	var earliestAt time.Duration
	if subject != nil {
		history := &subject.Record.History
		earliestAt = min(history.LeaveRequestAt, subject.findEarliestLeaveTime())
		// The leave of an earlier removal or end also acknowledges the request, and no other client sees one of the audience.
		mayBeRemoved := subject.IsAudience && subject.findRequestTime(scenario.OperationRemove, scenario.OperationEnd) < earliestAt
		if leave.Version, seenAt = history.LeaveVersion, history.LeaveAckAt; earliestAt == history.LeaveRequestAt && !mayBeRemoved {
			leave.Reason = protocol.LeaveRequested
		}
	}
	for _, read := range reads {
		if !isVisible(join.Member, read.viewerID) {
			continue
		}
		_, isPresent := slices.BinarySearchFunc(read.members, join.Member, compareMembers)
		if !isPresent && read.version > join.Version && read.End >= earliestAt && (seenAt == scenario.Forever || read.version < leave.Version) {
			leave.Version, seenAt = read.version, read.End
		}
	}
	return leave, seenAt
}
