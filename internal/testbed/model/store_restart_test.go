package model

import "testing"

// This models one restart of the whole store, from its latest revision or from any earlier one. Every node is in the
// registry. Nodes may be unreachable for any time, which is a step that is not taken.

const maxRevision = 3

type restartState struct {
	// known holds the revision of a verified store that each node has seen, or 0.
	known [nodeCount]int8
	// restartRevision is 0 before the restart. revision also counts the reports.
	revision, restartRevision int8
	// witnesses had seen a lost revision at the restart, and still run. A node that one of them informs
	// after its report is none: no rule can await a message that a process has sent before it ended.
	reported, witnesses     set
	isVerified, isLossFound bool
	// isVouched means that a node which has outlived the restart, and has seen no later revision, has verified it.
	isVouched bool
}

type restartModel struct{ mutant string }

func (restartModel) getInitialState() restartState { return restartState{revision: 1} }

func (restartModel) findViolation(state restartState) string {
	if state.isVerified && !state.isVouched && state.witnesses != 0 {
		return "the store is used although a running node has seen a later revision"
	}
	return ""
}

func (m restartModel) listSuccessors(state restartState, emit func(step, restartState)) {
	next, apply := newStepper(state, emit)
	isEarlier := state.restartRevision == 0
	isWaiting := !isEarlier && !state.isVerified && !state.isLossFound
	compared := state.restartRevision
	if m.mutant == "reports raise the compared revision" {
		compared = state.revision
	}
	for index, known := range state.known {
		apply(isEarlier, step{"%d reads", index, 0}, func() { next.known[index] = state.revision })
		apply(true, step{"%d restarts", index, 0}, func() { next.known[index], next.witnesses = 0, state.witnesses.remove(index) })
		apply(isWaiting && known > compared, step{"%d finds the loss", index, 0}, func() { next.isLossFound = true })
		apply(isWaiting && known > 0 && known <= compared, step{"%d verifies the restart", index, 0}, func() {
			next.isVerified, next.isVouched = true, known <= state.restartRevision
		})
		apply(isWaiting && !state.reported.contains(index) && (known == 0 || m.mutant == "reports without comparing"),
			step{"%d reports or is retired", index, 0}, func() {
				next.reported, next.revision = state.reported.add(index), state.revision+1
			})
		for other := range state.known {
			apply(known > state.known[other], step{"%d informs %d", index, other}, func() { next.known[other] = known })
		}
	}
	apply(isEarlier && state.revision < maxRevision, step{"a write commits", 0, 0}, func() { next.revision++ })
	for revision := int8(1); revision <= state.revision; revision++ {
		apply(isEarlier, step{"the store restarts from revision %d", int(revision), 0}, func() {
			next.revision, next.restartRevision = revision, revision
			for index, known := range state.known {
				if known > revision {
					next.witnesses = next.witnesses.add(index)
				}
			}
		})
	}
	apply(isWaiting && (state.reported == 1<<nodeCount-1 || m.mutant == "verifies after a timeout"),
		step{"a gateway verifies the restart", 0, 0}, func() { next.isVerified = true })
}

func TestStoreRestart(t *testing.T) {
	for _, mutant := range []string{"verifies after a timeout", "reports raise the compared revision", "reports without comparing"} {
		checkMutant(t, mutant, restartModel{mutant})
	}
	checkSmallModel(t, "4 nodes, 3 revisions", restartModel{})
}
