package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// maxRosterLag is how long a member with a working link may miss a change that another has seen.
const maxRosterLag = 15 * time.Second

// maxSettledLag is how long a data message may wait at the end of a run whose faults have ended long before.
const maxSettledLag = 5 * time.Second

// maxLogAge and maxLogLength bound the changes that the servers must be able to replay to a client.
const (
	maxLogAge    = 10 * time.Minute
	maxLogLength = 1024
)

// apiReader names the witness of a read through the server API.
const apiReader = "the server API"

// rosterLog is one room's changes, as its members and the final read saw them.
type rosterLog struct {
	entries map[uint64]*logEntry
	// versions holds the keys of entries, in ascending order.
	versions []uint64
	// publicVersions holds those that every client sees, and privateVersions the others, by their member of the audience.
	publicVersions  []uint64
	privateVersions map[protocol.MemberID][]uint64
	leaves          map[protocol.MemberID]*logEntry
}

type logEntry struct {
	change protocol.RosterChange
	// seenAt is when it was first seen, and witness by whom.
	seenAt  time.Duration
	witness string
	// changesRole marks an update that moves its member into or out of the audience.
	changesRole bool
}

// rosterCheck checks promise 1 for one room.
type rosterCheck struct {
	verdict   *Verdict
	roommates []*Subject
	// final is nil if the final read failed, or the room was deleted before it.
	final *FinalRoster
	// reads are those of the server API.
	reads       []FinalRoster
	log         *rosterLog
	storeLossAt time.Duration
	// audience holds the roommates with an audience token, by identity.
	audience map[string]*Subject
}

func newRosterCheck(run *Run, roommates []*Subject, verdict *Verdict) *rosterCheck {
	audience := map[string]*Subject{}
	for _, subject := range roommates {
		if subject.IsAudience {
			audience[subject.Identity] = subject
		}
	}
	return &rosterCheck{verdict: verdict, roommates: roommates, audience: audience, storeLossAt: run.FindStoreLossTime(), log: &rosterLog{
		entries: map[uint64]*logEntry{}, leaves: map[protocol.MemberID]*logEntry{}, privateVersions: map[protocol.MemberID][]uint64{},
	}}
}

func (c *rosterCheck) setFinalRead(run *Run, final *FinalRoster) {
	switch {
	case final != nil && final.Error == "":
		c.final = final
	case isStoreDownAtEnd(run):
		c.verdict.UnreadRooms++
	case final == nil:
		c.addViolation(run.Plan.Duration, "there is no final read")
	default:
		c.addViolation(final.ReplyAt, "the final read failed: %s", final.Error)
	}
}

func (c *rosterCheck) checkHistories() *rosterLog {
	c.collectChanges()
	for _, subject := range c.roommates {
		c.checkSequence(subject)
		c.checkMember(subject)
		c.checkConfirmation(subject)
	}
	c.checkLinearizability()
	return c.log
}

// isStoreDownAtEnd reports whether a majority of the store members has a fault that was never undone.
// A later fault of a member replaces an earlier one. Packet loss and a rate limit leave a member up.
func isStoreDownAtEnd(run *Run) bool {
	downMembers := map[string]bool{}
	for _, fault := range run.Faults {
		action := scenario.Action(fault.Action)
		affectsOnlyClients := action == scenario.ActionIsolateClients || action == scenario.ActionIsolateClientsOutbound
		if action == scenario.ActionPacketLoss || action == scenario.ActionRateLimit {
			continue
		}
		for _, name := range fault.StoreMembers {
			if fault.RecoverAt < run.Plan.Duration || affectsOnlyClients {
				delete(downMembers, name)
			} else {
				downMembers[name] = true
			}
		}
	}
	return len(downMembers) > run.Plan.Scenario.Cluster.GetStoreCount()/2
}

func (c *rosterCheck) addViolation(at time.Duration, format string, arguments ...any) {
	c.verdict.add(PromiseRoster, "room "+c.roommates[0].Room.Name, at, format, arguments...)
}

func (c *rosterCheck) collectChanges() {
	for _, subject := range c.roommates {
		for _, observed := range subject.Record.History.Changes {
			c.addObservedChange(subject, observed)
		}
	}
	for _, read := range c.reads {
		for _, change := range read.Changes {
			c.addChange(logEntry{change: change, seenAt: read.ReplyAt, witness: apiReader})
		}
	}
	if c.final != nil {
		for _, change := range c.final.Changes {
			c.addChange(logEntry{change: change, seenAt: c.final.ReplyAt, witness: "the final read"})
		}
	}
	c.log.versions = slices.Sorted(maps.Keys(c.log.entries))
	for _, version := range c.log.versions {
		entry := c.log.entries[version]
		if entry.change.Kind == protocol.ChangeLeave {
			c.log.leaves[entry.change.Member.ID] = entry
		}
	}
	c.indexVisibility()
}

// checkSequence requires consecutive versions, except at a snapshot that replaces changes which the servers may lack.
// A client must skip the changes of others in the audience, and no other.
func (c *rosterCheck) checkSequence(subject *Subject) {
	history := &subject.Record.History
	version, at, replacements := history.SnapshotVersion, history.JoinAckAt, history.Replacements
	for index := 0; ; index++ {
		for ; len(replacements) > 0 && replacements[0].ChangeCount == index; replacements = replacements[1:] {
			next := replacements[0]
			mayLackChanges := next.At >= c.storeLossAt || next.At-at >= maxLogAge || next.Version-version >= maxLogLength
			if next.Version < version || next.Version > version && !mayLackChanges {
				c.addViolation(next.At, "%s got a snapshot of version %d after version %d", subject.Identity, next.Version, version)
			}
			version, at = next.Version, next.At
		}
		if index == len(history.Changes) {
			return
		}
		observed := history.Changes[index]
		if observed.Change.Version != version+1 && !c.maySkip(subject, version, observed.Change.Version) {
			c.addViolation(observed.At, "%s saw version %d after version %d", subject.Identity, observed.Change.Version, version)
		}
		c.checkView(subject, observed.Change, observed.At)
		version, at = observed.Change.Version, observed.At
	}
}

func (c *rosterCheck) addObservedChange(subject *Subject, observed ObservedChange) {
	c.addChange(logEntry{change: c.toStoredChange(observed.Change), seenAt: observed.At, witness: subject.Identity})
}

func (c *rosterCheck) addChange(entry logEntry) {
	switch known := c.log.entries[entry.change.Version]; {
	case known == nil:
		c.log.entries[entry.change.Version] = new(entry)
	case known.change != entry.change:
		c.addViolation(entry.seenAt, "version %d is %+v for %s, but %+v for %s",
			entry.change.Version, entry.change, entry.witness, known.change, known.witness)
	case entry.seenAt < known.seenAt:
		*known = entry
	}
}

func (c *rosterCheck) checkMember(subject *Subject) {
	if !subject.IsAdmitted() {
		return
	}
	history := &subject.Record.History
	if !slices.ContainsFunc(history.Snapshot, func(member protocol.Member) bool {
		hasRole := member.IsAudience == subject.IsAudience || subject.findRequestTime(scenario.OperationPromote) <= history.JoinAckAt
		return member.ID == history.MemberID && member.Identity == subject.Identity && hasRole
	}) {
		c.addViolation(history.JoinAckAt, "the roster that acknowledged the join of %s lacks it as member %d", subject.Identity, history.MemberID)
	}
	if leave := c.log.leaves[history.MemberID]; leave != nil && history.LeaveAckAt != scenario.Forever && leave.change.Version > history.LeaveVersion {
		c.addViolation(history.LeaveAckAt, "the leave of %s was acknowledged at version %d, but committed at version %d",
			subject.Identity, history.LeaveVersion, leave.change.Version)
	}
	lastVersion := history.SnapshotVersion
	if count := len(history.Changes); count > 0 {
		lastVersion = history.Changes[count-1].Change.Version
	}
	for _, replacement := range history.Replacements {
		lastVersion = max(lastVersion, replacement.Version)
	}
	if missed := c.log.findNextVisible(lastVersion, history.MemberID); missed != nil && subject.getWorkingTime(missed.seenAt) > maxRosterLag {
		c.addViolation(subject.Record.EndAt, "%s never saw version %d, which %s saw at %s",
			subject.Identity, missed.change.Version, missed.witness, formatTime(missed.seenAt))
	}
}
