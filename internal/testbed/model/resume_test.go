package model

import "testing"

// This models resumes that share transactions. Member 0 resumes with rising attempts, which arrive in any order at
// any owner, and can leave. Member 1 resumes once, and so provides transactions for member 0 to share.

const (
	maxOwnerCount = 3
	attemptCount  = 2
	// otherResume is the index of member 1's resume. A lower index is an attempt of member 0, less 1.
	otherResume = attemptCount
	resumeCount = attemptCount + 1
)

// storedMember is the record of member 0.
type storedMember struct {
	hasLeft bool
	attempt int8
}

type resumeOwner struct {
	hasClaimed bool
	// staged includes the changes that await their commit.
	staged storedMember
	// waiting holds the resumes for the next transaction, and sent those of the one in flight.
	waiting, sent set
	// written is the record in the transaction in flight.
	written              storedMember
	isSent, hasCommitted bool
	// obsolete holds the resumes that arrived after a committed leave, or after the confirmation of a later attempt.
	obsolete set
}

type resumeState struct {
	owners [maxOwnerCount]resumeOwner
	// These two are in the store.
	owner  int8
	member storedMember
	// confirmedAttempt is the highest attempt that has been confirmed.
	confirmedAttempt     int8
	hasWrongConfirmation bool
}

type resumeModel struct {
	ownerCount int
	mutant     string
}

func (resumeModel) getInitialState() resumeState {
	return resumeState{owners: [maxOwnerCount]resumeOwner{{hasClaimed: true}}}
}

func (resumeModel) findViolation(state resumeState) string {
	if state.hasWrongConfirmation {
		return "a resume was confirmed that arrived after a committed leave or a confirmed later attempt"
	}
	return ""
}

func (s *resumeState) confirmResumes(owner *resumeOwner, resumes set) {
	s.hasWrongConfirmation = resumes&owner.obsolete != 0
	for index := range attemptCount {
		if resumes.contains(index) {
			s.confirmedAttempt = max(s.confirmedAttempt, int8(index+1))
		}
	}
}

func (m resumeModel) listSuccessors(state resumeState, emit func(step, resumeState)) {
	next, apply := newStepper(state, emit)
	for index, owner := range state.owners[:m.ownerCount] {
		self := &next.owners[index]
		apply(index > int(state.owner), step{"%d claims", index, 0}, func() {
			next.owner, *self = int8(index), resumeOwner{hasClaimed: true, staged: state.member}
		})
		for resume := range resumeCount {
			attempt, isOther := int8(resume+1), resume == otherResume
			isAccepted := isOther || !owner.staged.hasLeft && attempt >= owner.staged.attempt
			isNew := !(owner.waiting | owner.sent).contains(resume)
			apply(owner.hasClaimed && isAccepted && isNew, step{"%d accepts resume %d", index, resume}, func() {
				if owner.isSent && m.mutant == "resume shares a transaction in flight" {
					self.sent = owner.sent.add(resume)
				} else {
					self.waiting = owner.waiting.add(resume)
				}
				if isOther {
					return
				}
				self.staged.attempt = attempt
				if state.member.hasLeft || attempt < state.confirmedAttempt {
					self.obsolete = owner.obsolete.add(resume)
				}
			})
		}
		apply(owner.hasClaimed, step{"%d stages the leave", index, 0}, func() { self.staged.hasLeft = true })
		apply(owner.hasClaimed && !owner.isSent, step{"%d sends a transaction", index, 0}, func() {
			self.isSent, self.written, self.sent, self.waiting = true, owner.staged, owner.waiting, 0
			if m.mutant == "attempt is not stored" {
				self.written.attempt = 0
			}
		})
		isCurrent := int(state.owner) == index || m.mutant == "transaction compares no header"
		apply(owner.isSent && !owner.hasCommitted && isCurrent, step{"the store commits for %d", index, 0}, func() {
			next.member, self.hasCommitted = owner.written, true
		})
		apply(owner.hasCommitted, step{"%d gets the reply and confirms", index, 0}, func() {
			next.confirmResumes(self, owner.sent)
			self.isSent, self.hasCommitted, self.sent, self.written = false, false, 0, storedMember{}
		})
		apply(m.mutant == "answer after a timeout is not provisional", step{"%d confirms after a timeout", index, 0}, func() {
			next.confirmResumes(self, owner.waiting|owner.sent)
		})
	}
}

func TestResumes(t *testing.T) {
	for _, mutant := range []string{
		"resume shares a transaction in flight", "attempt is not stored", "transaction compares no header",
		"answer after a timeout is not provisional",
	} {
		checkMutant(t, mutant, resumeModel{2, mutant})
	}
	checkSmallModel(t, "2 owners", resumeModel{2, ""})
	checkLargeModel(t, "3 owners", resumeModel{3, ""})
}
