package recovery

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Merge returns a Database and the entries that follow it, up to the end of the most advanced log.
// sources are the contents of a Plan's Sources, and history is its History. The database
// and the entries may come from different members, so damage to one file loses nothing that another holds.
func Merge(sources []Content, history History) (Content, error) {
	// The first entry of every etcd log adds a member, so the database is still empty after it.
	first := Position{Term: 1, Index: 1}
	empty := Content{Entries: []Entry{{Position: first}}, Database: &Database{Position: first}}
	if len(sources) == 0 {
		return empty, nil
	}
	latest := sources[0]
	if latest.GetPosition() != history.Position {
		return Content{}, fmt.Errorf("the log of %s ends at %+v, expected %+v",
			latest.Address, latest.GetPosition(), history.Position)
	}
	sources, err := removeContradictingSources(sources)
	if err == nil && len(history.Lineage.Branches) == 0 {
		err = checkOverlap(sources)
	}
	if err != nil {
		return Content{}, err
	}
	entries, clusterID := latest.Entries, latest.ClusterID
	for range sources {
		for _, source := range sources {
			entries, clusterID = prependEntries(entries, source.Entries), cmp.Or(clusterID, source.ClusterID)
		}
	}
	for _, database := range append(rankDatabases(sources), empty.Database) {
		if offset := findEntry(entries, database.Position); offset >= 0 {
			return Content{ClusterID: clusterID, Entries: entries[offset:], Database: database}, nil
		}
	}
	return Content{}, newUnreadableError(fmt.Sprintf(
		"member %s has the latest log, but each database that it continues is damaged or contradicts another",
		latest.Address))
}

// removeContradictingSources is for the logs of an earlier release, which
// have no Lineage. It fails unless most sources are consistent with the first.
func removeContradictingSources(sources []Content) ([]Content, error) {
	var consistent []Content
	var otherAddresses []string
	for _, source := range sources {
		if contradictsEntries(source, sources[0].Entries) {
			otherAddresses = append(otherAddresses, source.Address)
		} else {
			consistent = append(consistent, source)
		}
	}
	if len(otherAddresses) >= len(consistent) {
		return nil, newDivergedError(fmt.Sprintf("the log on %s contradicts that on %s",
			sources[0].Address, strings.Join(otherAddresses, " and ")))
	}
	return consistent, nil
}

// checkOverlap fails unless the logs of most members reach the start of the first source's. A majority held that
// entry once. So the members without it are stale, or else the first source is a copy from before a wipe.
func checkOverlap(sources []Content) error {
	addresses, overlappingAddresses := map[string]bool{}, map[string]bool{}
	for _, source := range sources {
		addresses[source.Address] = true
		if source.GetPosition().Compare(sources[0].Entries[0].Position) >= 0 {
			overlappingAddresses[source.Address] = true
		}
	}
	if len(overlappingAddresses) > len(addresses)/2 {
		return nil
	}
	return newDivergedError(fmt.Sprintf(
		"the log on %s began under an earlier release, and shares no entry with most others", sources[0].Address))
}

// contradictsEntries reports whether source has other data at the
// position of one of entries, or has applied another entry at its index.
func contradictsEntries(source Content, entries []Entry) bool {
	for sourceOffset, entry := range source.Entries {
		offset := entry.Index - entries[0].Index
		if entry.Index <= entries[0].Index || offset >= uint64(len(entries)) {
			continue
		}
		isApplied := source.Database != nil && entry.Index <= source.Database.Position.Index
		hasSameTerm := entry.Term == entries[offset].Term
		if isApplied && !hasSameTerm || hasSameTerm && sourceOffset > 0 && !bytes.Equal(entry.Data, entries[offset].Data) {
			return true
		}
	}
	return false
}

// findEntry returns the offset of the entry at position, or -1.
func findEntry(entries []Entry, position Position) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Position == position })
}

// prependEntries extends entries backwards. Two Raft logs that share a position are equal up to it.
func prependEntries(entries, earlier []Entry) []Entry {
	if offset := findEntry(earlier, entries[0].Position); offset > 0 {
		return slices.Concat(earlier[:offset+1], entries[1:])
	}
	return entries
}

// rankDatabases returns the databases that can be used, best first. No checksum covers the last records of
// a database, or those of an earlier release. Of two that differ, the one that differs from fewer others is right.
func rankDatabases(sources []Content) []*Database {
	var databases []*Database
	agreementCounts, contradictions := map[*Database]int{}, map[*Database][]*Database{}
	for _, source := range sources {
		added := source.Database
		if added == nil {
			continue
		}
		for _, other := range databases {
			isComparable, isEqual := added.compareValues(other)
			if isEqual {
				agreementCounts[added]++
				agreementCounts[other]++
			} else if isComparable {
				contradictions[added] = append(contradictions[added], other)
				contradictions[other] = append(contradictions[other], added)
			}
		}
		databases = append(databases, added)
	}
	databases = slices.DeleteFunc(databases, func(database *Database) bool {
		return slices.ContainsFunc(contradictions[database], func(other *Database) bool {
			return len(contradictions[other]) <= len(contradictions[database])
		})
	})
	// Nothing has confirmed the last records of the later of two databases, whereas entries have checksums.
	slices.SortStableFunc(databases, func(left, right *Database) int {
		return cmp.Or(agreementCounts[right]-agreementCounts[left], left.Position.Compare(right.Position))
	})
	return databases
}
