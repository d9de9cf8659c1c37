package roster

import (
	"bytes"
	"errors"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// RetryInterval is the pause before a failed store call is repeated. A shorter
// one ends an outage sooner, and loads a recovering store more.
const RetryInterval = 50 * time.Millisecond

// maxCountedDelay exceeds an ordinary commit. The log's clock runs during those, or it would stop in a busy room.
const maxCountedDelay = time.Second

// Writer is the owner's handle on a room. A change is applied to Staged at once,
// and to Committed when the store has it. One transaction is in flight at a
// time, and carries every change that was staged while the previous one ran.
type Writer struct {
	// Staged decides the next change. Only Committed may be shown to clients.
	Staged, Committed *State
	// HandleCommit receives each committed batch, before the AfterCommit callbacks.
	HandleCommit func(changes []Change)
	// BuildExposure, if it is set, returns the Exposure of the transaction that has standbys and changes.
	// HandleWrite then follows the commit of each transaction, after its HandleCommit.
	BuildExposure func(standbys []Grant, changes []Change) Exposure
	HandleWrite   func()
	// HandleFenced reports that another node has claimed the room, or that the store has refused a transaction. It is the
	// last call; the staged changes are lost, except that the batch in flight may have committed.
	HandleFenced func(owner Grant)
	// HandleLoss reports that the store has lost committed changes. The write is repeated until they are restored.
	HandleLoss func()
	// Clock dates and expires the Removals. By the default, which has not started, none expires.
	Clock *storeclock.Reader
	// FirstMessagePage is what the claim has read of the data log. Messages may be nil.
	FirstMessagePage []store.Entry
	Messages         MessageSource

	loop  *eventloop.Loop
	store store.Store
	// header is the committed one. stagedHeader holds the next grants.
	header, stagedHeader Header
	isHeaderStaged       bool
	waiters              []waiter
	batchCount           uint64
	inFlight             *batch
	timer, waiterTimer   *eventloop.Timer
	isClosed             bool
	// logClockOffset is how far Header.LogTime is ahead of the loop's clock.
	logClockOffset time.Duration
	// removals is committed, immutable and in identity order. removalCount counts those that this Writer has committed.
	removals, stagedRemovals []Removal
	removalCount             int
	// stagedRemovalVersions holds, for each of stagedRemovals, the version of Staged at its staging.
	stagedRemovalVersions []uint64
	// recentRemovals holds the last committed ones, in the order of their commits.
	recentRemovals []Removal
	attempts       attemptKeys
	// archivedJoins is empty until hasArchivedJoins.
	archivedJoins                            archivedJoins
	hasArchivedJoins, isReadingArchivedJoins bool
	// ackedVersions holds the version that the Copy of each holder is known to have reached.
	ackedVersions map[Grant]uint64
	// commandID is set during StageCommand.
	commandID CommandID
	// nextMeeting is carried by the next staged change, or is nil.
	nextMeeting *Meeting
	// nextMutes is likewise carried by the next staged change, or is nil.
	nextMutes *RoomMutes
}

// waiter runs once version, batchCount and removalCount are all committed.
type waiter struct {
	version, batchCount uint64
	removalCount        int
	callback            func()
}

// buildWriter passes the Writer of stored to done. A large one takes several steps of loop.
func buildWriter(loop *eventloop.Loop, target store.Store, stored Copy, done func(*Writer)) {
	writer := &Writer{
		Clock: storeclock.NewReader(loop, target), loop: loop, store: target, header: stored.Header, stagedHeader: stored.Header,
		logClockOffset: stored.Header.LogTime.Sub(loop.Now()), removals: stored.Removals, attempts: newAttemptKeys(stored),
		ackedVersions: map[Grant]uint64{},
	}
	// A header of an earlier format lacks this field.
	for _, removal := range stored.Removals {
		writer.stagedHeader.RemovalExpiry = max(writer.stagedHeader.RemovalExpiry, removal.Expiry)
	}
	writer.timer, writer.waiterTimer = loop.NewTimer(writer.executeBatch), loop.NewTimer(writer.runWaiters)
	buildState(loop, stored, func(staged *State) {
		buildState(loop, stored, func(committed *State) {
			writer.Staged, writer.Committed = staged, committed
			done(writer)
		})
	})
}

// StageJoin adds record under a new ID, which it returns. It replaces a member with the same identity.
func (w *Writer) StageJoin(record Record) protocol.MemberID {
	w.StageLeave(w.Staged.FindIdentity(record.Identity), protocol.LeaveReplaced)
	record.ID = protocol.MemberID(w.Staged.version + 1)
	w.stageChange(Change{Kind: protocol.ChangeJoin, Record: record})
	return record.ID
}

// StageUpdate replaces the record of a member of Staged.
func (w *Writer) StageUpdate(record Record) {
	w.stageChange(Change{Kind: protocol.ChangeUpdate, Record: record})
}

// StageLeave removes a member, if it is in Staged.
func (w *Writer) StageLeave(id protocol.MemberID, reason protocol.LeaveReason) {
	if record := w.Staged.GetMember(id); record != nil {
		w.stageChange(Change{
			Kind: protocol.ChangeLeave, Record: *record, Reason: reason,
			ClockReading: w.Clock.GetReading(), ClockLagSeconds: uint32(w.Clock.GetExcessLag().Seconds()),
		})
	}
}

// IssueGrant gives a new epoch to a process. The grant may be used only after StageStandbys has committed it.
func (w *Writer) IssueGrant(address string, incarnation uint64) Grant {
	w.stagedHeader.LastEpoch++
	return Grant{address, incarnation, w.stagedHeader.LastEpoch}
}

// StageStandbys replaces the room's standbys. second is zero if there is only one.
func (w *Writer) StageStandbys(first, second Grant) {
	w.stagedHeader.Standby, w.stagedHeader.SecondStandby = first, second
	w.StageHeader()
}

// StageLastBackupID sets Header.LastBackupID.
func (w *Writer) StageLastBackupID(id protocol.MemberID) {
	if w.stagedHeader.LastBackupID != id {
		w.stagedHeader.LastBackupID = id
		w.StageHeader()
	}
}

// StageRelease leaves an empty room without an owner. Nothing may be staged after it.
func (w *Writer) StageRelease() {
	w.stagedHeader.Owner = Grant{Epoch: w.header.Owner.Epoch}
	w.StageStandbys(Grant{}, Grant{})
}

// StageHeader forces a write, whose commit proves that this Writer still owns the room.
func (w *Writer) StageHeader() {
	w.isHeaderStaged = true
	w.scheduleBatch()
}

// RunAfterCommit calls callback once everything staged so far is committed; at once if it is.
func (w *Writer) RunAfterCommit(callback func()) {
	next := waiter{w.Staged.version, w.batchCount, w.removalCount + len(w.stagedRemovals), callback}
	if w.inFlight != nil {
		next.batchCount++
	}
	if w.isHeaderStaged {
		next.batchCount++
	}
	if len(w.waiters) == 0 && w.hasCommitted(next) {
		callback()
		return
	}
	w.waiters = append(w.waiters, next)
}

// Close stops all retries and callbacks.
func (w *Writer) Close() {
	w.isClosed = true
	w.timer.Stop()
}

func (w *Writer) hasCommitted(target waiter) bool {
	return target.version <= w.Committed.version && target.batchCount <= w.batchCount && target.removalCount <= w.removalCount
}

func (w *Writer) stageChange(change Change) {
	change.Version, change.Time, change.Command = w.Staged.version+1, w.loop.GetWallTime(), w.commandID
	change.Meeting, change.Mutes = w.nextMeeting, w.nextMutes
	w.Staged.applyChange(change)
	w.nextMeeting, w.nextMutes = nil, nil
	w.scheduleBatch()
}

// scheduleBatch uses a timer so that the input of one loop iteration shares a transaction.
func (w *Writer) scheduleBatch() {
	if !w.isClosed && w.inFlight == nil && (w.isHeaderStaged || w.Staged.version > w.Committed.version || w.needsTombstone()) {
		w.timer.SetNoLaterThan(w.loop.Now())
	}
}

func (w *Writer) executeBatch() {
	if w.inFlight == nil {
		w.inFlight = w.buildBatch()
	}
	w.store.Execute(w.inFlight.transaction, w.handleResult)
}

func (w *Writer) handleResult(result store.Result, err error) {
	switch {
	case w.isClosed:
	case errors.Is(err, store.ErrRefused):
		// Another owner continues from the stored state, without the staged changes that the store refuses.
		w.handleOtherHeader(Header{}, false)
	case err != nil:
		// The same transaction is repeated: its condition lets only one copy commit.
		w.timer.SetAfter(RetryInterval)
	case result.HasSucceeded:
		w.commitBatch()
	case len(result.Entries[0]) == 1 && bytes.Equal(result.Entries[0][0].Value, w.inFlight.transaction.Then[0].Value):
		// An earlier copy, whose outcome was unknown, wrote this header.
		w.commitBatch()
	default:
		w.handleConflict(result.Entries[0])
	}
}

func (w *Writer) handleConflict(entries []store.Entry) {
	if len(entries) > 0 {
		// An undecodable header names no owner, and fences this Writer all the same.
		header, err := parseHeader(entries)
		w.handleOtherHeader(header, err == nil && w.header.IsLostFrom(header))
		return
	}
	// Only the floor tells a deletion from a loss.
	ReadHeader(w.store, w.header.Room, func(header Header, err error) {
		switch {
		case w.isClosed:
		case err != nil || header.IsStored():
			w.timer.SetAfter(RetryInterval)
		default:
			w.handleOtherHeader(header, w.header.IsLostFrom(header))
		}
	})
}

func (w *Writer) handleOtherHeader(header Header, isLoss bool) {
	if isLoss {
		w.HandleLoss()
		w.timer.SetAfter(RetryInterval)
		return
	}
	w.Close()
	w.HandleFenced(header.Owner)
}

// GetHeader returns the committed header.
func (w *Writer) GetHeader() Header { return w.header }

func (w *Writer) commitBatch() {
	committed := w.inFlight
	w.inFlight = nil
	w.batchCount++
	w.header = committed.header
	// The time for which the store delayed the changes does not count toward their Retention.
	if delay := w.loop.Now().Add(w.logClockOffset).Sub(w.header.LogTime); delay > maxCountedDelay {
		w.logClockOffset -= delay
	}
	w.commitRemovals(committed)
	w.attempts.handleCommit(committed.changes)
	for _, change := range committed.changes {
		w.Committed.applyChange(change)
	}
	w.Committed.pruneLog(committed.expiredVersion)
	w.Staged.pruneLog(committed.expiredVersion)
	if committed.messages != nil {
		w.Messages.HandleMessageCommit()
	}
	if len(committed.changes) > 0 {
		w.HandleCommit(committed.changes)
	}
	if w.HandleWrite != nil {
		w.HandleWrite()
	}
	w.runWaiters()
	w.scheduleBatch()
}

// runWaiters runs a step of those that are due. Every member of a room may have one.
func (w *Writer) runWaiters() {
	for count := 0; !w.isClosed && len(w.waiters) > 0 && w.hasCommitted(w.waiters[0]); count++ {
		if count == eventloop.StepSize {
			w.waiterTimer.SetAfter(eventloop.StepDelay)
			return
		}
		callback := w.waiters[0].callback
		w.waiters = w.waiters[1:]
		callback()
	}
}
