package model

import (
	"slices"
	"testing"
)

// This models one loss of every store disk, for one room whose history is a version. Version 1 revokes a token from
// the start. It assumes that the loss is detected, and that the recovering processes know every node of the earlier
// generation.

const maxVersion = 3

type phase uint8

const (
	phaseEarlier phase = iota
	phaseRecovering
	phaseOpen
)

type generationState struct {
	phase phase
	// copies holds each node's version, or -1. reported is the nodes that have reported or are retired.
	copies                                   [nodeCount]int8
	reported                                 set
	owner, version                           int8
	isRevocationAcknowledged, hasTokenJoined bool
}

type generationModel struct{ mutant string }

func (generationModel) getInitialState() generationState {
	return generationState{copies: [nodeCount]int8{0, -1, -1, -1}}
}

func (generationModel) findViolation(state generationState) string {
	switch {
	case state.phase == phaseOpen && slices.Max(state.copies[:]) > state.version:
		return "the open generation lacks an acknowledged change that a running node has"
	case state.isRevocationAcknowledged && state.hasTokenJoined:
		return "a revoked token has joined"
	}
	return ""
}

func (m generationModel) listSuccessors(state generationState, emit func(step, generationState)) {
	next, apply := newStepper(state, emit)
	isEarlier, isRecovering := state.phase == phaseEarlier, state.phase == phaseRecovering
	for index, copied := range state.copies {
		apply(isEarlier && int(state.owner) == index && copied >= 0 && state.version < maxVersion,
			step{"%d commits a change", index, 0}, func() {
				next.version, next.copies[index], next.isRevocationAcknowledged = state.version+1, state.version+1, true
			})
		apply(isEarlier, step{"%d claims", index, 0}, func() { next.owner, next.copies[index] = int8(index), state.version })
		apply(true, step{"%d exits", index, 0}, func() { next.copies[index] = -1 })
		for other, otherCopy := range state.copies {
			isSealed := state.reported.contains(other) && m.mutant != "report does not seal"
			apply(state.phase != phaseOpen && copied > otherCopy && !isSealed,
				step{"%d replicates to %d", index, other}, func() {
					next.copies[other] = copied
				})
		}
		apply(isRecovering, step{"%d reports or is retired", index, 0}, func() {
			next.reported, next.version = state.reported.add(index), max(state.version, copied)
			if m.mutant == "last report prevails" && copied >= 0 {
				next.version = copied
			}
		})
	}
	apply(isEarlier, step{"every store disk is lost", 0, 0}, func() { next.phase, next.version = phaseRecovering, 0 })
	apply(isRecovering && (state.reported == 1<<nodeCount-1 || m.mutant == "opens after a timeout"),
		step{"the generation opens", 0, 0}, func() {
			next.phase = phaseOpen
		})
	apply(state.phase == phaseOpen && state.version == 0 && m.mutant == "earlier tokens are accepted",
		step{"the token joins", 0, 0}, func() {
			next.hasTokenJoined = true
		})
}

func TestGeneration(t *testing.T) {
	for _, mutant := range []string{
		"opens after a timeout", "last report prevails", "report does not seal", "earlier tokens are accepted",
	} {
		checkMutant(t, mutant, generationModel{mutant})
	}
	checkSmallModel(t, "4 nodes, 3 changes", generationModel{})
}
