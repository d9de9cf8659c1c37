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
	// Logs omits the empty ones.
	Logs []Log
	// ReadError describes damaged data, and WriteError why the member cannot run etcd.
	ReadError, WriteError string
}

// Log describes one etcd directory, which is called Name on the member at Address.
type Log struct {
	Address, Name string
	History
}

// Plan says how a store continues.
type Plan struct {
	// LeaderAddress is the member that merges Sources and starts as a cluster of one.
	LeaderAddress string
	// History is that of the first of Sources, which contains the others. It is empty if there is no log.
	History History
	Sources []Log
	// Superseded has the remaining logs.
	Superseded []Log
}

// NewPlan returns the Plan for the disks of all members, which every member must pass in the same order.
func NewPlan(disks []Disk) (Plan, error) {
	var logs []Log
	var writableAddresses, readErrors, writeErrors []string
	for _, disk := range disks {
		logs = append(logs, disk.Logs...)
		if disk.ReadError != "" {
			readErrors = append(readErrors, fmt.Sprintf("member %s: %s", disk.Address, disk.ReadError))
		}
		if disk.WriteError == "" {
			writableAddresses = append(writableAddresses, disk.Address)
		} else {
			writeErrors = append(writeErrors, fmt.Sprintf("member %s: %s", disk.Address, disk.WriteError))
		}
	}
	latest, err := selectLatest(logs, len(disks))
	switch {
	case err != nil:
		return Plan{}, err
	case len(logs) == 0 && len(readErrors) > 0:
		return Plan{}, newUnreadableError(strings.Join(readErrors, "; "))
	case len(writableAddresses) <= len(disks)/2:
		return Plan{}, fmt.Errorf("%w: %s", ErrUnwritable, strings.Join(writeErrors, "; "))
	}
	leaderIndex := max(0, slices.Index(writableAddresses, latest.Address))
	plan := Plan{LeaderAddress: writableAddresses[leaderIndex], History: latest.History}
	for _, log := range logs {
		switch {
		case log.Address == latest.Address && log.Name == latest.Name:
			plan.Sources = slices.Insert(plan.Sources, 0, log)
		case latest.Contains(log.History):
			plan.Sources = append(plan.Sources, log)
		default:
			plan.Superseded = append(plan.Superseded, log)
		}
	}
	return plan, nil
}

func newUnreadableError(detail string) error {
	return fmt.Errorf("%w: %s; repair that store.data_directory, or empty it to continue without its data",
		ErrUnreadable, detail)
}

// ListMaximalLogs returns the logs that no other contains, and the first of several equal ones.
func ListMaximalLogs(logs []Log) (maximal []Log) {
	for _, log := range logs {
		if !slices.ContainsFunc(maximal, func(other Log) bool { return other.Contains(log.History) }) {
			maximal = append(slices.DeleteFunc(maximal, func(other Log) bool { return log.Contains(other.History) }), log)
		}
	}
	return maximal
}

// selectLatest returns the log that contains or supersedes all others. To supersede a history that has diverged
// from it, a log needs a majority of the members. Since a majority may be old copies too, the clocks have a veto.
func selectLatest(logs []Log, memberCount int) (Log, error) {
	if len(logs) == 0 {
		return Log{}, nil
	}
	maximal := ListMaximalLogs(logs)
	var descriptions []string
	for _, candidate := range maximal {
		index := slices.IndexFunc(maximal, func(other Log) bool {
			hasMajority := len(listHolders(logs, candidate, other)) > memberCount/2
			return !candidate.Contains(other.History) && (!hasMajority || other.Lineage.isLaterThan(candidate.Lineage))
		})
		if index < 0 {
			return candidate, nil
		}
		descriptions = append(descriptions, describeHistory(candidate, listHolders(logs, candidate, maximal[index])))
	}
	return Log{}, newDivergedError(strings.Join(descriptions, "; "))
}

func newDivergedError(detail string) error {
	return fmt.Errorf("%w: %s; keep one, and restart the other members with an empty store.data_directory",
		ErrDiverged, detail)
}

// listHolders returns the addresses of the members that have a log which included contains and excluded does not.
func listHolders(logs []Log, included, excluded Log) (addresses []string) {
	for _, log := range logs {
		if included.Contains(log.History) && !excluded.Contains(log.History) {
			addresses = append(addresses, log.Address)
		}
	}
	return slices.Compact(addresses)
}

func describeHistory(log Log, addresses []string) string {
	start := "under an earlier release"
	if len(log.Lineage.Branches) > 0 {
		start = "at " + log.Lineage.StartClocks[log.Address].WallTime.Format(time.RFC3339)
	}
	return fmt.Sprintf("that on %s started %s and ends at index %d",
		strings.Join(addresses, " and "), start, log.Position.Index)
}
