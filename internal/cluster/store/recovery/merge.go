package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// Merge returns a Database and the entries that follow it, up to the end of the most advanced log. contents has one
// element for each of plan.Sources. The database and the entries may come from different members, so damage
// to one file loses nothing that another holds.
func Merge(plan Plan, contents []Content) (Content, error) {
	merged := Content{Entries: []Entry{{Position: firstPosition}}, Database: &Database{Position: firstPosition}}
	if len(contents) == 0 {
		return merged, nil
	}
	entries := joinEntries(contents)
	databases := rankDatabases(contents, entries)
	// Entries have checksums, so replaying all of them is safer than a database that no other confirms.
	index := slices.IndexFunc(databases, func(database rankedDatabase) bool { return database.agreementCount == 0 })
	if index < 0 {
		index = len(databases)
	}
	merged = selectDatabase(slices.Insert(databases, index, rankedDatabase{Database: merged.Database}), entries)
	if merged.Database == nil {
		return Content{}, newDatabaseError(plan, contents)
	}
	merged.Identities = mergeIdentities(plan, getLastPosition(merged.Entries))
	for _, content := range contents {
		merged.ClusterID = cmp.Or(merged.ClusterID, content.ClusterID)
	}
	return merged, nil
}

func newDatabaseError(plan Plan, contents []Content) error {
	var details []string
	for index, content := range contents {
		damage := cmp.Or(content.Damage, "its database contradicts another member's, or ends before the log starts")
		details = append(details, fmt.Sprintf("member %s: %s", plan.Sources[index].Address, damage))
	}
	return fmt.Errorf("%w: %s; repair a damaged store.data_directory, or restart its member with an empty one to continue without it",
		ErrUnreadable, strings.Join(details, "; "))
}

// mergeIdentities ends the voters of the sources at end, and those of the superseded logs before their first write.
func mergeIdentities(plan Plan, end Position) Identities {
	identities := Identities{}
	for _, log := range plan.Superseded {
		for _, id := range log.VoterIDs {
			identities[id] = firstPosition
		}
	}
	for _, log := range plan.Sources {
		identities.addAll(log.Identities)
		for _, id := range log.VoterIDs {
			identities[id] = end
		}
	}
	return identities
}

// findEntry returns the offset of the entry at position, or -1.
func findEntry(entries []Entry, position Position) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Position == position })
}

// joinEntries returns the most advanced log, extended backwards. Two logs of one history that share a position are equal up to it.
func joinEntries(contents []Content) []Entry {
	entries := slices.MaxFunc(contents, func(left, right Content) int {
		return getLastPosition(left.Entries).Compare(getLastPosition(right.Entries))
	}).Entries
	if len(entries) == 0 {
		return nil
	}
	for range contents {
		for _, content := range contents {
			if offset := findEntry(content.Entries, entries[0].Position); offset > 0 {
				entries = slices.Concat(content.Entries[:offset+1], entries[1:])
			}
		}
	}
	return entries
}

// selectDatabase returns the first of databases that entries continue, or the zero Content. A database that is ahead
// of all entries has either a truncated log or a damaged position, so it is used only if it has more writes.
func selectDatabase(databases []rankedDatabase, entries []Entry) (selected Content) {
	var maxRevision int64
	for _, database := range databases {
		if offset := findEntry(entries, database.Position); offset >= 0 {
			selected = Content{Entries: entries[offset:], Database: database.Database}
			maxRevision = database.getRevision() + countWrites(entries[offset+1:])
			break
		}
	}
	for _, database := range databases {
		if len(database.Records) > 0 && database.Position.Index > getLastPosition(entries).Index && database.getRevision() > maxRevision {
			selected = Content{Entries: []Entry{{Position: database.Position}}, Database: database.Database}
			maxRevision = database.getRevision()
		}
	}
	return selected
}

// countWrites returns the most by which entries can raise the revision.
func countWrites(entries []Entry) (count int64) {
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			count++
		}
	}
	return count
}

// rankedDatabase is a database with the results of its comparisons with the others.
type rankedDatabase struct {
	*Database
	agreementCount, samePositionCount int
	// isSuspect means that its position seems to be too low, which would repeat writes.
	isSuspect bool
	// contradictions are indexes of the others.
	contradictions []int
}

// rankDatabases returns the databases that can be used, best first. No checksum covers the last records of a database,
// or those of an earlier release. Of two that contradict each other, the one that contradicts fewer others is right.
func rankDatabases(contents []Content, entries []Entry) (usable []rankedDatabase) {
	var databases []rankedDatabase
	for _, content := range contents {
		if content.Database == nil {
			continue
		}
		added := rankedDatabase{Database: content.Database, isSuspect: isLastWriteLoggedLater(content.Database, entries)}
		for index := range databases {
			other := &databases[index]
			switch isComparable, isConsistent := compareDatabases(added.Database, other.Database, entries); {
			case !isConsistent:
				added.contradictions, other.contradictions = append(added.contradictions, index), append(other.contradictions, len(databases))
			case isComparable:
				added.agreementCount, other.agreementCount = added.agreementCount+1, other.agreementCount+1
			}
			if added.Position == other.Position {
				added.samePositionCount, other.samePositionCount = added.samePositionCount+1, other.samePositionCount+1
			}
		}
		databases = append(databases, added)
	}
	for _, database := range databases {
		if !slices.ContainsFunc(database.contradictions, func(index int) bool {
			return len(databases[index].contradictions) <= len(database.contradictions)
		}) {
			usable = append(usable, database)
		}
	}
	// Nothing has confirmed the last records of the later of two databases, so the earlier one is better.
	slices.SortStableFunc(usable, func(left, right rankedDatabase) int {
		if left.isSuspect != right.isSuspect {
			if left.isSuspect {
				return 1
			}
			return -1
		}
		return cmp.Or(right.agreementCount-left.agreementCount, right.samePositionCount-left.samePositionCount, left.Position.Compare(right.Position))
	})
	return usable
}

// compareDatabases compares two databases of one history at the latest revision
// that both have. They are not comparable if one has compacted that revision.
func compareDatabases(earlier, later *Database, entries []Entry) (isComparable, isConsistent bool) {
	if earlier.getRevision() > later.getRevision() {
		earlier, later = later, earlier
	}
	revision := earlier.getRevision()
	if revision < later.getRevision() && !isNextWriteLogged(earlier, later, entries) {
		return true, false
	}
	if revision < later.CompactRevision {
		return false, true
	}
	return true, maps.EqualFunc(earlier.getValues(revision), later.getValues(revision), bytes.Equal)
}

// isNextWriteLogged reports whether the entries after earlier can have written the next record of later. If not,
// earlier has lost its last records, or one of the two has a damaged position.
func isNextWriteLogged(earlier, later *Database, entries []Entry) bool {
	if later.Position.Index <= earlier.Position.Index {
		return false
	}
	start, end := findEntry(entries, earlier.Position), findEntry(entries, later.Position)
	next := slices.IndexFunc(later.Records, func(record Record) bool {
		return record.Revision > earlier.getRevision() && !mvcc.IsTombstone(record.BucketKey)
	})
	return start < 0 || end < 0 || next < 0 || hasWrite(entries[start+1:end+1], later.Records[next])
}

// isLastWriteLoggedLater reports whether only the entries after the position of database can have written its last record.
// That is also so of an intact database if a write repeats one from before the first of entries.
func isLastWriteLoggedLater(database *Database, entries []Entry) bool {
	offset := findEntry(entries, database.Position)
	for _, record := range slices.Backward(database.Records) {
		if !mvcc.IsTombstone(record.BucketKey) {
			return offset >= 0 && !hasWrite(entries[:offset+1], record) && hasWrite(entries[offset+1:], record)
		}
	}
	return false
}

func hasWrite(entries []Entry, record Record) bool {
	written, _ := decodeRecord(record.BucketValue) // readRecords has decoded it once.
	return slices.ContainsFunc(entries, func(entry Entry) bool {
		return bytes.Contains(entry.Data, written.Key) && bytes.Contains(entry.Data, written.Value)
	})
}
