package model

import "testing"

// This models a room's data log through one loss of the store. Node 0 commits and echoes messages without waiting for
// its standbys. It sends each the header and then the keys, with any delay. Nodes exit at any time, also between the
// two parts of their reports. The generation opens when every running node has reported.

const (
	reportNodeCount    = 3
	reportMessageCount = 3
)

type reportingNode struct {
	// lastIndex is that of its copy of the header. keys has the messages whose entries it mirrors.
	lastIndex                                     uint8
	keys                                          set
	hasExited, hasReportedHeader, hasReportedKeys bool
}

type reportState struct {
	nodes [reportNodeCount]reportingNode
	// echoedCount is the sender's position.
	echoedCount uint8
	// These are in the store.
	lastIndex               uint8
	keys                    set
	hasHeader, isUnverified bool

	isLost, isOpen, hasGap       bool
	hasShownPosition, hasTimeout bool
}

type reportModel struct{ mutant string }

func (reportModel) getInitialState() reportState { return reportState{hasHeader: true} }

func (s reportState) isLoaded(message int) bool {
	return message < int(s.lastIndex) && s.keys.contains(message)
}

func (reportModel) findViolation(state reportState) string {
	if !state.isOpen || !state.hasHeader {
		return ""
	}
	isAnyMissing := false
	for message := range int(state.echoedCount) {
		if state.isLoaded(message) {
			continue
		}
		isAnyMissing = true
		for _, node := range state.nodes {
			if node.keys.contains(message) {
				return "the room continues without an echoed message, although a running node has it"
			}
		}
	}
	switch {
	case isAnyMissing && !state.hasGap && (state.hasShownPosition || state.hasTimeout):
		return "an echoed message is lost, and no gap says so"
	case state.hasGap && !isAnyMissing && (!state.hasTimeout || !state.nodes[0].hasExited):
		return "a gap is reported, although the owner or the sender has shown that nothing is missing"
	default:
		return ""
	}
}

func (m reportModel) listSuccessors(state reportState, emit func(step, reportState)) {
	next, apply := newStepper(state, emit)
	owner, hasEveryReport := state.nodes[0], true
	apply(!state.isLost && !owner.hasExited && state.echoedCount < reportMessageCount, step{"0 commits", 0, 0}, func() {
		next.keys = state.keys.add(int(state.echoedCount))
		next.echoedCount++
		next.lastIndex, next.nodes[0].lastIndex, next.nodes[0].keys = next.echoedCount, next.echoedCount, next.keys
	})
	apply(!state.isLost, step{"the store is wiped", 0, 0}, func() {
		next.isLost, next.hasHeader, next.lastIndex, next.keys = true, false, 0, 0
	})
	for index, node := range state.nodes {
		self, isWaiting := &next.nodes[index], state.isLost && !state.isOpen && !node.hasExited
		hasEveryReport = hasEveryReport && (node.hasExited || node.hasReportedKeys)
		apply(!state.isOpen, step{"%d exits", index, 0}, func() { *self = reportingNode{hasExited: true} })
		// What arrives during the wait extends the node's report.
		isReachable := index > 0 && !state.isOpen && !owner.hasExited && !node.hasExited
		apply(isReachable && node.lastIndex < owner.lastIndex, step{"%d gets the header", index, 0}, func() {
			self.lastIndex, self.hasReportedHeader, self.hasReportedKeys = owner.lastIndex, false, false
		})
		for message := range int(owner.lastIndex) {
			hasHeader := message < int(node.lastIndex) || m.mutant == "keys overtake their header"
			apply(isReachable && hasHeader && !node.keys.contains(message), step{"%d gets key %d", index, message}, func() {
				self.keys = node.keys.add(message)
				self.hasReportedKeys = node.hasReportedKeys && m.mutant == "late keys extend no report"
			})
		}
		apply(isWaiting && !node.hasReportedHeader, step{"%d reports its header", index, 0}, func() {
			if self.hasReportedHeader = true; !state.hasHeader || node.lastIndex > state.lastIndex || index == 0 {
				next.hasHeader, next.lastIndex = true, node.lastIndex
				next.isUnverified = index != 0 && m.mutant != "a standby's copy counts as verified"
			}
		})
		apply(isWaiting && node.hasReportedHeader, step{"%d reports its keys", index, 0}, func() {
			if self.hasReportedKeys = true; node.lastIndex == state.lastIndex || m.mutant != "only the latest copy counts" {
				next.keys |= node.keys
			}
		})
	}
	apply(state.isLost && !state.isOpen && hasEveryReport, step{"the generation opens", 0, 0}, func() {
		next.isOpen, next.hasGap = true, state.keys != 1<<state.lastIndex-1
	})
	isUndecided := state.isOpen && !state.hasShownPosition && !state.hasTimeout
	apply(isUndecided, step{"the sender resumes", 0, 0}, func() {
		next.hasShownPosition, next.hasGap = true, state.hasGap || state.echoedCount > state.lastIndex
	})
	apply(isUndecided, step{"the sender times out", 0, 0}, func() {
		next.hasTimeout, next.hasGap = true, state.hasGap || state.isUnverified
	})
}

func TestDataLogThroughALossOfTheStore(t *testing.T) {
	for _, mutant := range []string{
		"keys overtake their header", "late keys extend no report", "a standby's copy counts as verified",
		"only the latest copy counts",
	} {
		checkMutant(t, mutant, reportModel{mutant})
	}
	checkSmallModel(t, "3 nodes, 3 messages", reportModel{})
}
