package model

import (
	"fmt"
	"testing"
)

// This models resumes, removals and their enforcement in one room. A grant is identified by its epoch. The roster only
// shrinks; a mute or a demotion has the same structure. Media is over-approximated: a node that forwards serves
// every member of its replica whose client has not closed its session. Unreliable data messages take the path of media.

const maxGrantCount = 4

type role uint8

const (
	roleUnopened role = iota
	roleStandby
	roleProvisional
	roleOwner
	roleRetired
)

type grantState struct {
	role role
	// replica is the node's roster. snapshot is one in flight to it, which may arrive at any later time, or 0.
	replica, snapshot set
	// knownHolders, and blockedMembers whom an exposure record lists with another, are from the node's last view of the
	// header.
	knownHolders, blockedMembers set
	// acknowledged is the last roster that each standby has acknowledged to this owner.
	acknowledged [maxGrantCount]set
	// exposed is the stored exposure record of this grant.
	exposed set
}

type roomState struct {
	grants [maxGrantCount]grantState
	// These are in the store. acknowledgedRoster is one that every holder is known to have reached.
	owner, lastEpoch                    int8
	holders, roster, acknowledgedRoster set
	// enforced is the members whose removal has been answered with 200, and closed those whose clients have acknowledged
	// their leave.
	enforced, closed set
	// resumeGrant has a waiting resume of member 0, or is -1. wasMemberAtResume is from the store at its arrival.
	resumeGrant                       int8
	wasMemberAtResume, hasWrongResume bool
}

type enforcementModel struct {
	grantCount, memberCount, removableCount int
	hasResumes                              bool
	mutant                                  string
}

func (m enforcementModel) getAllMembers() set { return 1<<m.memberCount - 1 }

func (m enforcementModel) getInitialState() roomState {
	all := m.getAllMembers()
	state := roomState{lastEpoch: 2, holders: 0b111, roster: all, acknowledgedRoster: all, resumeGrant: -1}
	for epoch := range 3 {
		state.grants[epoch] = grantState{role: roleStandby, replica: all}
	}
	m.claimRoom(&state, 0)
	return state
}

func (g grantState) isForwarding() bool { return g.role == roleProvisional || g.role == roleOwner }

func (m enforcementModel) findViolation(state roomState) string {
	if state.hasWrongResume {
		return "a resume was confirmed after the member's leave"
	}
	for epoch, grant := range state.grants {
		served := grant.replica &^ state.closed
		if grant.isForwarding() && served&state.enforced != 0 && served.hasSeveral() {
			return fmt.Sprintf("grant %d forwards between a member whose removal was answered with 200 and another", epoch)
		}
		if m.mutant == "witness: 200 beside a dropped grant" && grant.isForwarding() && grant.replica&state.enforced != 0 {
			return "none; a client's acknowledgement has allowed a 200 while a dropped grant runs"
		}
	}
	return ""
}

func (m enforcementModel) dropGrant(state *roomState, epoch int) {
	state.holders, state.grants[epoch].exposed = state.holders.remove(epoch), state.acknowledgedRoster
	if m.mutant == "record has only the present members" {
		state.grants[epoch].exposed = state.roster
	}
}

// loadHeader follows each commit of the owner.
func (m enforcementModel) loadHeader(state *roomState) {
	owner := &state.grants[state.owner]
	owner.knownHolders, owner.blockedMembers = state.holders, 0
	for epoch, grant := range state.grants {
		if grant.exposed.hasSeveral() {
			owner.blockedMembers |= grant.exposed & (1<<m.removableCount - 1)
		}
		if !state.holders.contains(epoch) {
			owner.acknowledged[epoch] = 0
		} else if owner.acknowledged[epoch] == 0 {
			owner.acknowledged[epoch] = m.getAllMembers()
		}
	}
}

func (m enforcementModel) claimRoom(state *roomState, epoch int) {
	for earlier := range epoch {
		if state.holders.contains(earlier) {
			m.dropGrant(state, earlier)
		} else if m.mutant == "claim discards earlier records" {
			state.grants[earlier].exposed = 0
		}
	}
	state.owner, state.holders = int8(epoch), state.holders.add(epoch)
	state.grants[epoch].role, state.grants[epoch].replica = roleOwner, state.roster
	m.loadHeader(state)
}

func (m enforcementModel) listSuccessors(state roomState, emit func(step, roomState)) {
	next, apply := newStepper(state, emit)
	for epoch, grant := range state.grants[:m.grantCount] {
		self, canCommit := &next.grants[epoch], grant.role == roleOwner && int(state.owner) == epoch
		apply(grant.role == roleStandby, step{"%d takes over", epoch, 0}, func() {
			self.role, self.snapshot = roleProvisional, 0
		})
		apply(grant.role == roleProvisional && state.holders.contains(epoch) && epoch > int(state.owner),
			step{"%d claims", epoch, 0}, func() {
				m.claimRoom(next, epoch)
			})
		apply(epoch == int(state.lastEpoch)+1, step{"%d claims without a replica", epoch, 0}, func() {
			next.lastEpoch++
			m.claimRoom(next, epoch)
		})
		apply(epoch <= int(state.lastEpoch), step{"%d exits or closes the room", epoch, 0}, func() {
			*self = grantState{role: roleRetired, exposed: grant.exposed}
		})
		apply(grant.snapshot != 0, step{"%d applies a snapshot", epoch, 0}, func() {
			self.role, self.replica, self.snapshot = roleStandby, grant.snapshot, 0
			if grant.role == roleStandby && m.mutant != "replica accepts an older version" {
				self.replica &= grant.replica
			}
		})
		apply(canCommit, step{"%d gets the store's reply", epoch, 0}, func() { self.replica = state.roster })
		apply(canCommit && grant.replica == state.roster, step{"%d stores the acknowledged version", epoch, 0}, func() {
			oldest := state.roster
			for other, acknowledged := range grant.acknowledged {
				if other != epoch {
					oldest |= acknowledged
				}
			}
			next.acknowledgedRoster &= oldest
		})
		for other, peer := range state.grants[:m.grantCount] {
			if other == epoch {
				continue
			}
			label := func(format string) step { return step{format, epoch, other} }
			apply(canCommit && other == int(state.lastEpoch)+1, label("%d appoints %d"), func() {
				next.lastEpoch, next.holders = int8(other), state.holders.add(other)
				m.loadHeader(next)
			})
			apply(canCommit && state.holders.contains(other), label("%d drops %d"), func() {
				m.dropGrant(next, other)
				m.loadHeader(next)
			})
			// A provisional owner continues any later grant that has been opened. An owner also opens the ones that it has
			// appointed.
			isRecipient := peer.role == roleStandby || peer.role == roleUnopened && grant.knownHolders.contains(other)
			// The design ignores a snapshot that is not later than the replica, so the search omits it.
			isRecipient = isRecipient && (peer.role == roleUnopened || peer.replica&^grant.replica != 0 || m.mutant != "")
			apply(grant.isForwarding() && other > epoch && isRecipient, label("%d sends a snapshot to %d"), func() {
				next.grants[other].snapshot = grant.replica
			})
			apply(grant.role == roleOwner && grant.knownHolders.contains(other) && peer.role == roleStandby,
				label("%d gets the acknowledgement of %d"), func() {
					self.acknowledged[other] = peer.replica
				})
			apply(canCommit && (peer.role == roleRetired || m.mutant == "record expires"),
				label("%d deletes the record of %d"), func() {
					next.grants[other].exposed = 0
					m.loadHeader(next)
				})
		}
		for member := range m.removableCount {
			apply(canCommit, step{"%d commits the removal of member %d", epoch, member}, func() {
				next.roster = state.roster.remove(member)
			})
			// An acknowledgement that is not committed only removes media, so both are one step.
			apply(canCommit && !grant.replica.contains(member),
				step{"%d commits the acknowledgement of client %d", epoch, member}, func() {
					if m.mutant != "silent client counts as closed" {
						next.closed = state.closed.add(member)
					}
					for index := range next.grants {
						next.grants[index].exposed = next.grants[index].exposed.remove(member)
					}
					m.loadHeader(next)
				})
			apply(m.isEnforced(grant, epoch, member), step{"%d answers 200 for member %d", epoch, member}, func() {
				next.enforced = state.enforced.add(member)
			})
		}
		apply(m.hasResumes && grant.isForwarding() && state.resumeGrant < 0,
			step{"member 0 resumes at %d", epoch, 0}, func() {
				next.resumeGrant, next.wasMemberAtResume = int8(epoch), state.roster.contains(0)
			})
		isProven := canCommit && grant.replica == state.roster || m.mutant == "resume confirmed from memory"
		apply(int(state.resumeGrant) == epoch && isProven && grant.replica.contains(0),
			step{"%d confirms the resume", epoch, 0}, func() {
				next.resumeGrant, next.wasMemberAtResume, next.hasWrongResume = -1, false, !state.wasMemberAtResume
			})
	}
}

// isEnforced uses only what the owner knows, although it may be superseded.
func (m enforcementModel) isEnforced(grant grantState, epoch, member int) bool {
	for other, acknowledged := range grant.acknowledged {
		if other != epoch && acknowledged.contains(member) && m.mutant != "200 without the standbys" {
			return false
		}
	}
	return grant.role == roleOwner && !grant.replica.contains(member) && !grant.blockedMembers.contains(member)
}

func TestEnforcement(t *testing.T) {
	for _, mutant := range []string{
		"resume confirmed from memory", "200 without the standbys", "record expires", "claim discards earlier records",
		"record has only the present members", "silent client counts as closed", "replica accepts an older version",
		"witness: 200 beside a dropped grant",
	} {
		checkMutant(t, mutant, enforcementModel{3, 3, 1, true, mutant})
	}
	checkSmallModel(t, "3 grants, 3 members, 1 removal, resumes", enforcementModel{3, 3, 1, true, ""})
	checkLargeModel(t, "3 grants, 3 members, 2 removals, resumes", enforcementModel{3, 3, 2, true, ""})
	checkLargeModel(t, "4 grants, 2 members, 1 removal, resumes", enforcementModel{4, 2, 1, true, ""})
	checkLargeModel(t, "4 grants, 3 members, 2 removals", enforcementModel{4, 3, 2, false, ""})
	checkLargeModel(t, "3 grants, 3 members, 3 removals", enforcementModel{3, 3, 3, false, ""})
}
