package main

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"slices"
	"time"
)

const (
	messageTakeover = "room taken over"
	messageClaim    = "takeover claim committed"
	// A recovery is logged once its claim has committed.
	messageRecovery = "room recovered without its standby"

	// clockTolerance covers the offset between two machines' clocks.
	clockTolerance = 100 * time.Millisecond
	noFault        = -1
)

type logLine struct {
	Time          time.Time
	Message       string `json:"msg"`
	Room          string
	Section       int
	Epoch         uint64
	PreviousOwner string
	IsPlanned     bool `json:"planned"`
}

// parseLog omits the lines that are not JSON.
func parseLog(text []byte) (lines []logLine) {
	for encoded := range bytes.Lines(text) {
		var line logLine
		// A key of another type in an unrelated line is an error, which leaves the other fields decoded.
		if _ = json.Unmarshal(encoded, &line); line.Message != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

// takeover is an unplanned change of a room's owner.
type takeover struct {
	newOwner *machineResult
	// delay and claimDelay count from the fault of the previous owner.
	delay, claimDelay      time.Duration
	isClaimed, wasRecovery bool
}

// groupTakeovers returns the takeovers by the index of the fault that caused them, or by noFault.
// It omits those by a node that has a fault itself, since those serve nobody.
func groupTakeovers(l *layout, machines []*machineResult) map[int][]takeover {
	owners, groups := map[netip.AddrPort]*machineResult{}, map[int][]takeover{}
	for _, machine := range machines {
		owners[machine.getClusterAddress()] = machine
	}
	for _, machine := range machines {
		for index, line := range machine.log {
			if line.Message != messageRecovery && (line.Message != messageTakeover || line.IsPlanned) || machine.findFault(l, line.Time).Index != noFault {
				continue
			}
			cause := appliedFault{Index: noFault, Time: line.Time}
			if address, err := netip.ParseAddrPort(line.PreviousOwner); err == nil && owners[address] != nil {
				cause = owners[address].findFault(l, line.Time)
			}
			result := takeover{newOwner: machine, delay: line.Time.Sub(cause.Time), wasRecovery: line.Message == messageRecovery}
			if offset := slices.IndexFunc(machine.log[index:], func(claim logLine) bool {
				return (claim.Message == messageClaim || claim.Message == messageRecovery) &&
					claim.Room == line.Room && claim.Section == line.Section && claim.Epoch == line.Epoch
			}); offset >= 0 {
				result.isClaimed, result.claimDelay = true, machine.log[index+offset].Time.Sub(cause.Time)
			}
			groups[cause.Index] = append(groups[cause.Index], result)
		}
	}
	return groups
}

// findFault returns the machine's fault at the given time, or noFault with that time.
func (m *machineResult) findFault(l *layout, at time.Time) appliedFault {
	for _, applied := range slices.Backward(m.Faults) {
		fault := &l.Faults[applied.Index]
		if fault.isActiveAt(fault.At + at.Sub(applied.Time) + clockTolerance) {
			return applied
		}
	}
	return appliedFault{Index: noFault, Time: at}
}
