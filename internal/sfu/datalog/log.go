// Package datalog orders a room's reliable data messages through the store.
//
// The owner appends messages to a Log. BuildWrite turns the waiting ones into one entry of the roster's next
// transaction, which compares the room's header. Only after HandleCommit does FindNext return them, for delivery
// and echo. A later owner loads the same log, so no decision here depends on which nodes seem to be alive.
//
// An entry contains its messages, encrypted, so a message waits until the Budget allows its bytes.
//
// Every holder also keeps the committed keys in a Mirror, and writes them back in a Report if the store loses them.
//
// Nothing here does I/O or reads a clock.
package datalog

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// MaxPendingBytes bounds a room's messages that wait for their commit, each counted by GetSize. It is at most
	// maxRetainedBytes, so that none of them expires when all commit at once.
	MaxPendingBytes = 4 << 20
	// messageOverheadBytes stands for a message's other fields.
	messageOverheadBytes = 256
	// epochShift places the owner's epoch above the counter in an index, so that a later owner repeats none
	// that the store has lost.
	epochShift = 30
	// maxScanCount bounds the work of one FindNext.
	maxScanCount = 32
	// maxRecipientsPerCall bounds the work of summarizing addressed messages, to about 3 ms.
	maxRecipientsPerCall = 50_000
)

// GetSize returns what message counts toward the limits on pending and retained messages.
func GetSize(message *protocol.Data) int {
	return messageOverheadBytes + len(message.Text) + 4*len(message.To)
}

// record is one message, or a placeholder for a run of messages whose payloads the log lacks.
type record struct {
	// StoredMessage has only Data.Index in a placeholder, which is that of its last message.
	roster.StoredMessage
	// summary is set in a placeholder.
	summary *summary
	// sortedRecipients is Data.To in order, which bounds the search for each of a room's members.
	sortedRecipients []protocol.MemberID
	byteCount        int
	// commitTime is on the log's clock.
	commitTime time.Duration
}

func newRecord(message roster.StoredMessage) record {
	recipients := message.Data.To
	if !slices.IsSorted(recipients) {
		recipients = slices.Sorted(slices.Values(recipients))
	}
	return record{StoredMessage: message, sortedRecipients: recipients, byteCount: GetSize(&message.Data)}
}

// isFor includes the sender, whose copy is the echo.
func (r *record) isFor(member protocol.MemberID) bool {
	_, isNamed := slices.BinarySearch(r.sortedRecipients, member)
	return member == r.Data.From || member <= r.LastMemberID && (isNamed || len(r.sortedRecipients) == 0)
}

// Log is one owner's view of a room's messages.
type Log struct {
	room         string
	creationTime eventloop.WallTime
	owner        roster.Grant
	// position is the committed one.
	position roster.MessagePosition
	loader   *loader
	// mirror is the node's, and outlives the Log.
	mirror *Mirror
	keys   *datakey.Keyring

	// records is in index order. Those after committedIndex are pending.
	records []record
	// storedIndex is below committedIndex only until the records that the load has added are written: a loss, and the
	// messages of an earlier release.
	storedIndex, committedIndex, nextIndex uint64
	// expired covers the messages before records, and committed all up to committedIndex.
	expired, committed summary
	pendingSequences   map[protocol.MemberID]uint32

	retainedBytes, pendingBytes, deliveredBytes int
	retention                                   retention
	inFlight                                    *write
	isDiscarded                                 bool
	// unverifiedVersion is that of the position until a write reaches lossIndex.
	unverifiedVersion, lossIndex uint64
	// generationHash is that of the header at the claim.
	generationHash uint32
}

// IsLoaded reports whether the log has every stored entry. Until then it accepts and returns no message.
func (l *Log) IsLoaded() bool { return l.loader == nil }

// GetCommittedIndex returns the index of the last message that clients may see, or 0.
func (l *Log) GetCommittedIndex() uint64 { return l.committedIndex }

// GetLastIndex returns the index of the last accepted message, or 0.
func (l *Log) GetLastIndex() uint64 {
	if len(l.records) == 0 {
		return l.committedIndex
	}
	return l.records[len(l.records)-1].Data.Index
}

// GetPendingBytes returns the size of the messages that wait for their commit.
func (l *Log) GetPendingBytes() int { return l.pendingBytes }

// GetDeliveredBytes returns the size of all messages that this owner has committed.
func (l *Log) GetDeliveredBytes() int { return l.deliveredBytes }

// GetAcceptedSequence returns the sequence of the last pending or committed message of sender, or 0.
func (l *Log) GetAcceptedSequence(sender protocol.MemberID) uint32 {
	return max(l.pendingSequences[sender], l.committed.Members[sender].Sequence)
}

// HasPendingMessage reports whether a message of sender waits for its commit.
func (l *Log) HasPendingMessage(sender protocol.MemberID) bool {
	return l.pendingSequences[sender] != 0
}

// HasEchoAfter reports whether a reader that starts at index is, or will be, given the acknowledgement of the
// sender's accepted message with sequence.
func (l *Log) HasEchoAfter(sender protocol.MemberID, sequence uint32, index uint64) bool {
	mark := l.committed.Members[sender]
	return sequence > mark.Sequence || mark.SentIndex > index
}

// FindLastReceivedIndex returns the index of the last message of another sender for member that is committed or in
// flight, or 0. During the load that is the room's last. A message of the server API that names member counts from its
// acceptance, since its sender is told of a success although the member has left.
func (l *Log) FindLastReceivedIndex(member protocol.MemberID) uint64 {
	if !l.IsLoaded() {
		return l.position.LastIndex
	}
	index := l.committed.getLastReceivedIndex(member)
	if l.inFlight != nil {
		records := l.listBetween(l.committedIndex, l.inFlight.lastIndex)
		for position := range records {
			if record := &records[position]; record.Data.From != member && record.isFor(member) {
				index = record.Data.Index
			}
		}
	}
	return max(index, l.findLastPendingServerIndex(member))
}

// Append accepts message, for the members up to lastMemberID. Its Sequence must exceed GetAcceptedSequence.
func (l *Log) Append(message protocol.Data, lastMemberID protocol.MemberID) {
	if accepted := l.GetAcceptedSequence(message.From); !l.IsLoaded() || message.Sequence <= accepted {
		panic(fmt.Sprintf("Append of sequence %d after %d, with IsLoaded %t", message.Sequence, accepted, l.IsLoaded()))
	}
	message.Index = l.nextIndex
	l.nextIndex++
	l.records = append(l.records, newRecord(roster.StoredMessage{Data: message, LastMemberID: lastMemberID}))
	l.pendingSequences[message.From] = message.Sequence
	l.pendingBytes += GetSize(&message)
}

// listAfter returns the records whose index exceeds index. The slice is valid until the log changes.
func (l *Log) listAfter(index uint64) []record {
	return l.records[sort.Search(len(l.records), func(position int) bool { return l.records[position].Data.Index > index }):]
}

// listBetween returns the records whose index exceeds afterIndex and is at most lastIndex.
func (l *Log) listBetween(afterIndex, lastIndex uint64) []record {
	records := l.listAfter(afterIndex)
	return records[:max(0, len(records)-len(l.listAfter(lastIndex)))]
}

// GetStartIndex returns the position from which member reads if its client has received clientIndex.
func (l *Log) GetStartIndex(member protocol.MemberID, clientIndex uint64) uint64 {
	count := sort.Search(len(l.records), func(position int) bool {
		record := &l.records[position]
		return record.LastMemberID >= member || record.Data.Index > l.committedIndex
	})
	if count == 0 {
		return clientIndex
	}
	return max(clientIndex, l.records[count-1].Data.Index)
}

// Step is the next part of the log for one member.
type Step struct {
	// Index is the member's position after the step.
	Index uint64
	// Message, if it is set, is valid until the log changes. It excludes the next two fields.
	Message *protocol.Data
	// IsGap means that a message of another member for this one is unavailable.
	IsGap bool
	// AcknowledgedSequence is that of the member's last own message whose echo is unavailable, or 0.
	AcknowledgedSequence uint32
	// IsAtEnd means that nothing follows Index until the next commit.
	IsAtEnd bool
}

// IsEmpty reports whether the member receives nothing for the step.
func (s Step) IsEmpty() bool { return s.Message == nil && !s.IsGap && s.AcknowledgedSequence == 0 }

// FindNext returns what follows index for member.
func (l *Log) FindNext(member protocol.MemberID, index uint64) Step {
	if !l.IsLoaded() {
		return Step{Index: index, IsAtEnd: true}
	}
	if !l.committed.concerns(member, index) {
		return Step{Index: max(index, l.committedIndex), IsAtEnd: true}
	}
	step := Step{Index: index}
	step.skipSummary(member, &l.expired)
	records := l.listBetween(step.Index, l.committedIndex)
	for position := range records[:min(len(records), maxScanCount)] {
		switch record := &records[position]; {
		case record.summary != nil:
			step.skipSummary(member, record.summary)
		case !record.isFor(member):
			step.Index = record.Data.Index
		case !step.IsEmpty():
			return step
		default:
			return Step{Index: record.Data.Index, Message: &record.Data}
		}
	}
	step.IsAtEnd = len(records) <= maxScanCount
	return step
}

func (s *Step) skipSummary(member protocol.MemberID, skipped *summary) {
	isExempt := skipped.LastAffectedID != 0 && member > skipped.LastAffectedID
	if skipped.getLastReceivedIndex(member) > s.Index && !isExempt {
		s.IsGap = true
	}
	if mark := skipped.Members[member]; mark.SentIndex > s.Index {
		s.AcknowledgedSequence = mark.Sequence
	}
	s.Index = max(s.Index, skipped.LastIndex)
}

// FindLastMessages returns the index of each sender's last committed message among the first maxBytes after index.
func (l *Log) FindLastMessages(index uint64, maxBytes int) map[protocol.MemberID]uint64 {
	indexes := map[protocol.MemberID]uint64{}
	records := l.listBetween(index, l.committedIndex)
	for position := range records {
		if maxBytes -= records[position].byteCount; maxBytes < 0 {
			break
		}
		indexes[records[position].Data.From] = records[position].Data.Index
	}
	return indexes
}

// commitRecords makes the records up to index visible.
func (l *Log) commitRecords(now eventloop.Time, index uint64) {
	records := l.listBetween(l.committedIndex, index)
	for position := range records {
		record := &records[position]
		record.commitTime = l.getClock(now)
		l.committed.addRecord(record)
		l.pendingBytes -= record.byteCount
		l.retainedBytes += record.byteCount
		l.deliveredBytes += record.byteCount
		if l.pendingSequences[record.Data.From] == record.Data.Sequence {
			delete(l.pendingSequences, record.Data.From)
		}
	}
	l.committedIndex = max(l.committedIndex, index)
}
