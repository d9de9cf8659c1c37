package model

import (
	"fmt"
	"slices"
	"testing"
)

// This models the data log of one room. Any node may claim a later epoch at any time, with or without a replica. A
// transaction may reach the store after its node has exited or been superseded, and its reply may never arrive.
// Senders repeat their messages to any owner.

const (
	nodeCount    = 4
	messageCount = 2
)

// messageLog holds each message's index plus 1, and then zeros.
type messageLog [messageCount + 1]uint8

func (l messageLog) getLength() int { return slices.Index(append(l[:], 0), 0) }

func (l messageLog) contains(message int) bool { return slices.Contains(l[:], uint8(message+1)) }

func (l messageLog) appendMessage(message int) messageLog {
	l[l.getLength()] = uint8(message + 1)
	return l
}

type dataNode struct {
	isOwner, hasExited bool
	// committed is what the node knows to be committed, and has delivered and echoed.
	committed              messageLog
	knownHolders, payloads set
	// staged is the message's index plus 1, or 0.
	staged               uint8
	isSent, hasCommitted bool
}

type dataState struct {
	nodes [nodeCount]dataNode
	// These are in the store.
	owner   uint8
	holders set
	log     messageLog
	// expired is the messages whose entries have left the store. log keeps them for the invariants.
	expired set
	// echoedEarly is the messages that a mutant has echoed without a commit.
	echoedEarly set
}

type dataModel struct {
	nodeCount    int
	hasOneSender bool
	// hasExpiry lets the stored entries expire. The senders' sequences must outlast them.
	hasExpiry bool
	mutant    string
}

func (dataModel) getInitialState() dataState {
	return dataState{holders: 0b111, nodes: [nodeCount]dataNode{{isOwner: true, knownHolders: 0b111}}}
}

func (s dataState) listHoldingNodes(message int) (nodes set) {
	for index, node := range s.nodes {
		if node.payloads.contains(message) {
			nodes = nodes.add(index)
		}
	}
	return nodes
}

func (m dataModel) findViolation(state dataState) string {
	var seen set
	for _, entry := range state.log[:state.log.getLength()] {
		message := int(entry - 1)
		if seen.contains(message) || m.hasOneSender && message == 1 && !seen.contains(0) {
			return "the log repeats a message, or reorders those of a sender"
		}
		seen = seen.add(message)
	}
	for index, node := range state.nodes {
		if length := node.committed.getLength(); !slices.Equal(node.committed[:length], state.log[:length]) {
			return fmt.Sprintf("node %d has delivered a sequence that is no prefix of the log", index)
		}
	}
	for message := range messageCount {
		holding := state.listHoldingNodes(message)
		if state.echoedEarly.contains(message) && !seen.contains(message) && holding != 0 && holding&state.holders == 0 {
			return "the room continues without an echoed message, although a running node has it"
		}
	}
	return ""
}

func (m dataModel) listSuccessors(state dataState, emit func(step, dataState)) {
	next, apply := newStepper(state, emit)
	if length := state.log.getLength(); m.hasExpiry && length > 0 {
		apply(true, step{"the first entry expires", 0, 0}, func() { next.expired = state.expired.add(int(state.log[0] - 1)) })
	}
	for index, node := range state.nodes[:m.nodeCount] {
		self, staged, isCurrent := &next.nodes[index], int(node.staged)-1, int(state.owner) == index
		apply(index > int(state.owner) && !node.hasExited, step{"%d claims", index, 0}, func() {
			next.owner, next.holders = uint8(index), (state.holders &^ (1<<index - 1)).add(index)
			self.isOwner, self.committed, self.knownHolders = true, state.log, next.holders
		})
		apply(true, step{"%d exits", index, 0}, func() {
			if *self = (dataNode{hasExited: true}); node.isSent && !node.hasCommitted && isCurrent {
				self.staged, self.isSent = node.staged, true
			}
		})
		for message := range messageCount {
			isRepeat := node.committed.contains(message)
			if m.mutant == "sequences are not stored" {
				isRepeat = node.payloads.contains(message)
			}
			if m.mutant == "sequences expire with their entries" && state.expired.contains(message) {
				isRepeat = false
			}
			apply(node.isOwner && staged < 0 && !isRepeat && (!m.hasOneSender || message == 0 || node.committed.contains(0)),
				step{"%d accepts message %d", index, message}, func() {
					self.staged, self.payloads = uint8(message+1), node.payloads.add(message)
				})
		}
		for other := index + 1; other < m.nodeCount; other++ {
			apply(node.isOwner && isCurrent && staged < 0, step{"%d appoints or drops %d", index, other}, func() {
				next.holders ^= 1 << other
				self.knownHolders = next.holders
			})
			apply(node.isOwner && staged >= 0 && node.knownHolders.contains(other) && !state.nodes[other].hasExited,
				step{"%d copies its payload to %d", index, other}, func() {
					next.nodes[other].payloads = state.nodes[other].payloads.add(staged)
				})
		}
		if node.isOwner && staged >= 0 && !node.isSent {
			apply(true, step{"%d sends its entry", index, 0}, func() { self.isSent = true })
			isAcknowledged := node.knownHolders&^state.listHoldingNodes(staged) == 0
			// This is Vertical Paxos with a successor that continues when no earlier holder answers.
			apply(isAcknowledged && node.knownHolders == 0b111 && m.mutant == "echo once all holders have acknowledged",
				step{"%d echoes", index, 0}, func() {
					next.echoedEarly = state.echoedEarly.add(staged)
				})
		}
		apply(node.isSent && !node.hasCommitted && (isCurrent || m.mutant == "write compares no header"),
			step{"the store commits the entry of %d", index, 0}, func() {
				next.log, self.hasCommitted = state.log.appendMessage(staged), true
			})
		apply(node.hasCommitted && node.isOwner, step{"%d gets the reply, delivers and echoes", index, 0}, func() {
			self.committed, self.staged, self.isSent, self.hasCommitted = node.committed.appendMessage(staged), 0, false, false
		})
	}
}

func TestDataLog(t *testing.T) {
	for _, mutant := range []string{
		"echo once all holders have acknowledged", "write compares no header", "sequences are not stored",
		"sequences expire with their entries",
	} {
		checkMutant(t, mutant, dataModel{nodeCount, true, true, mutant})
	}
	checkSmallModel(t, "3 nodes, 2 messages of one sender, expiry", dataModel{3, true, true, ""})
	checkLargeModel(t, "4 nodes, 2 messages of one sender", dataModel{nodeCount, true, false, ""})
	checkLargeModel(t, "4 nodes, 2 senders", dataModel{nodeCount, false, false, ""})
}
