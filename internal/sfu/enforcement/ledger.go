// Package enforcement decides when a stored restriction of a room's members, such as a mute or a removal, is enforced.
//
// A node can serve a member only from a replica of the roster. Each replica belongs to a holder, which the room's
// header names, or to an exposure record, which the transaction that drops a holder writes. A restriction is enforced
// once every holder has acknowledged its roster version, and so has each of its members that a record covers.
//
// The only inputs are commits, acknowledgements and retirements. Time paces the repetition of dismissals, and
// decides nothing else. Holders are opaque grants, so they may hold the whole room or a section of it.
package enforcement

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/protocol"
)

// MaxStoredLeaves bounds the leaves in a header, which every write of the room repeats. A Ledger has them all.
// Beyond the limit, a later owner's restrictions stay pending until the records that may lack those leaves have ended.
const MaxStoredLeaves = 256

// Roster is the committed roster of the room. The caller keeps it current.
type Roster interface {
	GetVersion() uint64
	GetMember(protocol.MemberID) *roster.Record
	// CountMembersUpTo returns the number of members that joined at version or earlier.
	CountMembersUpTo(version uint64) int
}

// Ledger is the state of one room at its writer. For each transaction, the caller stores the result of PrepareWrite
// in it, and calls HandleCommit when it has committed. After any input, it executes the result of TakeOutput.
type Ledger struct {
	committed Roster
	// holders excludes the writer itself, whose replica is committed.
	holders []holder
	// acknowledgedVersion has been reached by every holder. It never falls, since a new holder starts from committed.
	acknowledgedVersion uint64
	records             []record
	leaves              sorted.Map[protocol.MemberID, roster.UnacknowledgedLeave]
	unlistedVersion     uint64
	// appliedVersions holds the latest acknowledgement of each present member's client.
	appliedVersions map[protocol.MemberID]uint64
	// isStoreOutdated means that a record or a leave has been deleted since the latest PrepareWrite.
	isStoreOutdated bool
	span            roster.Span
}

type holder struct {
	grant   roster.Grant
	version uint64
}

type record struct {
	roster.ExposureRecord
	isCommitted bool
	dismissal   dismissalSchedule
}

// New returns the Ledger of a room whose header has stored. holders are those of that header, without the writer.
func New(committed Roster, stored roster.Exposure, holders []roster.Grant) *Ledger {
	return NewWithSpan(committed, stored, holders, roster.Span{})
}

// NewWithSpan is New for a header that has span.
func NewWithSpan(committed Roster, stored roster.Exposure, holders []roster.Grant, span roster.Span) *Ledger {
	l := &Ledger{
		span:      span,
		committed: committed, acknowledgedVersion: stored.AcknowledgedVersion, unlistedVersion: stored.UnlistedVersion,
		appliedVersions: map[protocol.MemberID]uint64{},
	}
	for _, grant := range holders {
		l.holders = append(l.holders, holder{grant, l.acknowledgedVersion})
	}
	for _, storedRecord := range stored.Records {
		l.records = append(l.records, record{ExposureRecord: storedRecord})
	}
	for _, leave := range stored.Leaves {
		if committed.GetMember(leave.MemberID) == nil {
			l.leaves.Put(leave.MemberID, leave)
		} else {
			l.isStoreOutdated = true
		}
	}
	l.HandleCommit()
	return l
}

// SetSpan precedes the PrepareWrite of a transaction whose header has span.
func (l *Ledger) SetSpan(span roster.Span) { l.span = span }

// PrepareWrite returns the Exposure of the transaction that commits changes, and leaves holders beside the writer.
// After that commit, the caller must send no roster to a holder that it has dropped.
func (l *Ledger) PrepareWrite(holders []roster.Grant, changes []roster.Change) roster.Exposure {
	l.replaceHolders(holders)
	l.raiseAcknowledgedVersion()
	l.deleteHarmlessRecords()
	for index := range changes {
		if change := &changes[index]; change.Kind == protocol.ChangeLeave {
			l.addLeave(change)
		}
	}
	l.isStoreOutdated = false
	return l.buildExposure()
}

func (l *Ledger) addLeave(change *roster.Change) {
	id := change.Record.ID
	delete(l.appliedVersions, id)
	if change.Reason != protocol.LeaveRequested {
		l.leaves.Put(id, roster.UnacknowledgedLeave{MemberID: id, Identity: change.Record.Identity, Version: change.Version})
	}
}

// replaceHolders turns each holder that is not in grants into a record.
func (l *Ledger) replaceHolders(grants []roster.Grant) {
	var kept []holder
	for _, previous := range l.holders {
		if slices.Contains(grants, previous.grant) {
			kept = append(kept, previous)
			continue
		}
		l.records = append(l.records, record{ExposureRecord: roster.ExposureRecord{
			Grant: previous.grant, MinVersion: previous.version,
			MaxVersion: max(l.committed.GetVersion(), uint64(l.span.MaxMemberID)),
		}})
	}
	for _, grant := range grants {
		if !slices.ContainsFunc(kept, func(other holder) bool { return other.grant == grant }) {
			kept = append(kept, holder{grant, l.acknowledgedVersion})
		}
	}
	l.holders = kept
}

func (l *Ledger) buildExposure() roster.Exposure {
	exposure := roster.Exposure{UnlistedVersion: l.unlistedVersion}
	for index := range l.records {
		exposure.Records = append(exposure.Records, l.records[index].ExposureRecord)
	}
	for leave := range l.leaves.IterateValues() {
		if len(exposure.Leaves) < MaxStoredLeaves {
			exposure.Leaves = append(exposure.Leaves, leave)
		} else {
			exposure.UnlistedVersion = max(exposure.UnlistedVersion, leave.Version)
		}
	}
	if exposure.HasLeaves() {
		exposure.AcknowledgedVersion = l.acknowledgedVersion
	}
	return exposure
}

// HandleCommit reports that the latest PrepareWrite has committed, and that the writer has applied its changes.
func (l *Ledger) HandleCommit() {
	for index := range l.records {
		l.records[index].isCommitted = true
	}
	l.raiseAcknowledgedVersion()
	l.deleteHarmlessRecords()
}

// HandleHolderAck reports that the replica of grant has reached version. It is ignored unless grant is a holder.
func (l *Ledger) HandleHolderAck(grant roster.Grant, version uint64) {
	for index := range l.holders {
		if acknowledging := &l.holders[index]; acknowledging.grant == grant {
			acknowledging.version = max(acknowledging.version, min(version, l.committed.GetVersion()))
			l.raiseAcknowledgedVersion()
		}
	}
}

// HandleMemberAck reports that the client of the member with id has applied the roster up to version.
func (l *Ledger) HandleMemberAck(id protocol.MemberID, version uint64) {
	// A version that is not committed yet would acknowledge a later restriction in advance.
	if l.committed.GetMember(id) != nil && version <= l.committed.GetVersion() {
		l.appliedVersions[id] = max(l.appliedVersions[id], version)
	}
}

// HandleLeaveAck reports that the client of the former member with id has closed its media for good.
func (l *Ledger) HandleLeaveAck(id protocol.MemberID) {
	if l.leaves.Get(id).MemberID == id {
		l.leaves.Delete(id)
		l.isStoreOutdated = true
		l.deleteHarmlessRecords()
	}
}

// HandleGrantEnd reports that the node of a dropped grant has acknowledged its dismissal, or is retired.
func (l *Ledger) HandleGrantEnd(grant roster.Grant) {
	l.deleteRecords(func(candidate record) bool { return candidate.Grant == grant })
}

// ListDroppedGrants returns the grants of the committed records.
func (l *Ledger) ListDroppedGrants() (grants []roster.Grant) {
	for index := range l.records {
		if l.records[index].isCommitted {
			grants = append(grants, l.records[index].Grant)
		}
	}
	return grants
}

func (l *Ledger) raiseAcknowledgedVersion() {
	version := l.committed.GetVersion()
	for _, each := range l.holders {
		version = min(version, each.version)
	}
	if version > l.acknowledgedVersion {
		l.acknowledgedVersion = version
		l.deleteEnforcedLeaves()
	}
}

// deleteHarmlessRecords deletes each record with at most one member, to and from whom it has nothing to forward.
func (l *Ledger) deleteHarmlessRecords() {
	l.deleteRecords(func(candidate record) bool { return !l.hasSeveralMembers(candidate.ExposureRecord) })
}

func (l *Ledger) hasSeveralMembers(exposed roster.ExposureRecord) bool {
	memberCount := l.committed.CountMembersUpTo(exposed.MaxVersion)
	if l.span.IsRelayed {
		// The other sections count as one member.
		memberCount++
	}
	if memberCount > 1 || exposed.MinVersion < l.unlistedVersion {
		return true
	}
	for leave := range l.leaves.IterateValues() {
		if exposed.MayLackLeave(leave) {
			memberCount++
		}
		if memberCount > 1 {
			return true
		}
	}
	return false
}

func (l *Ledger) deleteRecords(isEnded func(record) bool) {
	previousCount := len(l.records)
	if l.records = slices.DeleteFunc(l.records, isEnded); len(l.records) < previousCount {
		l.isStoreOutdated = true
		l.deleteEnforcedLeaves()
	}
}

// deleteEnforcedLeaves deletes the leaves that no holder and no record can lack.
func (l *Ledger) deleteEnforcedLeaves() {
	previousCount := l.leaves.GetCount()
	l.leaves.DeleteFunc(func(leave roster.UnacknowledgedLeave) bool { return !l.mayLackLeave(leave) })
	if l.leaves.GetCount() < previousCount {
		l.isStoreOutdated = true
	}
	if l.unlistedVersion > 0 && l.getMinVersion() >= l.unlistedVersion {
		l.unlistedVersion, l.isStoreOutdated = 0, true
	}
}

func (l *Ledger) mayLackLeave(leave roster.UnacknowledgedLeave) bool {
	return l.acknowledgedVersion < leave.Version ||
		slices.ContainsFunc(l.records, func(each record) bool { return each.MayLackLeave(leave) })
}

// getMinVersion returns a version that the replica of every holder and every record has reached.
func (l *Ledger) getMinVersion() uint64 {
	version := l.acknowledgedVersion
	for index := range l.records {
		version = min(version, l.records[index].MinVersion)
	}
	return version
}
