package model

import "testing"

// This models which nodes a restart of the store awaits, when no process has verified it. One room's owner commits changes.
// Nodes register, claim the room and restart at any time, and a gateway marks any of them as lost, rightly or not.
//
// No rule can await a node that registers after the restored state. Such a node changes the room only after a claim.
// So skipping a lost node admits no further kind of loss if it, too, can have changed the room only after a claim.

const lostNodeRevisionCount = 6

// storedState is one revision of the store.
type storedState struct {
	registered, lost set
	// owner is empty, or has the node whose present process owns the room.
	owner set
}

type lostNodeState struct {
	history  [lostNodeRevisionCount]storedState
	revision int8
	// claimRevision is that of each process's latest claim. changeRevisions has, for each
	// of its claims by revision, that of its latest change under the claim.
	claimRevision   [3]int8
	changeRevisions [3][lostNodeRevisionCount]int8
	// restoredRevision is 0 before the restart.
	restoredRevision int8
	reported         set
	isVerified       bool
}

type lostNodeModel struct{ mutant string }

func (lostNodeModel) getInitialState() lostNodeState {
	state := lostNodeState{revision: 1}
	state.history[1].registered = set(0).add(0).add(1)
	return state
}

func (s lostNodeState) hasLostChange(index int, lastClaimRevision int8) bool {
	for _, changeRevision := range s.changeRevisions[index][:lastClaimRevision+1] {
		if changeRevision > s.restoredRevision {
			return true
		}
	}
	return false
}

func (m lostNodeModel) findViolation(state lostNodeState) string {
	restored := state.history[state.restoredRevision]
	for index := range state.claimRevision {
		switch isListed := restored.registered.contains(index) && !restored.lost.contains(index); {
		case !state.isVerified || !state.hasLostChange(index, state.revision):
		case isListed:
			return "a node that the restored state lists has a lost change"
		case state.hasLostChange(index, state.restoredRevision):
			return "a node has a lost change that a node which registered later could not have made"
		case m.mutant == "awaits every stored node, and expects no loss":
			return "a node that registered later has a lost change"
		}
	}
	return ""
}

func (m lostNodeModel) listAwaited(restored storedState) set {
	switch m.mutant {
	case "awaits every stored node, and expects no loss":
		return restored.registered
	case "skips a lost node that holds a room":
		return restored.registered &^ restored.lost
	case "awaits only the holders of rooms":
		return restored.owner
	}
	return restored.registered &^ (restored.lost &^ restored.owner)
}

func (m lostNodeModel) listSuccessors(state lostNodeState, emit func(step, lostNodeState)) {
	next, apply := newStepper(state, emit)
	isEarlier, stored := state.restoredRevision == 0, state.history[state.revision]
	applyWrite := func(isEnabled bool, label step, change func(*storedState)) {
		apply(isEnabled && isEarlier && state.revision < lostNodeRevisionCount-1, label, func() {
			next.revision++
			next.history[next.revision] = stored
			change(&next.history[next.revision])
		})
	}
	for index, claimRevision := range state.claimRevision {
		isRegistered, isLost := stored.registered.contains(index), stored.lost.contains(index)
		applyWrite(!isRegistered || isLost, step{"%d registers", index, 0}, func(written *storedState) {
			written.registered, written.lost = stored.registered.add(index), stored.lost.remove(index)
		})
		applyWrite(isRegistered && !isLost, step{"%d is marked as lost", index, 0}, func(written *storedState) {
			written.lost = stored.lost.add(index)
		})
		// A node need not have seen its mark.
		applyWrite(isRegistered, step{"%d claims the room", index, 0}, func(written *storedState) {
			written.owner, next.claimRevision[index] = set(0).add(index), next.revision
		})
		applyWrite(stored.owner.contains(index) && claimRevision > 0, step{"%d changes the room", index, 0}, func(*storedState) {
			next.changeRevisions[index][claimRevision] = next.revision
		})
		apply(true, step{"%d restarts", index, 0}, func() {
			next.claimRevision[index], next.changeRevisions[index] = 0, [lostNodeRevisionCount]int8{}
		})
		// A node with a lost change finds the loss instead: TestStoreRestart.
		apply(!isEarlier && !state.hasLostChange(index, state.revision), step{"%d reports", index, 0}, func() {
			next.reported = state.reported.add(index)
		})
	}
	for revision := int8(1); revision <= state.revision; revision++ {
		apply(isEarlier, step{"the store restarts from revision %d", int(revision), 0}, func() { next.restoredRevision = revision })
	}
	apply(!isEarlier && m.listAwaited(state.history[state.restoredRevision])&^state.reported == 0,
		step{"a gateway verifies the restart", 0, 0}, func() { next.isVerified = true })
}

func TestRestartSkipsALostNode(t *testing.T) {
	for _, mutant := range []string{
		"skips a lost node that holds a room", "awaits only the holders of rooms", "awaits every stored node, and expects no loss",
	} {
		checkMutant(t, mutant, lostNodeModel{mutant})
	}
	checkSmallModel(t, "3 nodes, 4 writes", lostNodeModel{})
}
