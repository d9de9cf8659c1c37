package checker

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// FindStoreLossTime returns the time by which faults had wiped or rolled back every store member, or scenario.Forever.
func (r *Run) FindStoreLossTime() time.Duration {
	damagedMembers := map[string]bool{}
	for _, fault := range r.Faults {
		if action := scenario.Action(fault.Action); action != scenario.ActionWipe && action != scenario.ActionRollback {
			continue
		}
		for _, name := range fault.StoreMembers {
			if damagedMembers[name] = true; len(damagedMembers) == r.Plan.Scenario.Cluster.GetStoreCount() {
				return fault.At
			}
		}
	}
	return scenario.Forever
}

// MessageLoss is the destruction at At of the last copy of the messages after HeldIndex, up to LastIndex.
type MessageLoss struct {
	At                   time.Duration
	HeldIndex, LastIndex uint64
}

// findOwnerLossTime returns the time by which the store was lost and a node had ended, or scenario.Forever.
func (r *Run) findOwnerLossTime() time.Duration {
	for _, fault := range r.Faults {
		if scenario.Action(fault.Action).EndsProcess() && len(fault.ListProcesses("sfu")) > 0 {
			return max(fault.At, r.FindStoreLossTime())
		}
	}
	return scenario.Forever
}

// listMessageLosses assumes the worst that the faults allow, unless the simulator has tracked the room's copies.
func (r *Run) listMessageLosses(roomIndex int) []MessageLoss {
	if r.ExcusesDestroyedRooms {
		return r.DestroyedMessages[roomIndex]
	}
	if at := r.findOwnerLossTime(); at != scenario.Forever {
		return []MessageLoss{{At: at, LastIndex: math.MaxUint64}}
	}
	return nil
}

// StoreLoss is a loss of the store at At, after which the highest version of a room in any node was HeldVersion.
type StoreLoss struct {
	At          time.Duration
	HeldVersion uint64
}

// omitLostReads omits the reads of a commit whose reply had not reached its owner when the store was lost.
// No node had a copy of it. A client that saw such a version still has it in its history.
func (r *Run) omitLostReads(roomIndex int, reads []FinalRoster) []FinalRoster {
	return slices.DeleteFunc(reads, func(read FinalRoster) bool {
		return r.ExcusesDestroyedRooms && slices.ContainsFunc(r.StoreLosses[roomIndex], func(loss StoreLoss) bool {
			return read.RequestAt <= loss.At && read.Version > loss.HeldVersion
		})
	})
}

// checkDestroyedRoom checks a room whose latest roster lost its last copy at lossAt. The promises hold until then.
// Afterwards, each client must end its call or agree with the final read, and a generation may repeat no version.
func checkDestroyedRoom(run *Run, roommates []*Subject, final *FinalRoster, calls []*APICall, lossAt time.Duration, verdict *Verdict) {
	verdict.DestroyedRooms++
	var truncated []*Subject
	for _, subject := range roommates {
		truncated = append(truncated, subject.truncateHistory(calls, lossAt))
	}
	newRosterCheck(run, truncated, verdict).checkHistories()

	later := newRosterCheck(run, roommates, verdict)
	later.setFinalRead(run, final)
	if !run.hasUnwitnessedRollback() {
		checkVersionsAreUnique(run, roommates, verdict)
	}
	for _, subject := range roommates {
		if later.final != nil && subject.IsAdmitted() && subject.isPresentAtEnd {
			if actual := subject.Record.History.buildRoster(); !slices.Equal(actual, listVisibleMembers(later.final.Members, subject.Record.History.MemberID)) {
				later.addViolation(final.ReplyAt, "%s lists %v, but the final read %v", subject.Identity, actual, final.Members)
			}
		}
	}
}

// hasUnwitnessedRollback reports whether faults rolled a disk back, destroyed the other disks, and ended every node
// and gateway before it could see that. The disk then continues its generation, since no process can tell it from a current one.
func (r *Run) hasUnwitnessedRollback() bool {
	cluster := r.Plan.Scenario.Cluster
	return slices.ContainsFunc(r.Faults, func(rollback Fault) bool {
		// A process that restarted before the rollback has seen the later state.
		endsWitness := func(fault Fault) bool {
			return scenario.Action(fault.Action).EndsProcess() && fault.RecoverAt >= rollback.At
		}
		hidesWitness := func(fault Fault) bool { return fault.At <= rollback.RecoverAt && fault.RecoverAt >= rollback.At }
		losesDisk := func(fault Fault) bool {
			return fault.Action == string(scenario.ActionRollback) || fault.Action == string(scenario.ActionWipe)
		}
		isUnwitnessed := func(role string, count int) bool {
			return r.countProcesses(role, endsWitness) == count && r.countProcesses(role, hidesWitness) == count
		}
		return rollback.Action == string(scenario.ActionRollback) && r.countProcesses("store", losesDisk) == cluster.GetStoreCount() &&
			isUnwitnessed("sfu", cluster.SFUNodes) && isUnwitnessed("gateway", cluster.Gateways)
	})
}

// countProcesses returns how many processes of role were hit by a fault that matches.
func (r *Run) countProcesses(role string, matches func(Fault) bool) int {
	names := map[string]bool{}
	for _, fault := range r.Faults {
		if matches(fault) {
			for _, name := range fault.ListProcesses(role) {
				names[name] = true
			}
		}
	}
	return len(names)
}

// checkVersionsAreUnique reports a version that names two changes within one generation.
func checkVersionsAreUnique(run *Run, roommates []*Subject, verdict *Verdict) {
	checks := map[string]*rosterCheck{}
	for _, subject := range roommates {
		for _, observed := range subject.Record.History.Changes {
			if checks[observed.Generation] == nil {
				checks[observed.Generation] = newRosterCheck(run, roommates, verdict)
			}
			checks[observed.Generation].addObservedChange(subject, observed)
		}
	}
}

// truncateHistory returns a copy of s without the roster events that followed end, and with the calls that may affect it by then.
func (s *Subject) truncateHistory(calls []*APICall, end time.Duration) *Subject {
	truncated := new(*s)
	truncated.Record, truncated.restrictions = new(*s.Record), nil
	truncated.Record.EndAt = min(s.Record.EndAt, end)
	history := &truncated.Record.History
	for _, at := range []*time.Duration{&history.JoinAckAt, &history.LeaveAckAt} {
		if *at > end {
			*at = scenario.Forever
		}
	}
	for _, call := range calls {
		// A later 404 describes the room without its copies, and so does not deny an earlier effect.
		if call.End > end && call.Status == http.StatusNotFound && !call.mayAffect(s) {
			call = new(*call)
			call.Status = 0
		}
		if call.Start <= end && call.mayAffect(s) {
			truncated.restrictions = append(truncated.restrictions, call)
		}
	}
	if history.LastConfirmation.End > end {
		history.LastConfirmation = Span{}
	}
	history.Changes = slices.DeleteFunc(slices.Clone(history.Changes), func(c ObservedChange) bool { return c.At > end })
	history.Replacements = slices.DeleteFunc(slices.Clone(history.Replacements), func(r Replacement) bool { return r.At > end })
	return truncated
}

// buildRoster returns the members that the client lists last, in ID order.
func (h *History) buildRoster() []protocol.Member {
	snapshot, changes := h.Snapshot, h.Changes
	if count := len(h.Replacements); count > 0 {
		snapshot, changes = h.Replacements[count-1].Members, changes[h.Replacements[count-1].ChangeCount:]
	}
	members := map[protocol.MemberID]protocol.Member{}
	for _, member := range snapshot {
		members[member.ID] = member
	}
	for _, observed := range changes {
		if members[observed.Change.Member.ID] = observed.Change.Member; observed.Change.Kind == protocol.ChangeLeave {
			delete(members, observed.Change.Member.ID)
		}
	}
	return slices.SortedFunc(maps.Values(members), compareMembers)
}

// addUnfinished notes a wait of a subject that stays until the end of the run.
func (v *Verdict) addUnfinished(subject *Subject, format string, arguments ...any) {
	if subject.isPresentAtEnd {
		v.Unfinished = append(v.Unfinished, fmt.Errorf("%s %s", subject.Identity, fmt.Sprintf(format, arguments...)))
	}
}
