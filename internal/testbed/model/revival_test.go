package model

import "testing"

// This models the tombstones of one room through two losses of the store. The room has a member up to lastVersion-1,
// and is empty at lastVersion. It assumes what generationModel shows: every running node reports before the opening.
//
// A section of a room is the same model, with the section's holders. The rule needs only that one writer commits
// both the room's versions and each change of the holders.

const (
	revivalNodeCount = 3
	lastVersion      = 3
	maxLossCount     = 2
	// Versions start at 1, so that 0 is an absent header, copy or tombstone.
	firstVersion = 1
)

// revivalHeader is a state of the room. sequence orders the states of one version.
type revivalHeader struct {
	version, sequence int8
	holders           set
	// dropVersions holds, by node, the version at which it was dropped, until a tombstone exceeds that.
	dropVersions [revivalNodeCount]int8
	// listed has the dropped holders that the header still lists.
	listed set
}

func (h revivalHeader) hasMember() bool { return h.version >= firstVersion && h.version < lastVersion }

func (h revivalHeader) precedes(other revivalHeader) bool {
	return h.version < other.version || h.version == other.version && h.sequence < other.sequence
}

// tombstones holds the highest version for each node's address.
type tombstones [revivalNodeCount]int8

func (t tombstones) merge(other tombstones) tombstones {
	for index := range t {
		t[index] = max(t[index], other[index])
	}
	return t
}

func (t *tombstones) raise(nodes set, version int8) {
	for index := range t {
		if nodes.contains(index) {
			t[index] = max(t[index], version)
		}
	}
}

func (t tombstones) supersedes(header revivalHeader) bool {
	return header.hasMember() && max(t[0], t[1], t[2]) > header.version
}

type revivalState struct {
	stored revivalHeader
	copies [revivalNodeCount]revivalHeader
	// owner is the node that has loaded stored, or -1.
	owner int8
	// watched is what the surviving processes know of written.
	written, watched tombstones
	// The next loss returns to image and imageTombstones.
	image                revivalHeader
	imageTombstones      tombstones
	lossCount, dropCount int8
	// confirmedVersion is the latest that an owner has seen committed. protectedVersion is the latest
	// at which the room was settled, so that no destruction of copies excuses a return to an earlier one.
	confirmedVersion, protectedVersion int8
	violation                          string
}

type revivalModel struct {
	mutant       string
	maxDropCount int8
}

func (revivalModel) getInitialState() revivalState {
	header := revivalHeader{version: firstVersion, holders: set(0).add(0).add(1)}
	return revivalState{stored: header, copies: [revivalNodeCount]revivalHeader{header, header}, confirmedVersion: firstVersion}
}

func (revivalModel) findViolation(state revivalState) string { return state.violation }

// writeTombstones is what a writer does in each transaction, for the version that it has seen committed.
func (m revivalModel) writeTombstones(state *revivalState, version int8) {
	for index, dropVersion := range state.stored.dropVersions {
		if dropVersion == 0 {
			continue
		}
		// The writer may know no acknowledgement of that node.
		if version > dropVersion || m.mutant != "no tombstone for a lagging holder" {
			state.written[index] = max(state.written[index], version)
		}
		if version > dropVersion || m.mutant == "one tombstone at the drop" {
			state.stored.dropVersions[index] = 0
		}
	}
}

func replaceHolders(header *revivalHeader, holders set) {
	for index := range revivalNodeCount {
		if header.holders.contains(index) && !holders.contains(index) {
			header.dropVersions[index], header.listed = header.version, header.listed.add(index)
		}
	}
	header.holders = holders
	header.sequence++
}

// commit runs one transaction of the owner. The owner's copy changes unless the reply is lost.
func (m revivalModel) commit(state *revivalState, isReplyLost bool, change func()) {
	committedVersion := state.stored.version
	change()
	if m.mutant == "tombstone states an unconfirmed version" {
		committedVersion = state.stored.version
	}
	m.writeTombstones(state, committedVersion)
	if isReplyLost {
		state.owner = -1
	} else {
		state.copies[state.owner] = state.stored
	}
}

// isSettled reports whether nothing is left to write or to replicate, and the watches have delivered every tombstone.
func (m revivalModel) isSettled(state revivalState) bool {
	for index, copied := range state.copies {
		if state.stored.holders.contains(index) && copied.version < state.stored.version {
			return false
		}
	}
	next := state
	if state.owner >= 0 {
		m.writeTombstones(&next, state.stored.version)
	}
	return (state.owner >= 0 || state.stored.holders == 0) && next.written == state.written && state.watched == state.written
}

func (m revivalModel) listSuccessors(state revivalState, emit func(step, revivalState)) {
	next, apply := newStepper(state, func(label step, successor revivalState) {
		if successor.owner >= 0 {
			successor.confirmedVersion = successor.stored.version
		}
		if m.isSettled(successor) {
			successor.protectedVersion = successor.stored.version
		}
		emit(label, successor)
	})
	owner, canDrop := int(state.owner), state.dropCount < m.maxDropCount
	for _, isReplyLost := range []bool{false, true} {
		apply(owner >= 0 && state.stored.hasMember(), step{"%d commits a change", owner, 0}, func() {
			m.commit(next, isReplyLost, func() { next.stored.version++ })
		})
	}
	apply(owner >= 0, step{"%d writes the tombstones", owner, 0}, func() { m.commit(next, false, func() {}) })
	apply(owner >= 0 && state.stored.version == lastVersion, step{"%d releases the room", owner, 0}, func() {
		m.commit(next, false, func() {
			if m.mutant == "a release drops nobody" {
				next.stored.holders = 0
			}
			replaceHolders(&next.stored, 0)
		})
		next.owner = -1
	})
	for index, copied := range state.copies {
		for _, kept := range []set{0, state.stored.holders.remove(0), state.stored.holders.remove(1)} {
			apply(canDrop && index != owner && state.stored.holders != 0, step{"%d claims", index, 0}, func() {
				replaceHolders(&next.stored, kept.add(index))
				next.owner, next.copies[index], next.dropCount = int8(index), next.stored, state.dropCount+1
			})
		}
		apply(canDrop && owner >= 0 && index != owner, step{"%d appoints or drops %d", owner, index}, func() {
			next.dropCount++
			m.commit(next, false, func() { replaceHolders(&next.stored, state.stored.holders^1<<index) })
		})
		apply(owner >= 0 && state.stored.holders.contains(index), step{"%d replicates to %d", owner, index}, func() {
			next.copies[index] = state.copies[owner]
		})
		apply(true, step{"%d restarts, or its copy expires", index, 0}, func() {
			if next.copies[index] = (revivalHeader{}); index == owner {
				next.owner = -1
			}
		})
		isUnneeded := !copied.hasMember() || copied.version >= state.written[index] || m.mutant == "tombstones expire"
		apply(isUnneeded, step{"%d deletes its tombstone", index, 0}, func() { next.written[index], next.watched[index] = 0, 0 })
	}
	apply(true, step{"the watches deliver", 0, 0}, func() { next.watched = state.written })
	apply(state.lossCount == 0, step{"a disk is copied", 0, 0}, func() {
		next.image, next.imageTombstones = state.stored, state.written
	})
	apply(state.lossCount < maxLossCount, step{"the store is lost, and a generation opens", 0, 0}, func() {
		m.openGeneration(next)
	})
}

// writeReports returns the latest copy, and whether any is a report of the stored room.
func (m revivalModel) writeReports(state *revivalState) (latestCopy revivalHeader, isReported bool) {
	for index, copied := range state.copies {
		switch {
		case copied.version == 0:
		case state.stored.precedes(copied):
			state.stored, isReported = copied, true
			if m.mutant != "a report repeats no tombstone" {
				state.written.raise(copied.listed, copied.version)
			}
		case state.stored.holders.contains(index), copied.version == state.stored.version,
			m.mutant == "any copy confirms the stored room":
			isReported = true
		}
		if latestCopy.precedes(copied) {
			latestCopy = copied
		}
	}
	return latestCopy, isReported
}

func (m revivalModel) openGeneration(state *revivalState) {
	imageVersion := state.image.version
	state.stored, state.written, state.owner = state.image, state.watched.merge(state.imageTombstones), -1
	state.image, state.imageTombstones, state.lossCount = revivalHeader{}, tombstones{}, state.lossCount+1
	latestCopy, isReported := m.writeReports(state)
	isSuperseded := state.written.supersedes(state.stored) && m.mutant != "the opening ignores tombstones"
	if state.stored.version == 0 || state.stored.hasMember() && (!isReported || isSuperseded) {
		mayHaveCopy := state.stored.listed
		if isSuperseded {
			mayHaveCopy |= state.stored.holders
		}
		if m.mutant != "an end at the opening writes no tombstone" {
			state.written.raise(mayHaveCopy, state.stored.version+1)
		}
		state.stored = revivalHeader{version: lastVersion}
	}
	switch hasMember := state.stored.hasMember(); {
	case hasMember && state.stored.version < max(state.protectedVersion, latestCopy.version):
		state.violation = "an outdated roster continues"
	case !hasMember && latestCopy.hasMember() && latestCopy.version >= max(state.confirmedVersion, imageVersion):
		state.violation = "a room has ended although a node has its latest confirmed version"
	}
	state.confirmedVersion = state.stored.version
}

func TestRevival(t *testing.T) {
	for _, mutant := range []string{
		"the opening ignores tombstones", "one tombstone at the drop", "no tombstone for a lagging holder",
		"a release drops nobody", "tombstones expire", "any copy confirms the stored room",
		"tombstone states an unconfirmed version", "a report repeats no tombstone",
		"an end at the opening writes no tombstone",
	} {
		checkMutant(t, mutant, revivalModel{mutant, 1})
	}
	checkSmallModel(t, "3 nodes, 1 change of holders", revivalModel{maxDropCount: 1})
	checkLargeModel(t, "3 nodes, 2 changes of holders", revivalModel{maxDropCount: 2})
}
