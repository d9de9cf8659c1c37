package room

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Only a transaction that compares the room's header shows that no later owner has removed a member. So a
// resume is confirmed by one that starts after its arrival, and stores its attempt. Until then it is provisional.
const (
	// provisionalDelay is how long a resume waits for its commit, unless its media needs signalling.
	provisionalDelay = 200 * time.Millisecond
	// For claimReusePeriod, the commit of a claim also serves the connections that an earlier
	// owner has confirmed. Otherwise each takeover would cost the store a second transaction.
	claimReusePeriod = time.Second
	// For restoreRetryPeriod after its first refusal, a member of a restored backup may retry, in case an operator
	// accepts its token. A longer one shows it an outdated roster for longer.
	restoreRetryPeriod = 15 * time.Second
	// maxResumesPerCommit fit in one transaction beside a few changes, and bound the work that follows it.
	maxResumesPerCommit = 100
	// maxResumesPerClaim bounds that work after a claim.
	maxResumesPerClaim = 500
)

// roomResumes holds the resumes and repeated joins that await their commit.
type roomResumes struct {
	// waiting is in the order of arrival, and excludes those of a transaction in flight.
	waiting []waitingResume
	// isQueued means that the room is in the node's resumeQueue, or has that transaction.
	isQueued bool
	// claimTime is when this node's claim committed.
	claimTime eventloop.Time
}

type waitingResume struct {
	attachment *attachment
	member     *Member
}

// handleResume takes a resume, a repeated join or a reattachment for the member.
func (m *Member) handleResume(a *attachment) {
	r := m.room
	if refusal := cmp.Or(m.checkGeneration(a.Request), m.checkAttempt(a.Request)); refusal != nil {
		a.Refuse(refusal)
		return
	}
	if !a.chargeUnits(m.state.Record.Identity, wire.CostlyUnits) {
		return
	}
	m.recordPresence()
	if m.isConfirmedByClaim(a.Request) {
		m.confirmAttachment(a)
		return
	}
	r.resumes.waiting = append(r.resumes.waiting, waitingResume{a, m})
	r.service.resumeQueue.enqueue(r)
	switch {
	case a.Request.Member.ID == 0:
		// A client without a resume token has no media session either.
	case m.needsSignallingNow(a.Request):
		m.bindProvisionally(a)
	default:
		r.loop.RunAfter(provisionalDelay, func() { m.bindProvisionally(a) })
	}
}

// checkGeneration returns the refusal of a request whose access token precedes the store's generation, or nil.
func (m *Member) checkGeneration(request *wire.Attach) *protocol.Error {
	current := m.room.service.config.GetGeneration()
	if m.needsNewToken && request.Member.ID == 0 {
		return current.CheckToken(request.Member.Token)
	}
	// A further loss of the store starts a generation that does not know of the restore.
	current.IsRestored = current.IsRestored || m.state.IsFromBackup
	refusal := current.CheckResume(m.state.Record.Token)
	if refusal == nil {
		return nil
	}
	now := m.room.loop.Now()
	if m.firstRefusalTime = cmp.Or(m.firstRefusalTime, now); now.Sub(m.firstRefusalTime) < restoreRetryPeriod {
		refusal.RetryAfterMillis = time.Second.Milliseconds()
	}
	return refusal
}

// loadBackupMark follows the claim, for a member without a replica.
func (m *Member) loadBackupMark(writer *roster.Writer) {
	record := &m.state.Record
	isRefused := record.ID <= writer.GetHeader().LastBackupID && m.room.service.config.GetGeneration().CheckToken(record.Token) != nil
	if isRefused {
		m.state.IsFromBackup = true
	}
}

// storeBackupMarks lets a later owner find the members from a backup. Their IDs precede all others.
func (r *Room) storeBackupMarks() {
	var lastID protocol.MemberID
	for m := range r.members.IterateValues() {
		if m.state.IsFromBackup {
			lastID = m.state.Record.ID
		}
	}
	r.writer.StageLastBackupID(lastID)
}

// checkAttempt returns the refusal of a request whose attempt or resume token is superseded, or nil.
func (m *Member) checkAttempt(request *wire.Attach) *protocol.Error {
	switch {
	case request.Attempt < m.state.Attempt:
		return newStaleAttemptError(request.Attempt, m.state.Attempt)
	case m.isTokenVoid(request):
		// The error permits a retry, because the client may have dialled before it received the later token.
		return &protocol.Error{Code: protocol.ErrorStaleAttempt, Message: fmt.Sprintf(
			"the resume token of attempt %d is superseded by that of attempt %d", request.TokenAttempt, m.state.MinTokenAttempt,
		)}
	default:
		return nil
	}
}

func (m *Member) isTokenVoid(request *wire.Attach) bool {
	return request.Member.ID != 0 && request.TokenAttempt < m.state.MinTokenAttempt
}

func newStaleAttemptError(attempt, latestAttempt uint32) *protocol.Error {
	return &protocol.Error{
		Code:    protocol.ErrorStaleAttempt,
		Message: fmt.Sprintf("attempt %d is superseded by attempt %d", attempt, latestAttempt),
	}
}

func (m *Member) isConfirmedByClaim(request *wire.Attach) bool {
	r := m.room
	return request.WasConfirmed && r.writer != nil && r.loop.Now().Sub(r.resumes.claimTime) < claimReusePeriod &&
		r.writer.GetAttempts(m.state.Record.ID).Latest == request.Attempt
}

// needsSignallingNow reports whether provisionalDelay could delay the client's media, or would pass in vain.
func (m *Member) needsSignallingNow(request *wire.Attach) bool {
	isSessionWorking := m.media.IsSettled(request.SessionID) && !request.IsMediaSilent && !request.IsSessionLost
	return request.SessionID != 0 && !isSessionWorking || request.IsReattachment || m.room.service.config.IsStoreFailing()
}

// bindProvisionally answers a that still awaits its commit. A client that has seen a later owner gets no provisional
// Joined, since a new session would take it out of the call, and only a commit can justify a reset of its roster.
func (m *Member) bindProvisionally(a *attachment) {
	r, request := m.room, a.Request
	hasLaterSession := m.media.IsOfLaterOwner(request.SessionID) && !request.IsMediaSilent && !request.IsSessionLost
	switch {
	case a.IsClosed() || a.member != nil || r.members.Get(m.state.Record.ID) != m:
	case !hasLaterSession && !a.hasOtherHistory(request.Cursor.RosterVersion):
		m.bindAttachment(a)
	case r.service.config.IsStoreFailing():
		a.Refuse(wire.NewSupersededError())
	default:
		r.loop.RunAfter(provisionalDelay, func() { m.bindProvisionally(a) })
	}
}

// confirmAttachment sends the Joined that a commit has justified.
func (m *Member) confirmAttachment(a *attachment) {
	a.isConfirmed = true
	m.media.HandleConfirmation()
	if a.member == nil {
		m.bindAttachment(a)
		return
	}
	m.sendConfirmation()
}

// sendConfirmation sends a Joined that changes nothing but a provisional state. The member must be attached.
func (m *Member) sendConfirmation() {
	joined := m.newJoined()
	joined.IsConfirmation = true
	m.attachment.sendJoined(joined, nil)
}

// commitResumes stages the first waiting resumes in one transaction, and calls done after its commit.
func (r *Room) commitResumes(done func()) {
	r.dropClosedResumes()
	count := min(len(r.resumes.waiting), maxResumesPerCommit)
	batch := slices.Clone(r.resumes.waiting[:count])
	r.resumes.waiting = slices.Delete(r.resumes.waiting, 0, count)
	for _, resume := range batch {
		if id := resume.member.state.Record.ID; r.members.Get(id) == resume.member {
			r.writer.StageAttempts(roster.Attempts{MemberID: id, Latest: resume.attachment.Request.Attempt})
		}
	}
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() {
		for _, resume := range batch {
			r.answerResume(resume)
		}
		done()
	})
}

// answerResume follows a commit whose transaction has started after the arrival of resume.
func (r *Room) answerResume(resume waitingResume) {
	a, m, id := resume.attachment, resume.member, resume.member.state.Record.ID
	switch {
	case a.IsClosed() || a.isCancelled:
	case r.isFollower() && (r.members.Get(id) != m || r.writer.Staged.GetMember(id) == nil):
		// Only the room's writer knows the version and the reason of the leave.
		r.writer.RunAfterCommit(func() { r.handleAttach(a) })
	case r.members.Get(id) != m || r.writer.Staged.GetMember(id) == nil:
		r.writer.RunAfterCommit(func() { a.refuseResume(&m.state.Record) })
	case r.writer.GetAttempts(id).Latest < a.Request.Attempt:
		// The transaction had no operation to spare.
		r.resumes.waiting = append(r.resumes.waiting, resume)
	default:
		m.confirmAttachment(a)
	}
}

func (r *Room) dropClosedResumes() {
	r.resumes.waiting = slices.DeleteFunc(r.resumes.waiting, func(resume waitingResume) bool {
		return resume.attachment.IsClosed()
	})
}

func (r *Room) hasUncommittedResumes() bool {
	return r.writer != nil && !r.isClosed && (len(r.resumes.waiting) > 0 || r.writer.HasStagedAttempts())
}

// loadAttempts follows the claim. It checks the provisional attachment against the stored attempts, which the
// replica may have lacked.
func (m *Member) loadAttempts(writer *roster.Writer) {
	replicated := m.state
	stored := writer.GetAttempts(m.state.Record.ID)
	m.state.Attempt, m.state.MinTokenAttempt = stored.Latest, max(stored.MinToken, replicated.MinTokenAttempt)
	if stored.MinToken <= replicated.MinTokenAttempt {
		// Otherwise the replicated attempt may be that of a void token, and would lock the client out.
		m.state.Attempt = max(stored.Latest, replicated.Attempt)
	}
	if a := m.attachment; a != nil {
		if refusal := m.checkAttempt(a.Request); refusal != nil {
			a.Refuse(refusal)
		} else {
			m.state.Attempt = a.Request.Attempt
		}
	}
	if m.state.Attempt != replicated.Attempt || m.state.MinTokenAttempt != replicated.MinTokenAttempt {
		m.MarkChanged(true)
	}
	writer.StageAttempts(roster.Attempts{MemberID: stored.MemberID, MinToken: m.state.MinTokenAttempt})
}

// continueResumes takes up those that have waited for the claim.
func (r *Room) continueResumes() {
	r.resumes.claimTime = r.loop.Now()
	waiting := r.resumes.waiting
	r.resumes.waiting = nil
	for index, resume := range waiting {
		a, m := resume.attachment, resume.member
		switch refusal := m.checkAttempt(a.Request); {
		case a.IsClosed():
		case refusal != nil:
			a.Refuse(refusal)
		case index < maxResumesPerClaim && r.members.Get(m.state.Record.ID) == m && m.isConfirmedByClaim(a.Request):
			m.confirmAttachment(a)
		default:
			r.resumes.waiting = append(r.resumes.waiting, resume)
		}
	}
	r.service.resumeQueue.enqueue(r)
	// This may have been the node's last pending claim.
	r.loop.RunAfter(0, r.service.resumeQueue.startCommits)
}

// mayHaveEarlierToken reports whether a token below attempt may be valid. None precedes that of the join.
func (m *Member) mayHaveEarlierToken(attempt uint32) bool {
	return attempt > max(m.state.MinTokenAttempt, m.state.Record.JoinAttempt)
}

// voidEarlierTokens takes an acknowledgement by which the client says that it holds the token of applied.TokenAttempt.
// The room's next transaction stores that, at the latest after its next tick.
func (r *Room) voidEarlierTokens(applied *wire.Applied) {
	m := r.members.Get(applied.MemberID)
	if m == nil || m.state.Record.RequestID != applied.RequestID || !m.mayHaveEarlierToken(applied.TokenAttempt) {
		return
	}
	m.state.MinTokenAttempt = applied.TokenAttempt
	m.MarkChanged(true)
	if !m.isLocal() {
		m.media.Update()
	}
	r.runAfterLoad(func() {
		if r.members.Get(applied.MemberID) == m {
			r.writer.StageAttempts(roster.Attempts{MemberID: applied.MemberID, MinToken: applied.TokenAttempt})
		}
	})
}

// HandleApplied takes a client's acknowledgement of its Joined, mute or leave. The member may have
// left the roster, and the room may have no writer yet. The client's RosterVersion is unchecked.
func (r *Room) HandleApplied(applied *wire.Applied) {
	r.voidEarlierTokens(applied)
	r.logger.Debug("client applied the roster",
		"member", applied.MemberID, "rosterVersion", applied.RosterVersion, "left", applied.HasLeft)
	r.runAfterLoad(func() { r.recordMemberAck(applied) })
	r.runAfterLoad(func() { r.handleRecordingAck(applied) })
}
