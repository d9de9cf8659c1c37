package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The causes for which a store does not start.
var (
	ErrDiverged   = errors.New("the members' disks hold histories that cannot be ordered safely")
	ErrUnreadable = errors.New("the store's latest data is unreadable")
	ErrUnwritable = errors.New("no majority of the members can write to store.data_directory")
)

// Disk is what a stopped member reports of its data directory.
type Disk struct {
	Address string
	// Logs omits those with a zero Position.
	Logs []Log
	// ReadError describes damage that hides how far a log reaches, and WriteError why the member cannot run etcd.
	ReadError, WriteError string
	// FailedRecoveryCount is the number of recoveries that the member has begun since it last served clients.
	FailedRecoveryCount int64
	// IsCurrent means that the directory is proven to have every entry that the member has acknowledged.
	IsCurrent bool
}

// IsIntact reports whether the disk has a log, and no known damage.
func (d Disk) IsIntact() bool {
	return len(d.Logs) > 0 && d.ReadError == "" && !slices.ContainsFunc(d.Logs, func(log Log) bool { return log.IsDamaged })
}

// Plan says how a store continues.
type Plan struct {
	// LeaderAddress is the member that merges Sources and starts as a cluster of one.
	LeaderAddress string
	// Sources are the logs of the latest membership, the most advanced first. A new store has none.
	Sources []Log
	// Superseded are the logs of other histories.
	Superseded []Log
	// IsComplete means that the voters with Sources intersect every majority, or that there are no Sources.
	IsComplete bool
	// ExcludesRollback means that no quorum can have committed anything without a member whose disk is current.
	ExcludesRollback bool
	// IsFromCopies means that IsComplete holds only with copies of directories, whose age is unknown.
	IsFromCopies bool
}

// NewPlan returns the Plan for the disks of all members, which every member must pass in the same order.
func NewPlan(disks []Disk) (Plan, error) {
	var logs []Log
	var writableDisks []Disk
	var readErrors, writeErrors []string
	readableCount := 0
	for _, disk := range disks {
		logs = append(logs, disk.Logs...)
		if disk.ReadError != "" {
			readErrors = append(readErrors, fmt.Sprintf("member %s: %s", disk.Address, disk.ReadError))
		} else if len(disk.Logs) > 0 {
			readableCount++
		}
		if disk.WriteError == "" {
			writableDisks = append(writableDisks, disk)
		} else {
			writeErrors = append(writeErrors, fmt.Sprintf("member %s: %s", disk.Address, disk.WriteError))
		}
	}
	if len(readErrors) > 0 && !intersectsEveryMajority(readableCount, len(disks)) {
		return Plan{}, fmt.Errorf("%w: %s; repair it, or delete that directory and restart the member to continue without it",
			ErrUnreadable, strings.Join(readErrors, "; "))
	}
	if len(writableDisks) <= len(disks)/2 {
		return Plan{}, fmt.Errorf("%w: %s", ErrUnwritable, strings.Join(writeErrors, "; "))
	}
	if len(logs) == 0 {
		return Plan{LeaderAddress: SelectLeader(writableDisks, ""), IsComplete: true}, nil
	}
	latest, err := selectLatest(logs, len(disks))
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{LeaderAddress: SelectLeader(writableDisks, latest.Address)}
	contained := listContained(logs, latest)
	for _, log := range logs {
		switch {
		case latest.Contains(log) && log.Identities.hasAll(latest.VoterIDs):
			plan.Sources = append(plan.Sources, log)
		case !slices.ContainsFunc(contained, log.isSameDirectory):
			plan.Superseded = append(plan.Superseded, log)
		}
	}
	slices.SortStableFunc(plan.Sources, func(left, right Log) int { return right.Position.Compare(left.Position) })
	// The log of a removed identity has no write from after its removal.
	voterLogs := slices.DeleteFunc(slices.Clone(plan.Sources), func(log Log) bool {
		return log.MemberID != 0 && !slices.Contains(latest.VoterIDs, log.MemberID)
	})
	plan.IsComplete = intersectsEveryMajority(len(listAddresses(voterLogs)), len(latest.VoterIDs))
	plan.ExcludesRollback = plan.IsComplete && len(plan.Superseded) == 0 && excludesRollback(disks, plan.Sources, len(latest.VoterIDs))
	originals := slices.DeleteFunc(voterLogs, func(log Log) bool { return log.IsCopy })
	plan.IsFromCopies = plan.IsComplete && !plan.ExcludesRollback && !intersectsEveryMajority(len(listAddresses(originals)), len(latest.VoterIDs))
	return plan, nil
}

// excludesRollback counts the members without a current source. They must be no quorum of voterCount voters, or of
// one fewer, since the latest promotion may be uncommitted. A store of several members never serves with a quorum of one.
func excludesRollback(disks []Disk, sources []Log, voterCount int) bool {
	currentCount, addresses := 0, listAddresses(sources)
	for _, disk := range disks {
		if disk.IsCurrent && slices.Contains(addresses, disk.Address) {
			currentCount++
		}
	}
	return currentCount > 0 && max(len(disks), voterCount)-currentCount <= max(1, (voterCount-1)/2)
}

// SelectLeader returns the address of a member with the least FailedRecoveryCount: preferredAddress, or else the first.
func SelectLeader(disks []Disk, preferredAddress string) string {
	selected := disks[0]
	for _, disk := range disks {
		if disk.FailedRecoveryCount < selected.FailedRecoveryCount || disk.FailedRecoveryCount == selected.FailedRecoveryCount && disk.Address == preferredAddress {
			selected = disk
		}
	}
	return selected.Address
}

func intersectsEveryMajority(count, memberCount int) bool { return count+memberCount/2 >= memberCount }

func (l Log) isSameDirectory(other Log) bool {
	return l.Address == other.Address && l.Name == other.Name
}

func listAddresses(logs []Log) (addresses []string) {
	for _, log := range logs {
		addresses = append(addresses, log.Address)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// listContained returns the logs that container contains, directly or, if its Identities are incomplete, through another.
func listContained(logs []Log, container Log) []Log {
	return slices.DeleteFunc(slices.Clone(logs), func(log Log) bool {
		return !slices.ContainsFunc(logs, func(other Log) bool { return container.Contains(other) && other.Contains(log) })
	})
}

// listMaximal returns the logs that no other contains, and the first of several equal ones.
func listMaximal(logs []Log) (maximal []Log) {
	for _, log := range logs {
		isExceeded := slices.ContainsFunc(logs, func(other Log) bool { return other.Contains(log) && !log.Contains(other) })
		if !isExceeded && !slices.ContainsFunc(maximal, func(other Log) bool { return other.Contains(log) }) {
			maximal = append(maximal, log)
		}
	}
	return maximal
}

// listHolders returns the addresses of the members that have a log which included contains and excluded does not.
func listHolders(logs []Log, included, excluded Log) []string {
	others := listContained(logs, excluded)
	return listAddresses(slices.DeleteFunc(listContained(logs, included), func(log Log) bool {
		return slices.ContainsFunc(others, log.isSameDirectory)
	}))
}

// isProvenLater reports whether the history of candidate ran after that of other, from which it has diverged. That
// takes two of three indications, since each can be wrong: most disks can be old copies, a wall clock can be
// stepped, and an uptime can return with a virtual machine's snapshot. An uptime is never overruled.
func isProvenLater(candidate, other Log, hasMajority bool) bool {
	byUptime, byWallTime := candidate.Clocks.compareReadings(other.Clocks)
	switch {
	case byUptime.earlierCount > 0:
		return false
	case hasMajority:
		return byUptime.isUnanimouslyLater() || byWallTime.isUnanimouslyLater()
	}
	// A damaged log may only appear to have diverged.
	return !other.IsDamaged && byUptime.isUnanimouslyLater() && byWallTime.isUnanimouslyLater()
}

// selectLatest returns the log that contains, or is proven later than, every other.
func selectLatest(logs []Log, memberCount int) (Log, error) {
	maximal := listMaximal(logs)
	var descriptions []string
	for _, candidate := range maximal {
		index := slices.IndexFunc(maximal, func(other Log) bool {
			hasMajority := len(listHolders(logs, candidate, other)) > memberCount/2
			return !candidate.isSameDirectory(other) && !isProvenLater(candidate, other, hasMajority)
		})
		if index < 0 {
			return candidate, nil
		}
		descriptions = append(descriptions, describeHistory(candidate, listHolders(logs, candidate, maximal[index])))
	}
	return Log{}, fmt.Errorf("%w: %s; keep one history, and restart the other members with an empty store.data_directory",
		ErrDiverged, strings.Join(descriptions, "; "))
}

func describeHistory(log Log, addresses []string) string {
	description := fmt.Sprintf("the history on %s ends at index %d", strings.Join(addresses, " and "), log.Position.Index)
	if len(log.Clocks) > 0 {
		description += " and was running at " + log.Clocks.getLatestWallTime().Format(time.RFC3339)
	}
	return description
}

// NewSurvivorPlan is NewPlan if some of disks stand for absent members. survivor has the Address and Name of a log whose process
// has not ended, and the two committed VoterIDs with which it has stopped. That log has every write, unless it promotes a third voter.
func NewSurvivorPlan(disks []Disk, survivor Log) (Plan, error) {
	disks = slices.Clone(disks)
	for index := range disks {
		if disks[index].Address != survivor.Address {
			disks[index].ReadError = ""
		}
	}
	plan, err := NewPlan(disks)
	if err != nil {
		return Plan{}, err
	}
	hasEveryWrite := slices.ContainsFunc(plan.Sources, func(log Log) bool {
		return log.isSameDirectory(survivor) && !log.IsDamaged &&
			slices.Equal(slices.Sorted(slices.Values(log.VoterIDs)), slices.Sorted(slices.Values(survivor.VoterIDs)))
	})
	if !hasEveryWrite {
		return Plan{}, fmt.Errorf("the log %s of member %s does not prove that it has every write", survivor.Name, survivor.Address)
	}
	plan.LeaderAddress, plan.IsComplete, plan.IsFromCopies = survivor.Address, true, false
	return plan, nil
}
